package statesync

import (
	"sync"
	"time"
)

const (
	// fastBytesPerCore is the download rate, per second and core, that takes about a tenth of the cores.
	fastBytesPerCore = 12 << 20
	// maxDownloadPause is the longest interruption after which a download still counts as fast.
	maxDownloadPause = time.Second
)

// downloadMeter compares the rate of a node's downloads with fastBytesPerCore. It is safe for concurrent use.
type downloadMeter struct {
	mutex sync.Mutex
	// fastUntil is the time by which a download at that rate would have the recorded bytes.
	fastUntil time.Time
}

// RecordDownload counts the verified bytes of a response.
func (b *Budget) RecordDownload(byteCount int, now time.Time) {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration := time.Duration(byteCount) * time.Second / time.Duration(fastBytesPerCore*b.pacer.coreCount)
	m.fastUntil = now.Add(min(max(m.fastUntil.Sub(now), 0)+duration, maxDownloadPause))
}

// IsDownloadingFast reports that the recent downloads of protocol version 4 have taken a significant part of the node's CPU time.
func (b *Budget) IsDownloadingFast(now time.Time) bool {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lead := m.fastUntil.Sub(now)
	return lead > 0 && lead <= maxDownloadPause
}
