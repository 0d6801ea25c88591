package v4

import (
	"bytes"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The parts of CountHoldBytes.
const holdFixedBytes, holdLegBytes = 64, 33

// typicalHoldBytes only chooses the capacity of a buffer.
const typicalHoldBytes = 80

// Hold is money that its chain has reserved for Legs. It is immutable, and aliases no input.
type Hold struct {
	Legs []protocol.Leg
	// ID is that of the operation which has created the hold.
	ID protocol.OperationID
	// Deadline is the latest batch time at which the hold is open.
	Deadline protocol.Timestamp
	// Resolver signs the capture or the void.
	Resolver protocol.PublicKey
}

// NewHold returns the hold that operation creates.
func NewHold(operation *protocol.Operation) *Hold {
	hold := &Hold{Legs: slices.Clone(operation.Legs), ID: operation.ID, Deadline: operation.Hold.Deadline, Resolver: operation.Owner}
	hold.copyReferences()
	return hold
}

func (h *Hold) copyReferences() {
	for index := range h.Legs {
		h.Legs[index].Reference = slices.Clone(h.Legs[index].Reference)
	}
}

// SumLegs returns the amount that h reserves.
func (h *Hold) SumLegs() protocol.Amount { return protocol.SumLegs(h.Legs) }

// CountHoldBytes returns the size with which a hold of legs counts against protocol.Quota.HoldBytes. It exceeds the encoded size.
func CountHoldBytes(legs []protocol.Leg) uint64 {
	size := holdFixedBytes
	for index := range legs {
		size += holdLegBytes + len(legs[index].Reference)
	}
	return uint64(size)
}

// Holds is the holds of one chain, in ascending order of ID.
type Holds []*Hold

// Search returns the index at which h has, or would have, the hold with id.
func (h Holds) Search(id protocol.OperationID) (index int, found bool) {
	return slices.BinarySearchFunc(h, id, func(hold *Hold, id protocol.OperationID) int { return bytes.Compare(hold.ID[:], id[:]) })
}

// Find returns the hold with id, or nil.
func (h Holds) Find(id protocol.OperationID) *Hold {
	if index, found := h.Search(id); found {
		return h[index]
	}
	return nil
}

func (h Holds) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(h))
	for _, hold := range h {
		buffer = codec.AppendInt64(append(buffer, hold.ID[:]...), hold.Deadline)
		buffer = protocol.AppendLegs(append(buffer, hold.Resolver[:]...), hold.Legs)
	}
	return buffer
}

func readHolds(reader *codec.Reader) (holds Holds) {
	for count := reader.ReadCount(protocol.MaxHoldBytes / holdFixedBytes); count > 0 && reader.Err() == nil; count-- {
		hold := new(Hold)
		reader.ReadFixed(hold.ID[:])
		hold.Deadline = protocol.Timestamp(reader.ReadInt64())
		reader.ReadFixed(hold.Resolver[:])
		hold.Legs = codec.ReadList[protocol.Leg](reader, protocol.MaxHoldLegs)
		hold.copyReferences()
		if index, _ := holds.Search(hold.ID); index != len(holds) {
			reader.Failf("hold %s is out of order", hold.ID)
		}
		holds = append(holds, hold)
	}
	return holds
}
