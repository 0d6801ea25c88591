package replica

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

// statementState is how far a replica has applied the resume statements of its verifier.
type statementState struct {
	verifier *protocol.Verifier
	// listCertificates returns the certificates that the replica relies on. Some may be nil.
	listCertificates func() []*protocol.Certificate
	// savedCount is the number of statements that are durable.
	savedCount int
	// firstServedHeader is the tip at which the replica began to receive messages, or nil.
	// initialCount is the number of statements that the verifier had then.
	firstServedHeader *protocol.Header
	initialCount      int
}

func (s *statementState) recordServedHeader(header *protocol.Header) {
	if s.firstServedHeader == nil {
		s.firstServedHeader, s.initialCount = header, len(s.verifier.ListResumeStatements())
	}
}

// hasDiscardedState reports whether a resume statement discards a batch or a committee change that
// the replica knows, or may discard the batch of a message that it has received from another partition.
func (s *statementState) hasDiscardedState() bool {
	statements := s.verifier.ListResumeStatements()
	if len(statements) == 0 {
		return false
	}
	if first := s.firstServedHeader; first != nil && slices.ContainsFunc(statements[s.initialCount:],
		func(statement *protocol.ResumeStatement) bool { return first.Timestamp < statement.NotBefore }) {
		return true
	}
	known := s.listCertificates()
	for _, change := range s.verifier.ListEpochChanges(max(s.verifier.LatestEpoch().Epoch, 1) - 1) {
		known = append(known, change.Certificate)
	}
	return slices.ContainsFunc(known, func(certificate *protocol.Certificate) bool {
		return certificate != nil && s.verifier.CheckBatchRetained(&certificate.Header) != nil
	})
}

// ReportDiscardedState calls report, on the replica's loop, if hasDiscardedState. Only RemoveDiscardedBatches, a new Verifier
// and a new Replica end that. It also works after a failure. The verifier's first savedCount resume statements must be durable.
func (r *Replica) ReportDiscardedState(savedCount int, report func()) {
	r.config.Loop.Post(func() {
		r.recovery.statements.savedCount = savedCount
		if r.recovery.statements.hasDiscardedState() {
			report()
		}
	})
}

// FindEarliestStateHeight returns the lowest batch after which the replica could rebuild the state without a peer.
// It is safe for concurrent use.
func (r *Replica) FindEarliestStateHeight() (height protocol.BatchHeight, hasState bool) {
	savepoints := versions.ListSavepoints(r.config.Store)
	if len(savepoints) == 0 {
		return 0, false
	}
	if r.config.Archive && r.ListReadableRanges().FindFirstAbsent(1) > savepoints[0].Header.Height {
		return 0, true
	}
	return savepoints[0].Header.Height, true
}

// ListSavepointRecords is that method of engine.ConvertingEngine.
func (r *Replica) ListSavepointRecords() map[uint64][]byte { return r.engine.ListSavepointRecords() }

// ReadLockedBatch returns the batch on which the replica holds a lock, with that lock as its certificate. It returns nil if there
// is none, or if the replica lacks the body or has stopped one of its chains (P3). It is safe for concurrent use.
func (r *Replica) ReadLockedBatch(ctx context.Context) (*engine.Batch, error) {
	var lock *protocol.Certificate
	var body []byte
	done := make(chan struct{})
	r.config.Loop.Post(func() {
		if r.failure == nil {
			lock, body = r.machine.FindLockedBatch()
		}
		close(done)
	})
	select {
	case <-done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if body == nil {
		return nil, nil
	}
	batch, err := versions.DecodeBatch(r.network, r.config.Partition, lock, body)
	if err != nil {
		return nil, err
	}
	for id, isCheckpoint := range batch.Body.IterateChains {
		if !isCheckpoint && errors.Is(r.CheckChain(id), engine.ErrChainStopped) {
			return nil, nil
		}
	}
	return batch, nil
}

// RemoveDiscardedBatches returns the log and the store of config to the last batch that no accepted resume statement
// discards. It must precede New, and any other use of them. The next call completes one that a crash has interrupted.
func RemoveDiscardedBatches(config *Config) error {
	if len(config.Verifier.ListResumeStatements()) == 0 {
		return nil
	}
	savepoints := versions.ListSavepoints(config.Store)
	firstDiscarded := slices.IndexFunc(savepoints, func(savepoint engine.Savepoint) bool {
		return config.Verifier.CheckBatchRetained(&savepoint.Header) != nil
	})
	if height, isShortened := findRetainedHeight(config); isShortened {
		if err := batchlog.DiscardBatchesAfter(config.Log, height); err != nil {
			return err
		}
		config.Recovered.VotingState = nil
	}
	if firstDiscarded < 0 {
		return nil
	}
	return versions.RemoveSavepointsFrom(config.Store, savepoints[firstDiscarded].Header.Height)
}

// findRetainedHeight returns the height at which the disk of config must end, if it has passed that in a discarded history.
func findRetainedHeight(config *Config) (height protocol.BatchHeight, isShortened bool) {
	var known []protocol.KnownBatch
	first, last := config.Log.Bounds()
	for height := last; height >= max(first, 1) && len(known) == 0; height-- {
		if header, err := config.Log.ReadHeader(height); err == nil {
			known = append(known, protocol.NewKnownBatch(header))
		}
	}
	if floor := batchlog.DecodeFloor(config.Recovered.VotingState); floor != nil {
		known = append(known, protocol.NewKnownBatch(&floor.Header))
	}
	for _, savepoint := range versions.ListSavepoints(config.Store) {
		known = append(known, protocol.NewKnownBatch(&savepoint.Header))
	}
	// The log can be empty or damaged at its end. That end is in a resumed history only if something else is.
	end := protocol.KnownBatch{Partition: config.Partition, Height: last}
	for _, batch := range known {
		end.Timestamp = max(end.Timestamp, batch.Timestamp)
	}
	height = math.MaxInt64
	for _, batch := range append(known, end) {
		if config.Verifier.IsBatchDiscarded(batch) {
			height, isShortened = min(height, config.Verifier.FindRetainedHeight(batch)), true
		}
	}
	return height, isShortened
}

// findResumeTimestamp returns the lowest timestamp with which a child of parent is not an excluded batch.
func (r *Replica) findResumeTimestamp(parent *protocol.Header) (timestamp protocol.Timestamp) {
	for _, statement := range r.config.Verifier.ListResumeStatements() {
		if statement.ExcludesBatch(protocol.KnownBatch{Partition: parent.Partition, Height: parent.Height + 1}) {
			timestamp = max(timestamp, statement.NotBefore)
		}
	}
	return timestamp
}

// isLogAtCut reports whether the log ends at the batch that a resume statement names. Every remaining pivot can then
// need earlier batches than the log has. The statement was accepted because some node holds those and the cut.
func (r *Replica) isLogAtCut() bool {
	return slices.ContainsFunc(r.config.Verifier.ListResumeStatements(), func(statement *protocol.ResumeStatement) bool {
		named, found := statement.FindBatch(r.config.Partition)
		return found && named.Height+1 == r.log.NextHeight()
	})
}
