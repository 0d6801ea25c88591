package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ChainKind selects how a chain treats the messages that it consumes.
type ChainKind uint8

// The kinds of chain. A placeholder has no owner and refunds every credit.
const (
	ChainPlaceholder ChainKind = iota
	ChainAccount
	ChainRelay
	ChainAdmin
)

var chainKindNames = []string{"placeholder", "account", "relay", "admin"}

func (k ChainKind) String() string { return formatEnum(chainKindNames, k) }

// OperationKind selects which fields of an Operation are encoded and used.
type OperationKind uint8

// The kinds of operation.
const (
	OperationTransfer              OperationKind = iota + 1 // Legs
	OperationSetRecord                                      // Key, Value
	OperationDeleteRecord                                   // Key
	OperationPublish                                        // Value
	OperationSubscribe                                      // Target
	OperationUnsubscribe                                    // Target
	OperationChangeOwner                                    // Owner
	OperationOpenChain                                      // Owner, ChainKind; the registrar signs
	OperationChangeCommittee                                // Change; governance keys sign the record instead
	OperationSetQuota                                       // Quota; the registrar signs
	OperationApproveSubscriber                              // Target
	OperationRemoveSubscriber                               // Target
	OperationSetSubscriptionPolicy                          // Policy
	OperationFreeze                                         // the controller signs
	OperationUnfreeze                                       // the controller signs
	OperationRecoverOwner                                   // Owner; the controller signs
	OperationCancelRecovery                                 // no fields
	OperationCloseChain                                     // Target receives the balance; the controller signs
	OperationCreateHold                                     // Legs, Hold.Deadline; Owner may capture or void
	OperationCaptureHold                                    // Hold.ID, Hold.Amounts; the hold's key signs
	OperationVoidHold                                       // Hold.ID; the hold's key signs
)

var operationKindNames = []string{
	"", "transfer", "set_record", "delete_record", "publish", "subscribe", "unsubscribe",
	"change_owner", "open_chain", "change_committee",
	"set_quota", "approve_subscriber", "remove_subscriber", "set_subscription_policy",
	"freeze", "unfreeze", "recover_owner", "cancel_recovery", "close_chain", "create_hold", "capture_hold", "void_hold",
}

func (k OperationKind) String() string { return formatEnum(operationKindNames, k) }

// Leg is one payment of a transfer.
type Leg struct {
	Recipient ChainID
	Amount    Amount
	HasVia    bool
	Via       ChainID
	Reference []byte
}

// FirstHop returns the chain to which the payer sends the credit.
func (l *Leg) FirstHop() ChainID {
	if l.HasVia {
		return l.Via
	}
	return l.Recipient
}

// AppendTo implements codec.Encoder.
func (l *Leg) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(buffer, l.Recipient)
	buffer = codec.AppendUvarint(buffer, l.Amount)
	buffer = codec.AppendBool(buffer, l.HasVia)
	if l.HasVia {
		buffer = codec.AppendUvarint(buffer, l.Via)
	}
	return codec.AppendBytes(buffer, l.Reference)
}

// Decode reads a value written by AppendTo.
func (l *Leg) Decode(reader *codec.Reader) {
	l.Recipient = ChainID(reader.ReadUvarint())
	l.Amount = Amount(reader.ReadUvarint())
	if l.HasVia = reader.ReadBool(); l.HasVia {
		l.Via = ChainID(reader.ReadUvarint())
	}
	l.Reference = reader.ReadBytes(MaxReferenceBytes)
}

// Operation is a signed request to change one chain.
type Operation struct {
	Chain     ChainID
	ID        OperationID
	Kind      OperationKind
	ChainKind ChainKind
	Policy    SubscriptionPolicy
	Quota     *Quota
	Legs      []Leg
	Key       []byte
	Value     []byte
	Change    *CommitteeChange
	Hold      *HoldTerms
	// Idempotency is optional, for a transfer or a new hold, from Version4 on.
	Idempotency *Idempotency
	Target      ChainID
	Owner       PublicKey
	Signature   Signature
}

// ComputeDigest returns the hash that Signature signs.
func (o *Operation) ComputeDigest(networkID Hash) Hash {
	return merkle.ComputeHash(o.AppendDigestPreimage(make([]byte, 0, 256), networkID))
}

