package v4

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/streaming"
)

// streams implements engine.StreamProvider.
type streams struct {
	*streaming.Service
	state    *chainState
	repairer *repairer
}

var _ engine.CheckpointRequester = (*streams)(nil)

// StartStreams implements engine.Executor.
func (x *Executor) StartStreams(callbacks engine.StreamConfig, tip *protocol.Certificate) engine.StreamProvider {
	config, p := x.config, x.partition
	service := streaming.Start(streaming.Config{
		Partition: config.Partition, Self: config.Self, Verifier: config.Verifier, Loop: config.Loop,
		Streams: p.Streams(), Inbox: p.Inbox(),
		GetPeers: func() []v4.Peer { return p.State().Peers }, GetCongestion: p.Congestion,
		CanConsume:    func(id protocol.ChainID) bool { return x.IsRunning(id) && !callbacks.IsChainBlocked(id) },
		MustConsume:   func(id protocol.ChainID) bool { return x.IsRunning(id) && !callbacks.IsChainConfirmedBlocked(id) },
		NewHoldFilter: p.NewHoldFilter,
		HasSubscribers: func(id protocol.ChainID) bool {
			_, details, err := p.ReadChain(id)
			return err == nil && len(details.Subscribers) > 0
		},
		GetBatchLimit: callbacks.GetBatchLimit, Send: x.engine.sendStreamMessage,
		Logger: config.Logger, Rand: config.Rand, RetryInterval: config.Options.StreamRetryInterval,
	}, tip)
	x.streams = &streams{service, x.chainState, x.repairer}
	x.scheduleOldIndex()
	return x.streams
}

// scheduleOldIndex indexes the old outcomes outside the loop, once the node's other partitions have had time to catch up.
func (x *Executor) scheduleOldIndex() {
	const delay = time.Second
	if buildIndex := x.partition.Outcomes().PrepareOldIndex(); buildIndex != nil {
		x.config.Loop.Schedule(delay, func() { x.config.Loop.Offload(buildIndex, func() {}) })
	}
}

// ListCheckpointRequests implements engine.CheckpointRequester.
func (s *streams) ListCheckpointRequests(maxSenders int) []engine.CheckpointRequest {
	if ids := s.repairer.listAwaitedCheckpoints(maxSenders); len(ids) > 0 {
		return []engine.CheckpointRequest{{Chains: ids}}
	}
	return nil
}

// HandleMessage keeps the readers outside the loop away while a payload can fill a gap.
func (s *streams) HandleMessage(from protocol.PublicKey, payload []byte) error {
	if s.state.partition.Streams().HasGap() {
		s.state.mutex.Lock()
		defer s.state.mutex.Unlock()
	}
	return s.Service.HandleMessage(from, payload)
}
