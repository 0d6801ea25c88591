package engine

import "github.com/corvane-pay/cairn/internal/protocol"

// Drafter is a BatchExecutor whose Build another node can repeat. See docs/internals/consensus.md#drafts.
type Drafter interface {
	// EncodeInput returns what another node needs, beside input.Operations, to repeat the next Build
	// of input, provided that input.Skip reports no chain. It returns nil if that node could not.
	EncodeInput(input *BuildInput) []byte
	// RebuildBatch is Build for a result of EncodeInput, and runs outside the loop like it. Its arguments may
	// be arbitrary, and it ignores the digests of operations. If it succeeds, so would Execute for the result's body and header.
	// The result has copies of the operations, and shares only what their fields refer to.
	RebuildBatch(encodedInput []byte, operations []Request) (RebuiltBatch, error)
}

// RebuiltBatch is an execution that may stand for that of a proposal.
type RebuiltBatch interface {
	GetExecution() Execution
	// MatchesHeader reports whether header has every field that Build sets as the rebuild has set it.
	MatchesHeader(header *protocol.Header) bool
	// VerifyEvidence is what ExecuteProposal adds to Execute, for a header that matches. It runs outside the loop like that.
	VerifyEvidence(header *protocol.Header, evidence []byte) (missing []protocol.Hash, err error)
}