// AppendDigestPreimage appends the bytes whose SHA-256 hash is the result of ComputeDigest.
func (o *Operation) AppendDigestPreimage(buffer []byte, networkID Hash) []byte {
	buffer = append(append(buffer, byte(domainOperation), formatVersion), networkID[:]...)
	return o.appendSignedFields(codec.AppendUvarint(buffer, o.Chain))
}

// AppendLegs appends a list of legs. Unlike codec.AppendList, it lets buffer stay on its caller's stack.
func AppendLegs(buffer []byte, legs []Leg) []byte {
	buffer = codec.AppendCount(buffer, len(legs))
	for index := range legs {
		buffer = legs[index].AppendTo(buffer)
	}
	return buffer
}

// ReadLegs reads a value written by AppendLegs, into memory from arena.
func ReadLegs(reader *codec.Reader, arena *codec.Arena[Leg]) []Leg {
	return arena.ReadList(reader, MaxLegs, func(leg *Leg) { leg.Decode(reader) })
}

// appendSignedFields appends the signed fields that follow the chain.
func (o *Operation) appendSignedFields(buffer []byte) []byte {
	buffer = append(buffer, o.ID[:]...)
	if o.Idempotency != nil {
		buffer = o.Idempotency.appendTo(append(buffer, prefixIdempotency))
	}
	if o.setsVersion4Quota() {
		return o.Quota.AppendVersion4(append(buffer, kindSetVersion4Quota))
	}
	buffer = append(buffer, byte(o.Kind))
	switch o.Kind {
	case OperationTransfer:
		buffer = AppendLegs(buffer, o.Legs)
	case OperationCreateHold, OperationCaptureHold, OperationVoidHold:
		buffer = o.appendHoldFields(buffer)
	case OperationFreeze, OperationUnfreeze, OperationCancelRecovery:
	case OperationSetRecord:
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, o.Key), o.Value)
	case OperationDeleteRecord:
		buffer = codec.AppendBytes(buffer, o.Key)
	case OperationPublish:
		buffer = codec.AppendBytes(buffer, o.Value)
	case OperationSetQuota:
		buffer = o.Quota.AppendTo(buffer)
	case OperationSetSubscriptionPolicy:
		buffer = append(buffer, byte(o.Policy))
	case OperationSubscribe, OperationUnsubscribe, OperationApproveSubscriber, OperationRemoveSubscriber, OperationCloseChain:
		buffer = codec.AppendUvarint(buffer, o.Target)
	case OperationChangeOwner, OperationRecoverOwner:
		buffer = append(buffer, o.Owner[:]...)
	case OperationOpenChain:
		buffer = append(append(buffer, o.Owner[:]...), byte(o.ChainKind))
	case OperationChangeCommittee:
		buffer = append(buffer, codec.Encode(&o.Change.Record)...)
	}
	return buffer
}

// AppendTo implements codec.Encoder.
func (o *Operation) AppendTo(buffer []byte) []byte {
	return o.AppendWithoutChain(codec.AppendUvarint(buffer, o.Chain))
}

// AppendWithoutChain appends the part of the encoding that follows the chain.
func (o *Operation) AppendWithoutChain(buffer []byte) []byte {
	buffer = o.appendSignedFields(buffer)
	if o.Kind == OperationChangeCommittee {
		return o.Change.appendAuthorization(buffer)
	}
	return append(buffer, o.Signature[:]...)
}

// Decode reads a value written by AppendTo.
func (o *Operation) Decode(reader *codec.Reader) { o.decodeWithArena(reader, new(codec.Arena[Leg])) }

func (o *Operation) decodeWithArena(reader *codec.Reader, legs *codec.Arena[Leg]) {
	o.Chain = ChainID(reader.ReadUvarint())
	o.DecodeWithoutChain(reader, legs)
}

