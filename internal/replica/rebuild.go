package replica

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/drafts"
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// maxUnfetchedBatches is the lag up to which a node relies on drafts alone. Fetched batches are
// cheaper to execute, and share their log writes, so a slow node catches up faster with those.
const maxUnfetchedBatches = 3

// rebuilder is a voter's use of drafts. It derives the body of each proposal that arrives without one, and gives it to
// the machine, or to the log if the certificate has come first. It belongs to the gate.
type rebuilder struct {
	replica *Replica
	drafts.Store
}

func (b *rebuilder) handlePart(received *consensus.DraftPart) {
	r := b.replica
	if !r.isParticipating() {
		return
	}
	part := b.AddPart(received, r.ledger.NextHeight())
	if part != nil && received.MustCheckSignature != nil && !r.shedder.shouldShed(&r.follower.applied.Header) {
		list := consensus.SignatureList{Height: received.Height, Sender: received.Sender, Checks: part.ListChecks(r.network.ID, received.MustCheckSignature)}
		list.IsPartial = !received.IsComplete
		r.signatures.startEarlyJob(&list, r.mempool.IsSignatureVerified)
	}
}

// continueRebuild takes the next step for the ledger's next batch, and reports whether there was one.
func (b *rebuilder) continueRebuild() bool {
	r := b.replica
	var draft *drafts.Draft
	if r.isParticipating() && r.ledger.NextHeight() == r.log.NextHeight() {
		draft = b.FindDraft(r.ledger.NextHeight())
	}
	switch awaited := r.machine.FindAwaitedHeader(); {
	case draft != nil && draft.Stage == drafts.StageComplete:
		b.startBuild(draft)
	case draft != nil && draft.Stage == drafts.StageBuilding:
		return false
	case draft != nil && draft.Certified != nil:
		certified := *draft.Certified
		if b.FindBuilt(&certified.Certificate.Header) != nil {
			certified.Body = draft.Rebuilt.GetExecution().Body().Encoded()
			r.handleCertified(certified)
		}
		draft.Stage = drafts.StageClosed
	case awaited == nil:
		return false
	case draft != nil && b.FindBuilt(awaited) == draft:
		r.machine.SupplyBody(r.gate.Now(), draft.Rebuilt.GetExecution().Body().Encoded(), draft.Evidence)
	default:
		r.machine.RequestBody(r.gate.Now())
	}
	return true
}

func (b *rebuilder) startBuild(draft *drafts.Draft) {
	r, height := b.replica, b.replica.ledger.NextHeight()
	draft.Stage = drafts.StageBuilding
	r.runExecution(func() (work, done func()) {
		drafter, isDrafter := r.ledger.(engine.Drafter)
		if !isDrafter || r.ledger.NextHeight() != height || len(r.candidates.byHash) > 0 {
			r.runTask(func() { draft.Stage = drafts.StageClosed })
			return nil, nil
		}
		startTime := r.gate.Now()
		if draft.Certified == nil {
			r.policy.RecordProposal(startTime)
			r.timing.Record(timing.ExecutionStarted, height)
		}
		var err error
		return func() { err = draft.BuildBatch(drafter) }, func() {
			draft.Stage, draft.BuildDuration = drafts.StageBuilt, r.gate.Now().Sub(startTime)
			if err != nil {
				draft.Stage = drafts.StageClosed
				r.config.Logger.Debug("cannot rebuild a batch from its draft", "height", height, "error", err)
			}
		}
	})
}

// recordCertified makes a rebuilt batch the execution of certified, or keeps a certificate without a body for the rebuild.
func (b *rebuilder) recordCertified(certified consensus.Certified) {
	candidates, header := &b.replica.candidates, &certified.Certificate.Header
	if draft := b.FindDraft(header.Height); draft != nil && certified.Body == nil {
		draft.Certified = &certified
	} else if built := b.FindBuilt(header); built != nil && candidates.byHash[certified.HeaderHash] == nil {
		candidates.addCandidate(&candidate{headerHash: certified.HeaderHash, execution: built.Rebuilt.GetExecution(), localDuration: built.BuildDuration})
	}
}

// willSupplyBatch reports whether the log gets its next batch from a draft, so that the node need not fetch it.
func (b *rebuilder) willSupplyBatch(target protocol.BatchHeight) bool {
	r := b.replica
	draft := b.FindDraft(r.log.NextHeight())
	return draft != nil && draft.Certified != nil && r.isParticipating() && target < r.ledger.NextHeight()+maxUnfetchedBatches
}
