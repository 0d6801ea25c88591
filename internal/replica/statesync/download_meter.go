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

// downloadMeter compares the rate of a node's downloads with fastBytesPerCore, and their progress with that of
// other nodes. It is safe for concurrent use.
type downloadMeter struct {
	mutex sync.Mutex
	// fastUntil is the time by which a download at that rate would have the recorded bytes.
	fastUntil time.Time
	// byteCount has arrived from startTime to lastTime, without a pause above maxDownloadPause.
	byteCount           uint64
	startTime, lastTime time.Time
}

// RecordDownload counts the verified bytes of a response.
func (b *Budget) RecordDownload(byteCount int, now time.Time) {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration := time.Duration(byteCount) * time.Second / time.Duration(fastBytesPerCore*b.pacer.coreCount)
	m.fastUntil = now.Add(min(max(m.fastUntil.Sub(now), 0)+duration, maxDownloadPause))
	if m.isPaused(now) {
		m.byteCount, m.startTime = 0, now
	}
	m.byteCount += uint64(byteCount)
	m.lastTime = now
}

func (m *downloadMeter) isPaused(now time.Time) bool {
	return now.Sub(m.lastTime).Abs() > maxDownloadPause
}

// CountDownloadedBytes returns the progress of the node's downloads, or 0 if it downloads nothing.
func (b *Budget) CountDownloadedBytes(now time.Time) uint64 {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isPaused(now) {
		return 0
	}
	return m.byteCount
}

// EstimateLead returns how long ago this node had peerBytes, which is a peer's result of CountDownloadedBytes.
// It returns 0 unless both nodes download and this one is ahead.
func (b *Budget) EstimateLead(peerBytes uint64, now time.Time) time.Duration {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peerBytes == 0 || peerBytes >= m.byteCount || m.isPaused(now) {
		return 0
	}
	return time.Duration(float64(now.Sub(m.startTime)) * float64(m.byteCount-peerBytes) / float64(m.byteCount))
}

// IsDownloadingFast reports that the recent downloads of protocol version 4 have taken a significant part of the node's CPU time.
func (b *Budget) IsDownloadingFast(now time.Time) bool {
	m := &b.meter
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Another partition may have recorded a download since the caller has read now.
	return now.Before(m.fastUntil) && !m.isPaused(now)
}