// DecodeWithoutChain reads a value written by AppendWithoutChain, with the memory of its legs from legs.
func (o *Operation) DecodeWithoutChain(reader *codec.Reader, legs *codec.Arena[Leg]) {
	reader.ReadFixed(o.ID[:])
	kind := reader.ReadUint8()
	if kind == prefixIdempotency {
		o.Idempotency = readIdempotency(reader)
		kind = reader.ReadUint8()
	}
	if kind == kindSetVersion4Quota {
		o.Kind, o.Quota = OperationSetQuota, new(ReadVersion4Quota(reader))
		if !o.setsVersion4Quota() {
			reader.Failf("quota has the kind %#x, but sets no limit of protocol version %d", kind, Version4)
		}
		reader.ReadFixed(o.Signature[:])
		return
	}
	switch o.Kind = checkEnum[OperationKind](reader, operationKindNames, kind); o.Kind {
	case OperationTransfer:
		o.Legs = ReadLegs(reader, legs)
	case OperationCreateHold, OperationCaptureHold, OperationVoidHold:
		o.decodeHoldFields(reader, legs)
	case OperationFreeze, OperationUnfreeze, OperationCancelRecovery:
	case OperationSetRecord:
		o.Key = reader.ReadBytes(MaxRecordKeyBytes)
		o.Value = reader.ReadBytes(MaxRecordValueBytes)
	case OperationDeleteRecord:
		o.Key = reader.ReadBytes(MaxRecordKeyBytes)
	case OperationPublish:
		o.Value = reader.ReadBytes(MaxEventBytes)
	case OperationSetQuota:
		o.Quota = new(ReadQuota(reader))
	case OperationSetSubscriptionPolicy:
		o.Policy = readEnum[SubscriptionPolicy](reader, subscriptionPolicyNames)
	case OperationSubscribe, OperationUnsubscribe, OperationApproveSubscriber, OperationRemoveSubscriber, OperationCloseChain:
		o.Target = ChainID(reader.ReadUvarint())
	case OperationChangeOwner, OperationRecoverOwner:
		reader.ReadFixed(o.Owner[:])
	case OperationOpenChain:
		reader.ReadFixed(o.Owner[:])
		o.ChainKind = readEnum[ChainKind](reader, chainKindNames)
	case OperationChangeCommittee:
		o.Change = &CommitteeChange{}
		o.Change.Decode(reader)
		return
	}
	reader.ReadFixed(o.Signature[:])
}

// CountEncodedLegs returns the number of legs that an operation in canonical encoding declares. It reads only its start.
func CountEncodedLegs(encoded []byte) int {
	if len(encoded) == 0 {
		return 0
	}
	reader := codec.NewReader(encoded)
	reader.ReadUvarint()
	reader.ReadRaw(len(OperationID{}))
	kind := reader.ReadUint8()
	if kind == prefixIdempotency {
		readIdempotency(reader)
		kind = reader.ReadUint8()
	}
	if OperationKind(kind) != OperationTransfer && OperationKind(kind) != OperationCreateHold {
		return 0
	}
	return reader.ReadCount(MaxLegs)
}

// EncodedSize returns an upper bound on the length of the encoding.
func (o *Operation) EncodedSize() int {
	const fixedBytes, legBytes = 128, 33
	size := fixedBytes + len(o.Key) + len(o.Value)
	for index := range o.Legs {
		size += legBytes + len(o.Legs[index].Reference)
	}
	if o.Change != nil {
		size += len(codec.Encode(o.Change))
	}
	return size + o.measureAccountFields()
}

// Validate applies, to a new operation, every check that needs neither state nor a signature.
func (o *Operation) Validate() error { return o.ValidateForVersion(Version) }

// ValidateForVersion is Validate for execution under the rules of a protocol version.
func (o *Operation) ValidateForVersion(version uint32) error {
	if err := o.CheckVersion(version); err != nil {
		return err
	}
	err := o.ValidateFields()
	if err == nil && o.Kind == OperationChangeCommittee {
		err = cmp.Or(o.Change.Record.Validate(), o.Change.Record.checkVersion(version))
	}
	if err != nil || version < Version2 {
		return err
	}
	return o.ValidateKeys()
}

// CheckVersion reports a kind or a field that a protocol version lacks.
func (o *Operation) CheckVersion(version uint32) error {
	first := o.GetFirstVersion()
	switch {
	case first <= max(version, Version1):
		return nil
	case first == o.Kind.GetFirstVersion():
		return fmt.Errorf("a %s operation needs protocol version %d, but the version is %d", o.Kind, first, version)
	case o.Idempotency != nil:
		return fmt.Errorf("an idempotency key needs protocol version %d, but the version is %d", first, version)
	}
	return fmt.Errorf("a quota of idempotency keys or holds needs protocol version %d, but the version is %d", first, version)
}

