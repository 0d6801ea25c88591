package rejoin

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxInvalidItems is the source.invalidCount above which a source is penalized and its items are not logged one by one.
const maxInvalidItems = 4

// handleResponse ignores a response to no request of d. Otherwise it owns payload, which message aliases.
func (d *download) handleResponse(from protocol.PublicKey, message *response, payload []byte) {
	index := slices.IndexFunc(d.requests, func(pending *pendingRequest) bool { return pending.id == message.id && pending.source.key == from })
	if index < 0 {
		return
	}
	config, pending, now := &d.service.config, d.requests[index], d.readClock()
	answered := pending.unit
	pending.source.isSilent, pending.source.hasDroppedPivot = false, !message.holdsPivot
	pending.source.recordLag(config.Budget.EstimateLead(message.downloadedBytes, now), now)
	// An empty response counts as lacking the first item, so that a source cannot stall the unit.
	answers := append(message.answers, nil)[:max(min(len(message.answers), len(answered.items)), 1)]
	if d.isOversized(pending, len(answers[0])) {
		pending.prefix, answers[0] = nil, nil
	}
	if !answered.isAnswered && d.continueRequest(pending, answers[0]) {
		return
	}
	if pending.prefix != nil {
		answers[0] = append(pending.prefix, answers[0]...)
	}
	d.requests = slices.Delete(d.requests, index, index+1)
	releaseSlot := func() {}
	if !pending.isExpired {
		d.endWait(pending)
		releaseSlot = config.Budget.ReleaseDownloadSlot
	}
	d.requestUnits()
	if answered.isAnswered {
		d.sources.flow.RecordResponse(&pending.transfer, now, 0)
		releaseSlot()
		return
	}
	answered.isAnswered = true
	isSyncDue := now.Sub(d.syncTime).Abs() >= syncInterval
	if isSyncDue {
		d.syncTime = now
	}
	var result outcome
	config.Loop.Offload(func() {
		if result = d.job.storeAnswers(answered.items, answers, len(answered.failedSources)); isSyncDue && result.err == nil {
			result.err = config.Store.Pages.Sync()
		}
	}, func() {
		peer.ReleasePayload(payload)
		releaseSlot()
		if !d.isRunning || result.err != nil {
			d.fail(result.err)
			return
		}
		d.finishResponse(pending, answers, &result, now)
	})
}

// finishResponse reads only the lengths of answers.
func (d *download) finishResponse(pending *pendingRequest, answers [][]byte, result *outcome, arrivalTime time.Time) {
	answered := pending.unit
	var failed []item
	verifiedBytes := 0
	for index, err := range result.failures {
		if err != nil {
			failed = append(failed, answered.items[index])
		} else {
			verifiedBytes += len(answers[index])
		}
	}
	d.sources.flow.RecordResponse(&pending.transfer, arrivalTime, verifiedBytes)
	d.sources.flow.ResizeWindow(pending.pendingBytes, verifiedBytes, arrivalTime.Sub(pending.transfer.StartTime))
	d.service.config.Budget.RecordDownload(verifiedBytes, d.service.config.Loop.Now())
	d.progress.DownloadedBytes += uint64(verifiedBytes)
	d.recordProgress(result)
	if verifiedBytes > 0 {
		d.answerTime = d.readClock()
		if pending.source.isJoiner {
			d.swarm.activeTime = d.answerTime
		}
		pending.source.invalidCount = 0
	}
	d.assessSource(pending, result.failures)
	pending.source.wasIncomplete = len(failed) > 0 || len(answers) < len(answered.items)
	if d.swarm != nil && !pending.source.wasIncomplete && isServedByJoiners(answered.items[0].kind) {
		d.swarm.served = append(d.swarm.served, answered.id)
	}
	d.replaceUnit(slices.Concat(result.units,
		d.retryItems(failed, append(slices.Clip(answered.failedSources), pending.source)),
		d.retryItems(answered.items[len(answers):], answered.failedSources)))
}

// assessSource reports the invalid items of a response, and penalizes a source that serves many.
func (d *download) assessSource(pending *pendingRequest, failures []error) {
	responder, now := pending.source, d.readClock()
	var invalid []int
	for index, err := range failures {
		if err != nil && !errors.Is(err, errItemMissing) {
			invalid = append(invalid, index)
			d.progress.InvalidItems[responder.key]++
		}
	}
	responder.invalidCount += len(invalid)
	switch {
	case len(invalid) > 0 && responder.invalidCount > maxInvalidItems:
		invalid = invalid[:1]
		d.sources.penalizeSource(responder, now, minRequestTimeout, demotionDuration)
	case errors.Join(failures...) == nil && !pending.isExpired && !now.Before(responder.backoffEnd):
		d.sources.flow.SetDemotion(responder.key, time.Time{})
	}
	for _, index := range invalid {
		d.service.config.Logger.Warn("a peer served data that disagrees with the certificate", "item", pending.unit.items[index].String(),
			"peer", responder.key, "invalid_items", d.progress.InvalidItems[responder.key], "error", failures[index])
	}
}
