package historystore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// An epoch object is epochMagic and the committee change that starts the epoch.
const epochMagic = "cairn epoch 1\n"

const epochNameFormat = "epochs/%012d.epoch"

func formatEpochName(epoch protocol.Epoch) string { return fmt.Sprintf(epochNameFormat, epoch) }

// readEpochChange verifies the change that starts epoch, and gives it to the verifier.
func (s *Store) readEpochChange(ctx context.Context, epoch protocol.Epoch) error {
	name := formatEpochName(epoch)
	object, err := s.readObject(ctx, name)
	if err != nil {
		return err
	}
	encoded, hasMagic := bytes.CutPrefix(object, []byte(epochMagic))
	change, err := codec.Decode[protocol.EpochChange](encoded)
	switch {
	case err != nil:
	case !hasMagic || change.Certificate.Header.Epoch+1 != epoch:
		err = fmt.Errorf("it is not the committee change to epoch %d", epoch)
	default:
		err = s.verifier.AddEpochChange(change)
	}
	if errors.Is(err, protocol.ErrDiscardedBatch) {
		return fmt.Errorf("object %s %w: %w", s.FormatURL(name), protocol.ErrDiscardedBatch, fs.ErrNotExist)
	}
	if err != nil {
		return s.newDamageError(name, err)
	}
	return nil
}

// LoadEpochChanges gives the verifier of stores the stored committee changes that follow its latest epoch, and
// the stored resume statements. It takes them in turn, because either can be needed to judge the other.
func LoadEpochChanges(ctx context.Context, stores []*Store) error {
	damage, failures := LoadValidEpochChanges(ctx, stores)
	return errors.Join(failures, damage)
}

// LoadValidEpochChanges is LoadEpochChanges, but returns the error for a damaged change to the next epoch apart from all others.
func LoadValidEpochChanges(ctx context.Context, stores []*Store) (damage, failures error) {
	statements, statementErr := listResumeStatements(ctx, stores)
	for {
		damage, failures = nil, statementErr
		isLoaded := false
		for index := 0; index < len(stores) && !isLoaded; index++ {
			stores[index].acceptSignedStatements(statements)
			err := stores[index].readEpochChange(ctx, stores[index].verifier.LatestEpoch().Epoch+1)
			isLoaded = err == nil
			if errors.Is(err, ErrDamaged) {
				damage = errors.Join(damage, err)
			} else if !errors.Is(err, fs.ErrNotExist) {
				failures = errors.Join(failures, err)
			}
		}
		if !isLoaded {
			return damage, failures
		}
	}
}

// VerifyEpochChanges reads this store's copy of each change that the verifier knows. Those
// after requiredEpoch may be absent, because an archive uploads them with its next segment.
func (s *Store) VerifyEpochChanges(ctx context.Context, requiredEpoch protocol.Epoch) error {
	for epoch := protocol.Epoch(1); epoch <= s.verifier.LatestEpoch().Epoch; epoch++ {
		err := s.readEpochChange(ctx, epoch)
		if errors.Is(err, fs.ErrNotExist) && epoch > requiredEpoch {
			continue
		}
		if err != nil {
			return fmt.Errorf("committee change to epoch %d: %w", epoch, err)
		}
	}
	return nil
}

// saveEpochChanges stores each known change after epoch after, unless the store has a valid
// copy. It returns the latest epoch that is stored together with all earlier ones.
func (m *mirror) saveEpochChanges(after protocol.Epoch) (protocol.Epoch, error) {
	s, ctx := m.store, m.ctx
	for _, change := range s.verifier.ListEpochChanges(after) {
		epoch := change.Certificate.Header.Epoch + 1
		err := s.readEpochChange(ctx, epoch)
		if err != nil {
			if err := m.CheckAppliedCut(ctx, s, protocol.NewKnownBatch(&change.Certificate.Header)); err != nil {
				return after, err
			}
			if err = s.writeObject(ctx, formatEpochName(epoch), change.AppendTo([]byte(epochMagic))); err == nil {
				err = s.readEpochChange(ctx, epoch)
			}
		}
		if err != nil {
			return after, err
		}
		after = epoch
	}
	return after, nil
}
