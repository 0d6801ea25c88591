package v3

import (
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// savepointFactor multiplies the rate of savepoints for a joiner's late pivot. See docs/internals/earlier-versions.md#rejoin.
const savepointFactor = 5

// Restore implements engine.SnapshotSink. It keeps the verified heads for the next Open.
func (e *Engine) Restore(callbacks engine.RestoreCallbacks) {
	heads := ledger.NewVerifiedHeads(&e.config.Options.Ledger)
	e.heads = heads
	e.Service.Restore(statesync.RestoreCallbacks{
		IsAcceptable: callbacks.IsAcceptable, IsLinked: callbacks.IsLinked, OnRejected: callbacks.OnRejected,
		OnHead: heads.AddHead, CountUnreplayed: callbacks.CountUnreplayed,
		// A restore reads back the manifest that it has stored. The next one replaces a damaged page.
		OnDone: func(err error) { callbacks.OnDone(wrapCorruption(err)) },
		OnPivot: func(pivot *protocol.Certificate, proceed func()) {
			heads.Clear()
			callbacks.OnPivot(pivot, proceed)
		},
	})
}

// wrapCorruption adds engine.ErrCorruptSavepoint to an error that reports a damaged page.
func wrapCorruption(err error) error {
	if errors.Is(err, merkle.ErrInvalidPage) {
		return fmt.Errorf("%w: %w", engine.ErrCorruptSavepoint, err)
	}
	return err
}

// SetUnavailableChains implements engine.SnapshotSource.
func (e *Engine) SetUnavailableChains(chains []engine.UnavailableChain) {
	e.Service.SetUnavailableChains(listUnservedChains(chains))
}

// listUnservedChains omits the chains that are refused for damage on this disk. Their
// other pages are intact, and may be those that every other holder has lost.
func listUnservedChains(chains []engine.UnavailableChain) (ids []protocol.ChainID) {
	for _, unavailable := range chains {
		if unavailable.State != engine.StateRefused || !errors.Is(unavailable.Cause, storage.ErrCorrupt) {
			ids = append(ids, unavailable.Chain)
		}
	}
	return ids
}

// RecordBatch implements engine.SnapshotSource. The work for joiners yields to slow batches,
// except on a node that is slow because it restores, and that other joiners need as a source.
func (e *Engine) RecordBatch(certificate *protocol.Certificate, timing engine.BatchTiming) {
	if !timing.IsRejoining {
		e.Service.RecordBatch(timing)
	}
	if e.isSavepointRequested(certificate, e.executor.recordedHeader) {
		e.executor.AddSavepoint()
	}
	e.executor.recordedHeader = &certificate.Header
}

// isSavepointRequested selects the extra savepoints by certified time, so that peers offer the same ones. previous may be nil.
func (e *Engine) isSavepointRequested(certificate *protocol.Certificate, previous *protocol.Header) bool {
	header, network := &certificate.Header, e.config.Verifier.Network()
	if e.config.Archive || previous == nil || previous.Height+1 != header.Height || !e.AreSavepointsRequested() {
		return false
	}
	frequent := network.Parameters
	frequent.SavepointInterval = max(frequent.SavepointInterval/savepointFactor, time.Millisecond)
	if !frequent.IsSavepoint(header, previous.Timestamp) || network.IsSavepoint(header, previous.Timestamp) {
		return false
	}
	// Only parent hashes may have authenticated a fetched batch.
	return e.config.Verifier.VerifyCertificate(certificate) == nil
}
