package v4

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Status is what the controller has decided about a chain.
type Status uint8

// The statuses.
const (
	StatusActive Status = iota
	// StatusFrozen declines the owner's operations. Credits still arrive.
	StatusFrozen
	// StatusClosed also refunds credits.
	StatusClosed
)

func (s Status) String() string {
	if s > StatusClosed {
		return fmt.Sprintf("unknown(%d)", uint8(s))
	}
	return [...]string{"active", "frozen", "closed"}[s]
}

// HourlyUsage is a counter from which each new hour of certified time subtracts an hourly limit.
type HourlyUsage struct {
	Amount uint64
	// Hour is the number of hours from the Unix epoch to the counter's latest increase.
	Hour uint64
}

func (u *HourlyUsage) appendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(buffer, u.Amount), u.Hour)
}

func readHourlyUsage(reader *codec.Reader) HourlyUsage {
	return HourlyUsage{Amount: reader.ReadUvarint(), Hour: reader.ReadUvarint()}
}

// State is what a chain's state hash covers. It has no pointer, and names no partition.
type State struct {
	// Owner signs the chain's operations. The admin chain has none.
	Owner protocol.PublicKey
	// ExtensionHash is zero for an ordinary account, whose Extension is zero.
	ExtensionHash Hash
	// HighestID is the highest operation ID that the chain has executed.
	HighestID protocol.OperationID
	// Balance includes the money that is held.
	Balance protocol.Amount
	// UnpaidBytes meters the operations that move no money.
	UnpaidBytes HourlyUsage
	// Kind is protocol.ChainPlaceholder only for a chain that had blocks before version 4, and is not open yet.
	Kind   protocol.ChainKind
	Status Status
}

// The layout of the byte that starts a State.
const (
	chainKindMask    = 0x03
	statusShift      = 2
	flagHasExtension = 0x10
)

func (s *State) computeFlags(hasExtension bool) byte {
	flags := byte(s.Kind) | byte(s.Status)<<statusShift
	if hasExtension {
		flags |= flagHasExtension
	}
	return flags
}

// setFlags makes Status exceed StatusClosed if flags has an unknown bit.
func (s *State) setFlags(flags byte) {
	s.Kind = protocol.ChainKind(flags & chainKindMask)
	s.Status = Status(flags &^ flagHasExtension >> statusShift)
}

// appendScalars appends everything but ExtensionHash.
func (s *State) appendScalars(buffer []byte) []byte {
	buffer = append(append(buffer, s.computeFlags(!s.ExtensionHash.IsZero())), s.Owner[:]...)
	buffer = append(codec.AppendUvarint(buffer, s.Balance), s.HighestID[:]...)
	return s.UnpaidBytes.appendTo(buffer)
}

func (s *State) decodeScalars(reader *codec.Reader) (hasExtension bool) {
	flags := reader.ReadUint8()
	*s = State{}
	s.setFlags(flags)
	if s.Status > StatusClosed {
		reader.Failf("chain state has unknown flags %#x", flags)
	}
	reader.ReadFixed(s.Owner[:])
	s.Balance = protocol.Amount(reader.ReadUvarint())
	reader.ReadFixed(s.HighestID[:])
	s.UnpaidBytes = readHourlyUsage(reader)
	return flags&flagHasExtension != 0
}

// AppendHashPreimage appends the bytes whose SHA-256 hash is the state hash of chain.
func (s *State) AppendHashPreimage(buffer []byte, chain protocol.ChainID) []byte {
	buffer = s.appendScalars(codec.AppendUvarint(append(buffer, tagState), chain))
	if s.ExtensionHash.IsZero() {
		return buffer
	}
	return append(buffer, s.ExtensionHash[:]...)
}

// ComputeHash returns the state hash of chain.
func (s *State) ComputeHash(chain protocol.ChainID) Hash {
	return merkle.ComputeHash(s.AppendHashPreimage(make([]byte, 0, 128), chain))
}

