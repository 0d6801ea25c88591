package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
)

const (
	// maxUnwrittenResponses bounds the certified batches that wait for the log, in units of FetchBytes.
	maxUnwrittenResponses = 2
	// maxLagIntervals is the lag, in checkpoint intervals, beyond which a restore
	// replays fewer batches than catching up does.
	maxLagIntervals = 3
)

// errBeforeTrustRoot reports votes that the node can never verify. Like a pruned batch, it leads to a restore.
var errBeforeTrustRoot = errors.New("the epoch is before the trust root")

func (r *Replica) newFetcher() batchFetcher {
	return batchFetcher{
		options: r.options, flow: r.config.RestoreBudget.GetFlowController(), random: r.config.Rand, listPeers: r.listPeerKeys,
		isRestoreQueued: func() bool { return r.stateSync.IsAwaitingSlot() },
		requested:       map[protocol.PublicKey]*peer.Transfer{}, requestBytes: initialFetchBytes,
	}
}

func (r *Replica) getTargetCertificate() *protocol.Certificate {
	return selectHighest(r.machine.HighestCertificate(), r.startup.pivot)
}

// fetchMissingBatches requests the batches between the log and the highest known certificate.
func (r *Replica) fetchMissingBatches() {
	fetcher, now := &r.fetcher, r.config.Loop.Now()
	if r.startup.pivot == nil || r.log.NextHeight() > r.getTargetCertificate().Header.Height {
		fetcher.recordProgress()
		if r.startup.isRestoring && r.ledger != nil {
			r.stateSync.CancelRestore()
			r.startup.isRestoring = false
		}
		return
	}
	if !fetcher.isRequestDue(now) || r.isLogQueueFull() {
		return
	}
	if r.isRestoreBetter() {
		r.startRestore()
	}
	next := r.log.NextHeight()
	request := fetcher.startRequest(next, next == r.getTargetCertificate().Header.Height, now)
	r.sendMessage(fetcher.source, peer.LaneReplica, encodeMessage(kindBatchRequest, request))
}

// isRestoreBetter reports whether to give up the log for a newer savepoint. A
// log that holds unarchived history is given up only if no peer can extend it.
func (r *Replica) isRestoreBetter() bool {
	if r.config.Archive || r.ledger == nil {
		// An archive continues after a gap, which it refills if the batches reappear.
		return r.ledger != nil && r.fetcher.sawPruned && r.fetcher.failedPasses >= maxFailedPasses
	}
	fetcher, tip := &r.fetcher, selectHighest(r.log.Tip(), r.startup.pivot)
	isFarBehind := r.getTargetCertificate().Header.Timestamp.Sub(tip.Header.Timestamp) > maxLagIntervals*r.network.CheckpointInterval
	isLogArchived := r.findArchivedHeight() >= r.log.NextHeight()-1
	return isLogArchived && (isFarBehind || fetcher.sawPruned) || fetcher.sawPruned && fetcher.failedPasses > 0
}

func (r *Replica) abandonFetchSource(source protocol.PublicKey) {
	r.fetcher.abandonSource(source, r.config.Loop.Now())
}

func (r *Replica) handleBatchResponse(from protocol.PublicKey, response *batchResponse, payload []byte) {
	fetcher, arrivalTime, tip := &r.fetcher, r.config.Loop.Now(), r.log.Tip()
	transfer := fetcher.acceptResponse(from, response, r.log.NextHeight(), arrivalTime)
	if transfer == nil {
		return
	}
	var certificates []*protocol.Certificate
	var err error
	r.offloadTask(func() { certificates, err = r.verifyBatches(response, tip) }, func() {
		if err != nil {
			r.reportInvalidMessage(from, err)
			fetcher.sawPruned = fetcher.sawPruned || errors.Is(err, errBeforeTrustRoot) && from == fetcher.source
		}
		appendedBytes := r.appendFetchedBatches(certificates, response.batches)
		// The log retains no body whose certificate it has.
		r.log.RunWhenDurable(func() { peer.ReleasePayload(payload) })
		fetcher.finishResponse(transfer, arrivalTime, appendedBytes, r.config.Loop.Now())
		if appendedBytes == 0 {
			return
		}
		r.appendBufferedBatches()
		if r.log.NextHeight()+maxBufferedBatches < r.getTargetCertificate().Header.Height {
			fetcher.source = protocol.PublicKey{} // A long download chooses its source for each request.
		}
	})
}

// appendFetchedBatches returns the size of the batches that have extended the log.
func (r *Replica) appendFetchedBatches(certificates []*protocol.Certificate, batches []encodedBatch) (appendedBytes int) {
	next := r.log.NextHeight()
	for index, certificate := range certificates {
		if certificate.Header.Height != r.log.NextHeight() {
			continue
		}
		if !r.appendBatch(batchlog.Batch{
			Certificate: certificate, HeaderHash: certificate.Header.ComputeHash(), EncodedCertificate: batches[index].certificate, Body: batches[index].body,
		}) {
			break
		}
		appendedBytes += len(batches[index].certificate) + len(batches[index].body)
	}
	if r.failure != nil || r.log.NextHeight() <= next {
		return 0
	}
	return appendedBytes
}

// verifyBatches authenticates consecutive batches by the last one's votes and by
// parent hashes. An archive serves every certificate as a proof, so it checks all votes.
// A validator checks those of savepoints, which it offers as pivots. tip ends the log, and may be nil.
func (r *Replica) verifyBatches(response *batchResponse, tip *protocol.Certificate) ([]*protocol.Certificate, error) {
	certificates := make([]*protocol.Certificate, len(response.batches))
	for index, batch := range response.batches {
		certificate, err := codec.Decode[protocol.Certificate](slices.Clone(batch.certificate)) // It outlives the payload.
		if err != nil {
			return nil, err
		}
		header, height := &certificate.Header, response.from+protocol.BatchHeight(index)
		if header.Partition != r.config.Partition || header.Height != height || header.BodyHash != protocol.ComputeBodyHash(batch.body) ||
			index > 0 && header.Parent != certificates[index-1].Header.ComputeHash() {
			return nil, fmt.Errorf("%w: fetched batch %d does not match its position, body or parent", protocol.ErrInvalidCertificate, height)
		}
		// Otherwise a retired committee's votes could authenticate a parent that names the current epoch.
		if index > 0 && header.Epoch != certificates[index-1].Header.NextEpoch() {
			return nil, fmt.Errorf("%w: fetched batch %d has epoch %d, expected %d",
				protocol.ErrInvalidCertificate, height, header.Epoch, certificates[index-1].Header.NextEpoch())
		}
		if r.config.Archive || index == len(certificates)-1 {
			if r.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
				return nil, fmt.Errorf("fetched batch %d has epoch %d: %w", height, header.Epoch, errBeforeTrustRoot)
			}
			if err := r.config.Verifier.VerifyCertificate(certificate); err != nil {
				return nil, err
			}
		} else if tip != nil && r.config.Verifier.Network().IsSavepoint(header, tip.Header.Timestamp) {
			// Only parent hashes can authenticate a batch that precedes the trust root.
			if err := r.config.Verifier.VerifyCertificate(certificate); err != nil && !errors.Is(err, protocol.ErrUnknownEpoch) {
				return nil, err
			}
		}
		certificates[index], tip = certificate, certificate
	}
	return certificates, nil
}
