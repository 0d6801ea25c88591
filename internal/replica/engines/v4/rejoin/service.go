// Package rejoin copies the savepoints of protocol version 4 between nodes. A joiner loads what it
// receives into its final memory, and serves it to other joiners at once. docs/internals/rejoin.md describes it.
//
// Package statesync chooses the pivot, holds the leases and paces the sources. A Service is confined to its
// partition's event loop. The package may import durable, engine, statesync and the packages below them.
package rejoin

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Config connects a Service to its partition.
type Config struct {
	Partition protocol.PartitionID
	// Self is the key by which peers know this node.
	Self     protocol.PublicKey
	Verifier *protocol.Verifier
	Loop     eventloop.Loop
	Store    *durable.Store
	Sender   peer.Sender
	Budget   *statesync.Budget
	Logger   *slog.Logger
	Rand     *rand.Rand
	Options  statesync.Options
}

// Service implements engine.SnapshotSource and engine.SnapshotSink.
type Service struct {
	config        Config
	pivots        *statesync.Service
	getFaultLimit func() int
	isClosed      bool
	// withheld has, in ascending order, the chains that are not served.
	withheld atomic.Pointer[[]protocol.ChainID]
	// restore is the latest one, until it ends. state is the result of the last that succeeded, until TakeState.
	restore *restore
	state   *durable.State
	// downloads has those of the restore and of the repairs that are running.
	downloads          []*download
	isRenewalScheduled bool
}

// New returns a Service that serves the savepoints of config.Store.
func New(config Config) *Service {
	s := &Service{config: config}
	s.withheld.Store(new([]protocol.ChainID))
	s.pivots = statesync.New(statesync.Config{
		Partition: config.Partition, Verifier: config.Verifier, Loop: config.Loop, Store: config.Store.Pages,
		Sender: config.Sender, Budget: config.Budget, Logger: config.Logger, Rand: config.Rand, Options: config.Options,
		NewTransfer: s.startRestore, FirstTransferVersion: protocol.Version4,
	})
	s.getFaultLimit = s.pivots.GetCommitteeFaultLimit
	return s
}

// GetStateSync returns the service that chooses pivots. It also serves and downloads the savepoints of versions 1 to 3.
func (s *Service) GetStateSync() *statesync.Service { return s.pivots }

// Close stops serving and downloading. No callback runs afterwards.
func (s *Service) Close() {
	s.pivots.Close()
	s.stopDownloads()
	s.isClosed = true
}

func (s *Service) stopDownloads() {
	for _, d := range slices.Clone(s.downloads) {
		d.stop()
	}
}

// HandleMessage processes a payload of peer.LaneSnapshots, and may retain it.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	switch codec.NewReader(payload).ReadUint8() {
	case kindRequest:
		return s.handleRequest(from, payload[1:])
	case kindResponse:
		message, err := codec.Decode[response](payload[1:])
		if err == nil {
			for _, d := range slices.Clone(s.downloads) {
				d.handleResponse(from, message, payload)
			}
		}
		return err
	case kindAnnouncement:
		message, err := codec.Decode[announcement](payload[1:])
		if err == nil && s.restore != nil && s.restore.download.isRunning {
			s.restore.download.swarm.handleAnnouncement(from, message)
		}
		return err
	}
	return s.pivots.HandleMessage(from, payload)
}

func (s *Service) getParameters() *protocol.Parameters {
	return &s.config.Verifier.Network().Parameters
}

func (s *Service) countDownloadedBytes() uint64 {
	return s.config.Budget.CountDownloadedBytes(s.config.Loop.Now())
}

func (s *Service) sendPayload(to protocol.PublicKey, payload []byte) {
	if !s.isClosed {
		s.config.Sender.Send(to, s.config.Partition, peer.LaneSnapshots, payload)
	}
}

// SetUnavailableChains implements engine.SnapshotSource. A chain that is refused only for what this disk lacks is
// still served, because its other data is intact, and may be what every other holder has lost.
func (s *Service) SetUnavailableChains(chains []engine.UnavailableChain) {
	var ids []protocol.ChainID
	for _, chain := range chains {
		isIncomplete := errors.Is(chain.Cause, storage.ErrCorrupt) || errors.Is(chain.Cause, durable.ErrMissingSnapshot)
		if chain.State != engine.StateRefused || !isIncomplete {
			ids = append(ids, chain.Chain)
		}
	}
	slices.Sort(ids)
	s.withheld.Store(&ids)
	s.pivots.SetUnavailableChains(ids)
}

// FindLeasedHeight implements engine.SnapshotSource.
func (s *Service) FindLeasedHeight() protocol.BatchHeight { return s.pivots.FindLeasedHeight() }

// RecordBatch implements engine.SnapshotSource. Serving yields to slow batches, except on a node that
// is slow because it restores, and that other joiners need as a source.
func (s *Service) RecordBatch(_ *protocol.Certificate, timing engine.BatchTiming) {
	if !timing.IsRejoining {
		s.pivots.RecordBatch(timing)
	}
}

// AreCheckpointsRequested implements engine.SnapshotSource. A tail is cheap to replay, so no joiner asks for any.
func (s *Service) AreCheckpointsRequested() bool { return false }

// Restore implements engine.SnapshotSink.
func (s *Service) Restore(callbacks engine.RestoreCallbacks) {
	s.CancelRestore()
	s.pivots.Restore(statesync.RestoreCallbacks{
		IsAcceptable: callbacks.IsAcceptable, IsLinked: callbacks.IsLinked, OnRejected: callbacks.OnRejected,
		OnPivot: callbacks.OnPivot, OnDone: callbacks.OnDone, CountUnreplayed: callbacks.CountUnreplayed,
	})
}

// TakeState returns the state that the last restore has loaded, or nil. It returns each one once.
func (s *Service) TakeState() (state *durable.State) {
	state, s.state = s.state, nil
	return state
}

// CancelRestore implements engine.SnapshotSink.
func (s *Service) CancelRestore() { s.pivots.CancelRestore() }

// IsSearching implements engine.SnapshotSink.
func (s *Service) IsSearching() bool { return s.pivots.IsSearching() }

// IsAwaitingSlot implements engine.SnapshotSink.
func (s *Service) IsAwaitingSlot() bool { return s.pivots.IsAwaitingSlot() }

// Progress implements engine.SnapshotSink. TotalBytes grows while the pieces reveal their chains' records.
func (s *Service) Progress() engine.RestoreProgress { return s.pivots.Progress() }

// HandleUnreachable implements engine.SnapshotSink.
func (s *Service) HandleUnreachable(key protocol.PublicKey) {
	for _, d := range slices.Clone(s.downloads) {
		d.handleUnreachable(key)
	}
}
