package historystore

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// LoadResumeStatements is LoadEpochChanges, except that it adds no committee change to the verifier, and leaves the
// failures of the stores to that function. A node calls it before it opens its disk, which may hold discarded batches.
func LoadResumeStatements(ctx context.Context, stores []*Store, genesis *protocol.Genesis) error {
	if statements, _ := listResumeStatements(ctx, stores); len(statements) == 0 {
		return nil
	}
	verifier := stores[0].verifier
	temporary, err := protocol.NewVerifier(genesis, verifier.Scheme(), verifier.GetTrustRoot())
	if err != nil {
		return err
	}
	readers := make([]*Store, len(stores))
	for index, store := range stores {
		readers[index] = new(*store)
		readers[index].verifier = temporary
	}
	_ = LoadEpochChanges(ctx, readers)
	for _, statement := range temporary.ListResumeStatements() {
		verifier.AcceptResumeStatement(statement)
	}
	return nil
}
