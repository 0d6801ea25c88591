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

// The defaults of the fields that Version4 adds to a Quota.
const (
	DefaultLiveKeys  = 100_000
	DefaultHoldBytes = 64 << 10
)

// Quota limits what a chain can make every validator store without moving money. A field that is 0 is unset.
type Quota struct {
	// RecordBytes bounds the growth of the chain's records.
	RecordBytes uint64
	// UnpaidBytesPerHour bounds the size of large record writes and declined transfers, and from Version3 of small operations.
	UnpaidBytesPerHour uint64
	// PlaceholdersPerHour bounds the unopened chains that it pays and the new publishers that it contacts.
	PlaceholdersPerHour uint64
	// LiveKeys bounds the chain's idempotency keys that have not expired, from Version4 on.
	LiveKeys uint64
	// HoldBytes bounds the size of its open holds, from Version4 on.
	HoldBytes uint64
}

// FillFrom returns q with each unset field taken from other.
func (q Quota) FillFrom(other Quota) Quota {
	return Quota{
		cmp.Or(q.RecordBytes, other.RecordBytes),
		cmp.Or(q.UnpaidBytesPerHour, other.UnpaidBytesPerHour),
		cmp.Or(q.PlaceholdersPerHour, other.PlaceholdersPerHour),
		cmp.Or(q.LiveKeys, other.LiveKeys),
		cmp.Or(q.HoldBytes, other.HoldBytes),
	}
}

// FillDefaults returns q with the default in each unset field.
func (q Quota) FillDefaults() Quota {
	return q.FillFrom(Quota{DefaultRecordBytes, DefaultUnpaidBytesPerHour, DefaultPlaceholdersPerHour, DefaultLiveKeys, DefaultHoldBytes})
}

// AppendTo implements codec.Encoder for the fields of Version2.
func (q Quota) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, q.RecordBytes), q.UnpaidBytesPerHour), q.PlaceholdersPerHour)
}

// ReadQuota reads a value written by AppendTo.
func ReadQuota(reader *codec.Reader) Quota {
	return Quota{RecordBytes: reader.ReadUvarint(), UnpaidBytesPerHour: reader.ReadUvarint(), PlaceholdersPerHour: reader.ReadUvarint()}
}

// AppendVersion4 appends every field.
func (q Quota) AppendVersion4(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(q.AppendTo(buffer), q.LiveKeys), q.HoldBytes)
}

// ReadVersion4Quota reads a value written by AppendVersion4.
func ReadVersion4Quota(reader *codec.Reader) Quota {
	quota := ReadQuota(reader)
	quota.LiveKeys = reader.ReadUvarint()
	quota.HoldBytes = reader.ReadUvarint()
	return quota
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
