package replica

import (
	"fmt"
	"maps"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// maxBufferedBatches bounds the batches held in memory ahead of the log, and ahead of the ledger.
	maxBufferedBatches = 16
	// maxLogReadBytes bounds one read of several batches for the ledger.
	maxLogReadBytes = 4 << 20
)

// follower tracks certified batches on their way through the log to the ledger.
type follower struct {
	// firstHeight and nextHeight bound the log, including queued writes. tip is
	// the certificate before nextHeight; it is nil just after a reset.
	firstHeight, nextHeight protocol.BatchHeight
	tip                     *protocol.Certificate
	durableHeight           protocol.BatchHeight
	// applied is the certificate of the ledger's latest batch, once that is at or above the pivot.
	applied *protocol.Certificate
	// machineTip is the tip of the consensus machine.
	machineTip *protocol.Certificate

	// ahead holds the certified batches with bodies above nextHeight.
	ahead map[protocol.BatchHeight]consensus.Certified
	// decoded holds logged batches that the ledger is about to apply.
	decoded          map[protocol.BatchHeight]*protocol.CertifiedBatch
	isReading        bool
	isExecuting      bool
	isApplyScheduled bool
}

func (r *Replica) handleCertified(certified consensus.Certified) {
	follower, height := &r.follower, certified.Certificate.Header.Height
	if height < follower.nextHeight {
		return
	}
	if certified.Body == nil {
		r.fetcher.hint = certified.Source
		return
	}
	if executed := r.candidates.byHash[certified.HeaderHash]; executed != nil && r.delivery != nil {
		r.delivery.AnnounceCertificate(certified.Certificate, executed.execution.Summary.Bundles)
	}
	follower.ahead[height] = certified
	maps.DeleteFunc(follower.ahead, func(other protocol.BatchHeight, _ consensus.Certified) bool {
		return other < follower.nextHeight || other+maxBufferedBatches <= height
	})
	r.appendBufferedBatches()
}

// appendBufferedBatches reports whether it has extended the log.
func (r *Replica) appendBufferedBatches() bool {
	follower := &r.follower
	first := follower.nextHeight
	for r.startup.pivot != nil && !r.isLogQueueFull() {
		certified, found := follower.ahead[follower.nextHeight]
		delete(follower.ahead, follower.nextHeight)
		if !found || !certified.Logged && protocol.ComputeBodyHash(certified.Body) != certified.Certificate.Header.BodyHash {
			break
		}
		batch := encodedBatch{certificate: codec.Encode(certified.Certificate)}
		if !certified.Logged {
			batch.body = certified.Body
		}
		if !r.appendBatch(certified.Certificate, certified.HeaderHash, batch) {
			break
		}
	}
	return follower.nextHeight > first
}

// appendBatch queues the certified batch at nextHeight for the log. Its body is
// nil if the log already has it. It reports whether the batch extends the log.
func (r *Replica) appendBatch(certificate *protocol.Certificate, headerHash protocol.Hash, batch encodedBatch) bool {
	follower, header, pivot := &r.follower, &certificate.Header, &r.startup.pivot.Header
	if follower.tip != nil && header.Epoch != follower.tip.Header.NextEpoch() && header.Height > pivot.Height {
		return false // A retired committee can sign anything.
	}
	if follower.tip != nil && header.Parent != follower.tip.Header.ComputeHash() || header.Height == pivot.Height && *header != *pivot {
		err := fmt.Errorf("%w: batch %d does not extend the log", consensus.ErrConflictingCertificates, header.Height)
		if header.Height <= pivot.Height {
			r.discardLog(err)
		} else {
			r.stopPartition(err)
		}
		return false
	}
	if batch.body != nil {
		r.writer.appendEntry(storage.Entry{Kind: storage.EntryBody, Height: header.Height, HeaderHash: headerHash, Data: batch.body})
	}
	r.writer.appendEntry(storage.Entry{Kind: storage.EntryCertificate, Height: header.Height, HeaderHash: headerHash, Data: batch.certificate})
	if floor := r.writer.state.floor; floor != nil && floor.Header.Height <= header.Height {
		r.writer.state.floor = nil
	}
	if executed := r.candidates.byHash[headerHash]; executed != nil {
		follower.decoded[header.Height] = &protocol.CertifiedBatch{
			Certificate: certificate, Body: executed.execution.Body, Summary: executed.execution.Summary,
		}
	}
	follower.tip, follower.nextHeight = certificate, header.Height+1
	r.writer.runWhenDurable(func() {
		follower.durableHeight = header.Height
		r.serveWaitingRequests()
		r.applyNextBatch()
	})
	return true
}

// resetLog discards the log, so that it can be filled from the pivot's ReplayFrom.
func (r *Replica) resetLog() {
	follower, pivot := &r.follower, r.startup.pivot
	first := pivot.Header.ReplayFrom
	r.writer.state.floor = selectHighest(r.writer.state.floor, follower.machineTip, follower.tip)
	r.writer.appendState()
	write := r.writer.getOpenWrite()
	write.resetHeight = first
	r.startup.pendingResets++
	write.callbacks = append(write.callbacks, func() {
		follower.durableHeight = first - 1
		r.startup.pendingResets--
	})
	follower.firstHeight, follower.nextHeight, follower.tip = first, first, nil
	if first > pivot.Header.Height {
		follower.tip = pivot
	}
}

// selectHighest returns the highest of the certificates that are not nil.
func selectHighest(certificates ...*protocol.Certificate) (highest *protocol.Certificate) {
	for _, certificate := range certificates {
		if highest == nil || certificate != nil && certificate.Header.Height > highest.Header.Height {
			highest = certificate
		}
	}
	return highest
}
