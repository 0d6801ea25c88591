package host

import (
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

// faultySender wraps a transport with the injected faults that depend on the content of a message.
type faultySender struct {
	peer.Sender
	faults    *fault.Injector
	snapshots versions.SnapshotInterceptor
}

func newFaultySender(sender peer.Sender, faults *fault.Injector) *faultySender {
	return &faultySender{sender, faults, versions.NewSnapshotInterceptor(faults.CorruptSnapshot)}
}

// Send implements peer.Sender.
func (s *faultySender) Send(to protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if lane == peer.LaneDelivery && s.faults.IsDeliveryHeld() && versions.IsStreamMessage(payload) {
		return
	}
	if lane == peer.LaneSnapshots {
		payload = s.snapshots.AlterResponse(to, partition, payload)
	}
	s.Sender.Send(to, partition, lane, payload)
}

// SendDirectly implements peer.DirectSender.
func (s *faultySender) SendDirectly(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	peer.SendDirectly(s.Sender, to, partition, payload)
}

// observeMessage must see each received message before its replica does.
func (s *faultySender) observeMessage(from protocol.PublicKey, partition protocol.PartitionID, lane peer.Lane, payload []byte) {
	if lane == peer.LaneSnapshots && s.faults.Settings().CorruptSnapshots.Probability > 0 {
		s.snapshots.RecordRequest(from, partition, payload)
	}
}
