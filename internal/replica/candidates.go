package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// candidateSet holds the batches that the node has executed at the height that is being decided.
type candidateSet struct {
	byHash map[protocol.Hash]*candidate
	// hasOwnProposal reports that the node has built one of them.
	hasOwnProposal bool
	// pending lists the candidates whose verdict the machine still lacks, oldest first.
	pending []*candidate
}

type candidate struct {
	headerHash protocol.Hash
	execution  engine.Execution
	// selection is nil unless this node built the batch.
	selection engine.Selection
	// signatures is nil unless the verdict waits for owner signatures.
	signatures *proposalSignatures
	// vouched is nil unless this node built the batch with operations that it has not checked.
	vouched *vouchedProposal
	// awaitsSources is set while a source batch is not known to be certified.
	awaitsSources bool
	// localDuration is the time that this node took to build, validate or execute the batch.
	localDuration time.Duration
	// arrivalTime is when the machine requested the validation.
	arrivalTime time.Time
}

func (s *candidateSet) addCandidate(added *candidate) {
	if s.byHash == nil {
		s.byHash = map[protocol.Hash]*candidate{}
	}
	s.byHash[added.headerHash] = added
	s.hasOwnProposal = s.hasOwnProposal || added.selection != nil
}

// clear also cancels the signature checks that have not begun.
func (s *candidateSet) clear() {
	for _, pending := range s.pending {
		pending.signatures.cancel()
	}
	for _, known := range s.byHash {
		known.vouched.cancel()
	}
	*s = candidateSet{}
}