// Row is one version of a chain. It has a fixed size and no pointer.
type Row struct {
	State
	Chain protocol.ChainID
	// Height, BatchHeight and BlockHash are those of the latest block, or zero at a genesis of version 4.
	Height      protocol.BlockHeight
	BatchHeight protocol.BatchHeight
	BlockHash   Hash
}

// RecordsLayout is the layout of Extension.Records, whose entries are those of the earlier versions.
var RecordsLayout = merkle.Layout{KeySize: merkle.HashSize, PageBytes: 32 << 10}

// Extension is the part of a chain's state that an ordinary account lacks. Its
// slices ascend strictly, and are shared between versions, so they must not be modified.
type Extension struct {
	Subscribers, ApprovedSubscribers []protocol.ChainID
	Records                          merkle.Ref
	// Holds also has those that have expired since the chain's latest operation.
	Holds Holds
	// Quota holds the limits that the registrar has set.
	Quota protocol.Quota
	// Epoch is the latest epoch that the admin chain has decided.
	Epoch protocol.Epoch
	// RecoveryTime, unless it is 0, is the batch time from which RecoveredOwner replaces the owner.
	// State.Owner changes only with the chain's next operation.
	RecoveryTime   protocol.Timestamp
	RecoveredOwner protocol.PublicKey
	// Policy is 0 for the default of the chain's kind.
	Policy protocol.SubscriptionPolicy
}

// IsZero reports whether e is that of an ordinary account.
func (e *Extension) IsZero() bool {
	return len(e.Subscribers)+len(e.ApprovedSubscribers)+len(e.Holds) == 0 && e.Records.IsZero() &&
		e.Quota == protocol.Quota{} && e.Epoch == 0 && e.RecoveryTime == 0 && e.Policy == 0
}

// IsRecoveryDue reports whether RecoveredOwner is the owner at batch time now.
func (e *Extension) IsRecoveryDue(now protocol.Timestamp) bool {
	return e.RecoveryTime != 0 && e.RecoveryTime <= now
}

// ComputeHash returns State.ExtensionHash.
func (e *Extension) ComputeHash() Hash {
	if e.IsZero() {
		return Hash{}
	}
	return merkle.ComputeHash(e.AppendTo(append(slices.Grow(make([]byte, 0, 256), (1+len(e.Holds))*typicalHoldBytes), tagExtension)))
}

// AppendTo implements codec.Encoder.
func (e *Extension) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarints(codec.AppendUvarints(buffer, e.Subscribers), e.ApprovedSubscribers)
	buffer = e.Holds.appendTo(e.Records.AppendTo(buffer))
	buffer = codec.AppendUvarint(e.Quota.AppendVersion4(buffer), e.Epoch)
	buffer = codec.AppendInt64(append(buffer, byte(e.Policy)), e.RecoveryTime)
	if e.RecoveryTime == 0 {
		return buffer
	}
	return append(buffer, e.RecoveredOwner[:]...)
}

// Decode reads a value written by AppendTo.
func (e *Extension) Decode(reader *codec.Reader) {
	var arena codec.Arena[protocol.ChainID]
	*e = Extension{Subscribers: readChainSet(reader, protocol.MaxSubscribers, &arena)}
	e.ApprovedSubscribers = readChainSet(reader, protocol.MaxSubscribers, &arena)
	e.Records.Decode(reader)
	e.Holds = readHolds(reader)
	e.Quota = protocol.ReadVersion4Quota(reader)
	e.Epoch = protocol.Epoch(reader.ReadUvarint())
	if e.Policy = protocol.SubscriptionPolicy(reader.ReadUint8()); e.Policy > protocol.SubscriptionsApproved {
		reader.Failf("unknown subscription policy %d", e.Policy)
	}
	if e.RecoveryTime = protocol.Timestamp(reader.ReadInt64()); e.RecoveryTime != 0 {
		reader.ReadFixed(e.RecoveredOwner[:])
	}
}
