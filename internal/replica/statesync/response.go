package statesync

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chunkResult is the outcome of verifying and storing one response.
type chunkResult struct {
	discovered, failed []item
	failures           []error
	storedBytes        int
	// doneBytes is the share of the stored items in Progress.TotalBytes.
	doneBytes uint64
	// localIndexes locates the stored keys that are among the planner's local keys.
	localIndexes []int
	err          error
}

func (s *Service) handleChunkResponse(from protocol.PublicKey, response *chunkResponse, payload []byte) {
	index := slices.IndexFunc(s.requests, func(request *pendingRequest) bool { return request.id == response.id && request.source.key == from })
	if index < 0 {
		return
	}
	request := s.requests[index]
	s.removeRequest(request)
	d, answered, arrivalTime, flow := request.download, request.chunk, s.config.Loop.Now(), s.config.Budget.flow
	request.source.isSilent, request.source.hasDroppedPivot = false, !response.holdsPivot
	if !request.isExpired {
		request.endWait()
	}
	releaseSlot := func() {
		if !request.isExpired {
			s.config.Budget.downloads.releaseSlot()
		}
	}
	d.requestChunks()
	if answered.isAnswered || !d.isActive() {
		flow.RecordResponse(&request.transfer, arrivalTime, 0)
		releaseSlot()
		return
	}
	answered.isAnswered = true
	// An empty response counts as lacking the first item, so that a source cannot stall the chunk.
	answers := response.answers[:min(len(response.answers), len(answered.items))]
	if len(answers) == 0 {
		answers = [][]byte{nil}
	}
	var result chunkResult
	isSyncDue := arrivalTime.Sub(d.syncTime).Abs() >= syncInterval
	if isSyncDue {
		d.syncTime = arrivalTime
	}
	s.config.Loop.Offload(func() {
		if result = d.storeAnswers(answered.items, answers); isSyncDue && result.err == nil {
			result.err = s.config.Store.Sync()
		}
	}, func() {
		peer.ReleasePayload(payload)
		if flow.RecordResponse(&request.transfer, arrivalTime, result.storedBytes) {
			flow.ResizeWindow(request.pendingBytes, result.storedBytes, arrivalTime.Sub(request.transfer.StartTime))
		}
		releaseSlot()
		if result.err != nil || !d.isActive() {
			d.finishFetch(result.err)
			return
		}
		d.recordResult(&result, answered.items[0].kind)
		d.assessSource(request, &result)
		request.source.wasIncomplete = len(result.failed) > 0 || len(answers) < len(answered.items)
		d.retryItems(result.failed, append(slices.Clip(answered.failedSources), request.source))
		d.retryItems(answered.items[len(answers):], answered.failedSources)
		d.finishChunk()
	})
}

// storeAnswers verifies each answer and imports the valid ones. It runs outside the loop.
func (d *download) storeAnswers(items []item, answers [][]byte) (result chunkResult) {
	store := d.service.config.Store
	verifier := chunkVerifiers.Get().(*chunkVerifier)
	defer verifier.release()
	result = verifier.verifyAnswers(store, items, answers, d.planner.walker.onHead)
	stored := verifier.verified
	if len(d.planner.localKeys) > 0 {
		for index := range stored {
			if localIndex, isLocal := d.planner.findLocalKey(stored[index].Key); isLocal {
				result.localIndexes = append(result.localIndexes, localIndex)
			}
		}
	}
	if len(stored) > 0 {
		result.err = store.Import(stored)
	}
	return result
}

func (d *download) recordResult(result *chunkResult, kind itemKind) {
	d.discovered = append(d.discovered, result.discovered)
	if kind != itemSummary {
		d.fetchedBytes += result.doneBytes
	}
	config := &d.service.config
	if d.isPreliminary {
		config.Budget.preliminary.recordProgress(config.Partition, result.doneBytes, config.Loop.Now())
	}
	d.service.progress.DownloadedBytes += uint64(result.storedBytes)
	if result.storedBytes > 0 {
		d.stallStart = time.Time{}
	}
	for _, index := range result.localIndexes {
		d.planner.isReferenced[index] = true
	}
}

// assessSource reports the invalid items of a response, and penalizes a source that serves many.
func (d *download) assessSource(request *pendingRequest, result *chunkResult) {
	s, key := d.service, request.source.key
	var invalid []int
	for index, err := range result.failures {
		if !errors.Is(err, errItemMissing) {
			invalid = append(invalid, index)
			s.progress.InvalidItems[key]++
		}
	}
	if result.storedBytes > 0 {
		request.source.invalidCount = 0
	}
	request.source.invalidCount += len(invalid)
	switch {
	case len(invalid) > 0 && request.source.invalidCount > maxInvalidItems:
		invalid = invalid[:1]
		d.penalizeSource(request.source, minChunkTimeout, demotionTimeouts*minChunkTimeout)
	case len(result.failed) == 0 && !request.isExpired && !request.source.isBackingOff:
		s.config.Budget.flow.SetDemotion(key, time.Time{})
	}
	for _, index := range invalid {
		s.config.Logger.Warn("a peer served data that disagrees with the certificate", "item", result.failed[index].String(),
			"peer", key, "invalid_items", s.progress.InvalidItems[key], "error", result.failures[index])
	}
}
