package protocol

import (
	"cmp"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// The default Quota. These values are rules of Version2.
const (
	DefaultRecordBytes         = 1 << 20
	DefaultUnpaidBytesPerHour  = 8 << 20
	DefaultPlaceholdersPerHour = 100
	// MaxUnmeteredBytes is the largest Operation.EncodedSize that UnpaidBytesPerHour ignores in Version2.
	MaxUnmeteredBytes = 2 << 10
	// From Version3, such an operation counts with its size divided by SmallOperationDivisor, unless it moves
	// money or the owner does not sign it. It may exceed the quota by the quota, or by the default if that is more.
	SmallOperationDivisor = 8
)

// Quota limits what a chain can make every validator store without moving money. A field that is 0 is unset.
type Quota struct {
	// RecordBytes bounds the growth of the chain's records.
	RecordBytes uint64
	// UnpaidBytesPerHour bounds the size of large record writes and declined transfers, and from Version3 of small operations.
	UnpaidBytesPerHour uint64
	// PlaceholdersPerHour bounds the unopened chains that it pays and the new publishers that it contacts.
	PlaceholdersPerHour uint64
}

// FillFrom returns q with each unset field taken from other.
func (q Quota) FillFrom(other Quota) Quota {
	return Quota{
		cmp.Or(q.RecordBytes, other.RecordBytes),
		cmp.Or(q.UnpaidBytesPerHour, other.UnpaidBytesPerHour),
		cmp.Or(q.PlaceholdersPerHour, other.PlaceholdersPerHour),
	}
}

// FillDefaults returns q with the default in each unset field.
func (q Quota) FillDefaults() Quota {
	return q.FillFrom(Quota{DefaultRecordBytes, DefaultUnpaidBytesPerHour, DefaultPlaceholdersPerHour})
}

// AppendTo implements codec.Encoder.
func (q Quota) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, q.RecordBytes), q.UnpaidBytesPerHour), q.PlaceholdersPerHour)
}

// ReadQuota reads a value written by AppendTo.
func ReadQuota(reader *codec.Reader) Quota {
	return Quota{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
}

// SubscriptionPolicy selects the chains that may subscribe to a publisher.
type SubscriptionPolicy uint8

// The subscription policies.
const (
	SubscriptionsOpen SubscriptionPolicy = iota + 1
	SubscriptionsApproved
)

var subscriptionPolicyNames = []string{"", "open", "approved"}

func (p SubscriptionPolicy) String() string { return formatEnum(subscriptionPolicyNames, p) }

// GetFirstVersion returns the protocol version that introduced k.
func (k OperationKind) GetFirstVersion() uint32 {
	switch {
	case k >= OperationFreeze:
		return Version4
	case k >= OperationSetQuota:
		return Version2
	}
	return Version1
}
