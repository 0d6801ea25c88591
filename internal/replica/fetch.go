package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

const (
	// maxUnwrittenResponses bounds the certified batches that wait for the log, in units of FetchBytes.
	maxUnwrittenResponses = 2
	// maxLagIntervals is the lag, in checkpoint intervals, beyond which a restore
	// replays fewer batches than catching up does.
	maxLagIntervals = 3
)

// catchUp holds the parts that transfer batches.
type catchUp struct {
	config   *catchup.Config
	fetcher  *catchup.Fetcher
	server   *catchup.Server
	ancestry ancestryState
	fork     forkSearch
}

func (r *Replica) newCatchUp() catchUp {
	config := &catchup.Config{
		Partition: r.config.Partition, Archive: r.config.Archive, Verifier: r.config.Verifier, Log: r.config.Log, ReadBatches: r.readLoggedBatches,
		Flow: r.config.RestoreBudget.GetFlowController(), Rand: r.config.Rand, MinTimeout: r.options.FetchTimeout, MaxBytes: r.options.FetchBytes,
		ListPeers: r.listPeerKeys, Offload: r.offloadTask, ResponseKind: byte(kindBatchResponse),
		IsRestoreQueued: func() bool { return r.engine.IsAwaitingSlot() },
		IsBatchQueued: func(height protocol.BatchHeight) bool {
			return r.log.DurableHeight() < height && height < r.log.NextHeight()
		},
		Send: func(to protocol.PublicKey, payload []byte) { r.sendMessage(to, peer.LaneBatches, payload) },
	}
	return catchUp{
		config, catchup.NewFetcher(config), catchup.NewServer(config),
		ancestryState{AncestryFetcher: catchup.NewAncestryFetcher(config)}, forkSearch{AncestryFetcher: catchup.NewAncestryFetcher(config)},
	}
}

func (r *Replica) getTargetCertificate() *protocol.Certificate {
	return selectHighest(r.machine.HighestCertificate(), r.startup.pivot)
}

// fetchMissingBatches requests the batches between the log and the highest known certificate.
func (r *Replica) fetchMissingBatches() {
	r.continueForkSearch()
	r.fetchAncestors()
	r.resumePruningWait()
	fetcher, now := r.fetcher, r.config.Loop.Now()
	holdsFetches := r.continueArchiveStart()
	if r.startup.pivot == nil || r.fork.isRefuted || r.log.NextHeight() > r.getTargetCertificate().Header.Height {
		fetcher.RecordProgress()
		if r.startup.isRestoring && r.ledger != nil && !r.startup.archive.isSearching {
			r.engine.CancelRestore()
			r.startup.isRestoring = false
		}
		return
	}
	if holdsFetches || r.rebuilder.willSupplyBatch(r.getTargetCertificate().Header.Height) || !fetcher.IsRequestDue(now) || r.isLogQueueFull() {
		return
	}
	if r.isRestoreBetter() {
		r.startRestore()
	}
	if r.isAwaitingPivot() || r.isNextBatchUnlinked() && !r.ancestry.HasFailed() {
		return
	}
	next := r.log.NextHeight()
	request := fetcher.StartRequest(next, next == r.getTargetCertificate().Header.Height, now)
	r.sendMessage(fetcher.Source(), peer.LaneReplica, encodeMessage(kindBatchRequest, request))
}

// isRestoreBetter reports whether to give up the log for a newer savepoint. A
// log that holds unarchived history is given up only if no peer can extend it.
func (r *Replica) isRestoreBetter() bool {
	if r.config.Archive || r.ledger == nil {
		// An archive continues after a gap, which it refills if the batches reappear.
		return r.ledger != nil && r.fetcher.SawPruned() && r.fetcher.FailedPasses() >= maxFailedPasses
	}
	fetcher, tip := r.fetcher, selectHighest(r.log.Tip(), r.startup.pivot)
	isFarBehind := r.getTargetCertificate().Header.Timestamp.Sub(tip.Header.Timestamp) > maxLagIntervals*r.network.CheckpointInterval
	isLogArchived := r.findArchivedHeight() >= r.log.NextHeight()-1
	return isLogArchived && (isFarBehind || fetcher.SawPruned()) || fetcher.SawPruned() && fetcher.FailedPasses() > 0
}

func (r *Replica) handleBatchResponse(from protocol.PublicKey, response *catchup.Response, payload []byte) {
	fetcher, arrivalTime := r.fetcher, r.config.Loop.Now()
	transfer := fetcher.AcceptResponse(from, response, r.log.NextHeight(), arrivalTime)
	if transfer == nil {
		return
	}
	var certificates []*protocol.Certificate
	var err error
	ancestors, deferringPivot := r.ancestry.HeaderChain, r.findDeferringPivot()
	r.offloadTask(func() { certificates, err = r.catchUp.config.VerifyResponse(response, ancestors, deferringPivot) }, func() {
		if deferringPivot != nil && deferringPivot != r.findDeferringPivot() {
			certificates = nil // The log might end at one with unverified votes.
		}
		if errors.Is(err, catchup.ErrBeforeTrustRoot) && r.linkNextBatch() {
			err = nil // The batches are requested again once parent hashes can authenticate them.
		}
		if err != nil {
			r.reportInvalidMessage(from, err)
		}
		appendedBytes := r.appendFetchedBatches(r.selectLinkedBatches(certificates), response.Batches, deferringPivot)
		// The log retains no body whose certificate it has.
		r.log.RunWhenDurable(func() { peer.ReleasePayload(payload) })
		if appendedBytes > 0 {
			r.appendBufferedBatches()
		}
		fetcher.FinishResponse(transfer, catchup.Outcome{
			ArrivalTime: arrivalTime, Err: err, AppendedBytes: appendedBytes,
			IsFarBehind: r.log.NextHeight()+maxBufferedBatches < r.getTargetCertificate().Header.Height,
		}, r.config.Loop.Now())
	})
}

// findDeferringPivot returns the pivot if the votes of its tail are verified after the rejoin, and otherwise nil.
// A replay reads only the headers, which the parent hashes authenticate.
func (r *Replica) findDeferringPivot() *protocol.Header {
	pivot := r.startup.pivot
	if r.config.Archive || pivot == nil || !areVotesCheckedOnRead(&pivot.Header) || pivot.Header.Epoch != r.machine.HighestCertificate().Header.Epoch {
		return nil
	}
	return &pivot.Header
}

// appendFetchedBatches returns the size of the batches that have extended the log.
func (r *Replica) appendFetchedBatches(
	certificates []*protocol.Certificate, batches []catchup.Batch, deferringPivot *protocol.Header,
) (appendedBytes int) {
	next := r.log.NextHeight()
	for index, certificate := range certificates {
		if certificate.Header.Height != r.log.NextHeight() {
			continue
		}
		isUnchecked := index < len(certificates)-1 && catchup.IsInTail(&certificate.Header, deferringPivot)
		if !r.appendBatch(batchlog.Batch{
			Certificate: certificate, HeaderHash: certificate.Header.ComputeHash(), EncodedCertificate: batches[index].Certificate, Body: batches[index].Body,
		}, isUnchecked) {
			break
		}
		appendedBytes += len(batches[index].Certificate) + len(batches[index].Body)
	}
	if r.failure != nil || r.log.NextHeight() <= next {
		return 0
	}
	return appendedBytes
}
