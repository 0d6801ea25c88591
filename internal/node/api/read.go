package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// errBelowMinimum makes readState try again after the next batch.
var errBelowMinimum = errors.New("below the requested minimum height")

// errVersionChanged reports that the partition has started or changed its protocol version during a read.
var errVersionChanged = fmt.Errorf("%w: the protocol version has changed during the read", replica.ErrNotReady)

// findReadMinimum returns the least batch height at which a read with options may be answered.
func (p *partition) findReadMinimum(options *cairnv1.ReadOptions) (protocol.BatchHeight, error) {
	if err := p.checkFreshness(options); err != nil {
		return 0, err
	}
	return protocol.BatchHeight(max(options.GetMinBatchHeight(), p.floor.acknowledged.Load())), nil
}

// readState runs read on the replica's loop once the partition has reached the
// minimum height of options, and returns its result and the position that it saw.
func readState[T any](ctx context.Context, p *partition, options *cairnv1.ReadOptions,
	read func(*replica.View) (T, error),
) (T, *cairnv1.Position, error) {
	type answer struct {
		value       T
		certificate *protocol.Certificate
		err         error
	}
	var zero T
	answers := make(chan answer, 1)
	var interrupted <-chan struct{}
	if !options.GetAllowStale() {
		interrupted = p.watchInterruption().Done()
	}
	minimum, err := p.findReadMinimum(options)
	if err != nil {
		return zero, nil, err
	}
	for deadline := time.Now().Add(minHeightTimeout); ; {
		nextBatch := p.watchNextBatch()
		p.replica.Read(func(view *replica.View, err error) {
			// A caller that has timed out asks again, so its abandoned reads would accumulate.
			if err = cmp.Or(err, ctx.Err()); err != nil {
				answers <- answer{err: err}
			} else if height := view.Certificate().Header.Height; height < minimum {
				answers <- answer{err: fmt.Errorf("partition %d is at batch %d, %w %d", p.id, height, errBelowMinimum, minimum)}
			} else {
				value, err := read(view)
				answers <- answer{value, view.Certificate(), err}
			}
		})
		var result answer
		for hasAnswer := false; !hasAnswer; {
			select {
			case result, hasAnswer = <-answers:
			case <-ctx.Done():
				return zero, nil, ctx.Err()
			case <-interrupted: // The loop may be blocked. After a stall of the process, it may serve again already.
				interrupted = p.watchInterruption().Done()
				if err := p.checkServing(); err != nil {
					return zero, nil, err
				}
			}
		}
		if result.err == nil {
			position, err := p.describePosition(result.certificate, options)
			return result.value, position, err
		}
		if !errors.Is(result.err, errBelowMinimum) {
			return zero, nil, result.err
		}
		if err := p.checkFreshness(nil); err != nil {
			return zero, nil, err
		}
		select {
		case <-nextBatch:
		case <-time.After(time.Until(deadline)):
			return zero, nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "%v", result.err)
		}
	}
}

// readChainView returns a chain at block height minHeight or above. Only a refusal
// or a wait for a minimum height goes through the replica's loop.
func (p *partition) readChainView(ctx context.Context, id, minHeight uint64, options *cairnv1.ReadOptions) (engine.ChainView, *cairnv1.Position, error) {
	minimum, err := p.findReadMinimum(options)
	if err != nil {
		return engine.ChainView{}, nil, err
	}
	peeked, ok := p.replica.PeekChain(protocol.ChainID(id), options.GetIncludeProof())
	if ok && uint64(peeked.Chain.Height()) >= minHeight && peeked.Certificate.Header.Height >= minimum {
		position, err := p.describePosition(peeked.Certificate, options)
		return peeked, position, err
	}
	options = &cairnv1.ReadOptions{MinBatchHeight: uint64(minimum), AllowStale: options.GetAllowStale(), IncludeProof: options.GetIncludeProof()}
	return readState(ctx, p, options, func(view *replica.View) (engine.ChainView, error) {
		read, err := view.TakeChainHandles([]protocol.ChainID{protocol.ChainID(id)}, options.IncludeProof).Load(0)
		if err == nil && uint64(read.Chain.Height()) < minHeight {
			err = fmt.Errorf("chain %d is at height %d, %w %d", id, read.Chain.Height(), errBelowMinimum, minHeight)
		} else if minHeight > 0 && errors.Is(err, engine.ErrUnknownChain) {
			err = fmt.Errorf("chain %d has no block, and is %w %d", id, errBelowMinimum, minHeight)
		}
		return read, err
	})
}

// readChainHandles returns the handles of ids at one position. The caller loads them outside the loop.
func (p *partition) readChainHandles(ctx context.Context, ids []protocol.ChainID, options *cairnv1.ReadOptions) (engine.ChainHandles, *cairnv1.Position, error) {
	return readState(ctx, p, options, func(view *replica.View) (engine.ChainHandles, error) {
		return view.TakeChainHandles(ids, options.GetIncludeProof()), nil
	})
}

// readChain returns the current version of a chain, which is immutable.
func (p *partition) readChain(ctx context.Context, id uint64, options *cairnv1.ReadOptions) (engine.Chain, *cairnv1.Position, error) {
	view, position, err := p.readChainView(ctx, id, 0, options)
	return view.Chain, position, err
}

// readChainOrPlaceholder is readChain, except that an unknown chain is at height 0.
func (p *partition) readChainOrPlaceholder(ctx context.Context, id protocol.ChainID, options *cairnv1.ReadOptions) (engine.Chain, *cairnv1.Position, error) {
	current, position, err := p.readChain(ctx, uint64(id), options)
	if !errors.Is(err, engine.ErrUnknownChain) {
		return current, position, err
	}
	handles, position, err := p.readChainHandles(ctx, []protocol.ChainID{id}, options)
	if err == nil {
		current, err = loadChainOrPlaceholder(handles, 0)
	}
	return current, position, err
}

func loadChainOrPlaceholder(handles engine.ChainHandles, index int) (engine.Chain, error) {
	view, err := handles.Load(index)
	if errors.Is(err, engine.ErrUnknownChain) {
		return view.Chain, nil
	}
	return view.Chain, err
}

// getChannelView is for a caller that has found that the partition has no streams.
func getChannelView(current engine.Chain) (engine.ChannelView, error) {
	channels, hasChannels := current.(engine.ChannelView)
	if !hasChannels {
		return nil, errVersionChanged
	}
	return channels, nil
}

// readPosition returns the latest position.
func (p *partition) readPosition(ctx context.Context, options *cairnv1.ReadOptions) (*cairnv1.Position, error) {
	_, position, err := readState(ctx, p, options, func(*replica.View) (struct{}, error) { return struct{}{}, nil })
	return position, err
}

func (p *partition) describePosition(certificate *protocol.Certificate, options *cairnv1.ReadOptions) (*cairnv1.Position, error) {
	staleness := p.replica.CheckReadFreshness(certificate)
	if staleness != nil && !options.GetAllowStale() {
		return nil, p.newStaleError(staleness)
	}
	position := &cairnv1.Position{
		Partition:   uint32(p.id),
		BatchHeight: uint64(certificate.Header.Height),
		TimestampMs: int64(certificate.Header.Timestamp),
		Validator:   p.validator,
		AgeMs:       p.replica.MeasureAge(certificate).Milliseconds(),
		Stale:       staleness != nil,
	}
	p.floor.raiseTo(position.BatchHeight)
	if options.GetIncludeProof() {
		if err := p.checkCertificate(certificate); err != nil {
			return nil, err
		}
		position.Certificate = codec.Encode(certificate)
	}
	return position, nil
}
