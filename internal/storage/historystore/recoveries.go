package historystore

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// recoveriesDirectory holds one resume record for each recovery.
const recoveriesDirectory = "recoveries"

const resumeRecordRemedy = "copy it from another history store, or from " + recoveriesDirectory + "/ in a node's data directory"

func (s *Store) readResumeStatement(ctx context.Context, name string) (*protocol.ResumeStatement, error) {
	content, err := s.readObject(ctx, path.Join(recoveriesDirectory, name))
	if err != nil {
		return nil, err
	}
	statement, err := protocol.DecodeResumeRecord(name, content)
	if err != nil {
		return nil, s.newDamageError(path.Join(recoveriesDirectory, name), fmt.Errorf("%w: %s", err, resumeRecordRemedy))
	}
	return statement, nil
}

// listResumeStatements returns the unverified statements of stores. The error names the stores
// that cannot be listed, and the records of which no store has a readable copy.
func listResumeStatements(ctx context.Context, stores []*Store) (statements []*protocol.ResumeStatement, failures error) {
	results := map[string]error{}
	for _, store := range stores {
		names, err := store.listNames(ctx, recoveriesDirectory)
		failures = errors.Join(failures, err)
		for _, name := range names {
			if err, isListed := results[name]; isListed && err == nil || !strings.HasSuffix(name, protocol.ResumeRecordSuffix) {
				continue
			}
			statement, err := store.readResumeStatement(ctx, name)
			results[name] = err
			if err == nil {
				statements = append(statements, statement)
			}
		}
	}
	for _, err := range results {
		failures = errors.Join(failures, err)
	}
	return statements, failures
}

// VerifyResumeStatements reads each resume record of this store. It requires a signed copy of every statement in expected
// that is not later than lastTimestamp, that of a stored batch. An archive uploads a statement before the batches that follow it.
func (s *Store) VerifyResumeStatements(ctx context.Context, expected []*protocol.ResumeStatement, lastTimestamp protocol.Timestamp) error {
	stored, err := listResumeStatements(ctx, []*Store{s})
	if err != nil {
		return err
	}
	for _, statement := range expected {
		if statement.NotBefore <= lastTimestamp && !slices.ContainsFunc(stored, func(copied *protocol.ResumeStatement) bool {
			return copied.HasEqualContent(statement) && s.verifier.VerifyPastResumeStatement(copied) == nil
		}) {
			name, _ := statement.EncodeRecord()
			return fmt.Errorf("resume record %s is absent: %s", s.FormatURL(path.Join(recoveriesDirectory, name)), resumeRecordRemedy)
		}
	}
	return nil
}

// acceptSignedStatements ignores a statement that no known governance has signed, because a store is not trusted.
func (s *Store) acceptSignedStatements(statements []*protocol.ResumeStatement) {
	for _, statement := range statements {
		if s.verifier.VerifyPastResumeStatement(statement) == nil {
			s.verifier.AcceptResumeStatement(statement)
		}
	}
}

// saveResumeStatements stores each accepted statement after the first savedCount, unless the store has a valid copy.
// It returns the number of statements that are stored.
func (s *Store) saveResumeStatements(ctx context.Context, savedCount int) (int, error) {
	for _, statement := range s.verifier.ListResumeStatements()[savedCount:] {
		name, content := statement.EncodeRecord()
		if _, err := s.readResumeStatement(ctx, name); err != nil {
			if err = s.writeObject(ctx, path.Join(recoveriesDirectory, name), content); err == nil {
				_, err = s.readResumeStatement(ctx, name)
			}
			if err != nil {
				return savedCount, err
			}
		}
		savedCount++
	}
	return savedCount, nil
}

// removeDiscardedBatches shortens segment to the batches that no recovery has discarded.
// If none remains, the error wraps protocol.ErrDiscardedBatch.
func (s *Store) removeDiscardedBatches(segment *Segment) error {
	last := s.verifier.FindRetainedHeight(protocol.NewKnownBatch(segment.GetHeader(segment.Heights.Last)))
	if last < segment.Heights.First {
		return protocol.ErrDiscardedBatch
	}
	count := last + 1 - segment.Heights.First
	segment.Heights.Last, segment.Batches, segment.Certificates = last, segment.Batches[:count], segment.Certificates[:count]
	return nil
}

// preserveDiscardedSegment copies the segment of heights to the discarded objects if it has a
// discarded batch, so that a segment of the resumed history can take its name.
func (s *Store) preserveDiscardedSegment(ctx context.Context, partition protocol.PartitionID, heights protocol.BatchRange) error {
	if len(s.verifier.ListResumeStatements()) == 0 {
		return nil
	}
	if listed, err := s.listGroupSegments(ctx, partition, heights.First); err != nil || !slices.Contains(listed, heights) {
		return err
	}
	segment, err := s.readSegment(ctx, partition, heights, false)
	if errors.Is(err, protocol.ErrDiscardedBatch) || err == nil && segment.Heights != heights {
		_, err := s.copyObject(ctx, FormatSegmentName(partition, heights), FormatDiscardedDirectory())
		return err
	}
	return nil
}
