package statesync

import (
	"fmt"
	"maps"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Service serves and downloads the snapshots of one partition.
type Service struct {
	config Config
	closed bool
	// isRenewalScheduled is set while the timer of scheduleLeaseRenewal runs.
	isRenewalScheduled  bool
	isRepairingManifest bool

	leases       map[protocol.PublicKey]lease
	servedChunks map[protocol.PublicKey]int
	unavailable  atomic.Pointer[[]protocol.ChainID]
	expediting   expediting

	// downloadRank orders the partitions of a node by their restore slots, so that
	// the first ones replay their tails while the others download.
	downloadRank int
	// slot is the latest restore slot, which may have been released.
	slot             *restoreSlot
	isSendingNotices bool
	// latestDownload is that of the latest pivot, until the restore ends.
	latestDownload *download
	repairs        []*download
	restore        *restore
	progress       Progress
	// requests holds the unanswered chunk requests of every download, oldest first.
	requests []*pendingRequest
}

// New returns a Service that serves the savepoints of config.Store.
func New(config Config) *Service {
	s := &Service{
		config: config, leases: map[protocol.PublicKey]lease{}, servedChunks: map[protocol.PublicKey]int{},
		expediting: newExpediting(), progress: Progress{InvalidItems: map[protocol.PublicKey]uint64{}},
	}
	s.SetUnavailableChains(nil)
	return s
}

// Close stops serving and downloading. No callback runs afterwards.
func (s *Service) Close() {
	s.CancelRestore()
	s.closed = true
}

// Progress describes the latest restore.
func (s *Service) Progress() Progress {
	progress := s.progress
	progress.Active, progress.InvalidItems = s.restore != nil, maps.Clone(progress.InvalidItems)
	if d := s.latestDownload; d != nil {
		progress.ReusedBytes = d.planner.reusedBytes.Load()
		progress.DoneBytes = progress.ReusedBytes + d.fetchedBytes
		if d.planner.areLocalKeysVerified { // A late pivot replaces some of the preliminary pages.
			progress.DoneBytes = min(progress.DoneBytes, progress.TotalBytes)
		}
	}
	if progress.Active && progress.TotalBytes == 0 {
		progress.TotalBytes = s.config.Budget.latestPivotBytes.Load()
	}
	return progress
}

// HandleMessage processes a payload of peer.LaneSnapshots and may retain it.
func (s *Service) HandleMessage(from protocol.PublicKey, payload []byte) error {
	switch kind := codec.NewReader(payload).ReadUint8(); kind {
	case kindOfferRequest:
		return dispatchMessage(from, payload, s.handleOfferRequest)
	case kindOffer:
		return dispatchMessage(from, payload, s.handleOffer)
	case kindChunkRequest:
		return s.handleChunkRequest(from, payload[1:])
	case kindChunkResponse:
		return dispatchMessage(from, payload, func(from protocol.PublicKey, response *chunkResponse) {
			s.handleChunkResponse(from, response, payload)
		})
	case kindLatePivotNotice:
		return dispatchMessage(from, payload, s.handleNotice)
	default:
		return fmt.Errorf("%w: unknown snapshot message kind %d", codec.ErrMalformed, kind)
	}
}

func dispatchMessage[T any, P codec.DecoderPointer[T]](from protocol.PublicKey, payload []byte, handle func(protocol.PublicKey, *T)) error {
	message, err := codec.Decode[T, P](payload[1:])
	if err == nil {
		handle(from, message)
	}
	return err
}

func (s *Service) broadcastPayload(payload []byte) {
	for _, info := range s.config.Sender.ListPeers() {
		s.sendPayload(info.Key, payload)
	}
}

func (s *Service) sendPayload(to protocol.PublicKey, payload []byte) {
	if !s.closed {
		s.config.Sender.Send(to, s.config.Partition, peer.LaneSnapshots, payload)
	}
}