// ValidateFields is the part of Validate that takes no longer than decoding o.
// It leaves out ValidateKeys and the record of a committee change.
func (o *Operation) ValidateFields() error {
	if !o.ID.IsValid() {
		return fmt.Errorf("operation ID %s is not a UUIDv7", o.ID)
	}
	if (o.Chain == AdminChain) != (o.Kind == OperationChangeCommittee) {
		return fmt.Errorf("chain %d does not accept a %s operation", o.Chain, o.Kind)
	}
	if err := checkLength("operation", o.EncodedSize(), 0, MaxOperationBytes); err != nil {
		return err
	}
	if o.Idempotency != nil {
		if err := o.Idempotency.validate(o.Kind); err != nil {
			return err
		}
	}
	switch o.Kind {
	case OperationTransfer:
		return validateLegs(o.Legs)
	case OperationCreateHold, OperationCaptureHold, OperationVoidHold:
		return o.validateHoldFields()
	case OperationCloseChain:
		if o.Target == o.Chain || o.Target == AdminChain {
			return fmt.Errorf("chain %d cannot be swept to chain %d", o.Chain, o.Target)
		}
	case OperationFreeze, OperationUnfreeze, OperationCancelRecovery:
	case OperationSetRecord, OperationDeleteRecord:
		return errors.Join(checkLength("record key", len(o.Key), 1, MaxRecordKeyBytes),
			checkLength("record value", len(o.Value), 0, MaxRecordValueBytes))
	case OperationPublish:
		return checkLength("event", len(o.Value), 0, MaxEventBytes)
	case OperationSubscribe, OperationUnsubscribe:
		if o.Target == AdminChain {
			return errors.New("the admin chain has no subscribers")
		}
	case OperationApproveSubscriber, OperationRemoveSubscriber:
	case OperationSetQuota:
		if o.Quota == nil || *o.Quota == (Quota{}) {
			return errors.New("quota sets no limit")
		}
		if o.Quota.HoldBytes > MaxHoldBytes {
			return fmt.Errorf("quota of hold bytes is %d, expected at most %d", o.Quota.HoldBytes, MaxHoldBytes)
		}
	case OperationSetSubscriptionPolicy:
		if o.Policy != SubscriptionsOpen && o.Policy != SubscriptionsApproved {
			return fmt.Errorf("subscription policy is %s, expected open or approved", o.Policy)
		}
	case OperationChangeOwner, OperationOpenChain, OperationRecoverOwner:
		if o.Kind == OperationOpenChain && o.ChainKind != ChainAccount && o.ChainKind != ChainRelay {
			return fmt.Errorf("chain kind is %s, expected account or relay", o.ChainKind)
		}
		if o.Owner.IsZero() {
			return errors.New("owner key is missing")
		}
	case OperationChangeCommittee:
		if o.Change == nil {
			return errors.New("committee change is missing")
		}
	default:
		return fmt.Errorf("operation kind is %s", o.Kind)
	}
	return nil
}

func validateLegs(legs []Leg) error {
	if len(legs) == 0 || len(legs) > MaxLegs {
		return fmt.Errorf("transfer has %d legs, expected 1 to %d", len(legs), MaxLegs)
	}
	var total, carry uint64
	for index := range legs {
		leg := &legs[index]
		total, carry = bits.Add64(total, uint64(leg.Amount), 0)
		switch {
		case leg.Amount == 0:
			return fmt.Errorf("leg %d has amount 0, expected at least 1", index)
		case carry != 0:
			return fmt.Errorf("the total of legs 0 to %d exceeds 64 bits", index)
		case leg.Via != 0 && !leg.HasVia:
			return fmt.Errorf("leg %d has Via %d, but HasVia is false", index, leg.Via)
		case leg.Recipient == AdminChain || leg.FirstHop() == AdminChain:
			return fmt.Errorf("leg %d pays the admin chain", index)
		case len(leg.Reference) > MaxReferenceBytes:
			return fmt.Errorf("leg %d: %w", index, checkLength("reference", len(leg.Reference), 0, MaxReferenceBytes))
		}
	}
	return nil
}

func checkLength(name string, length, minimum, maximum int) error {
	if length < minimum || length > maximum {
		return fmt.Errorf("%s has %d bytes, expected %d to %d", name, length, minimum, maximum)
	}
	return nil
}
