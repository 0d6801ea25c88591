package governance

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// DefaultDrainTimeout is half of the default lifetime of an operation, so that those which wait for a drain do not expire.
const DefaultDrainTimeout = 30 * time.Second

// Change lists the differences between an epoch record and the next. A zero field changes nothing.
type Change struct {
	AddMembers []protocol.Member
	// RemoveMembers holds names.
	RemoveMembers []string
	// ReplaceMembers maps the name of a member to the member that takes its index.
	ReplaceMembers map[string]protocol.Member
	// GovernanceKeys replaces the whole list.
	GovernanceKeys      []protocol.PublicKey
	GovernanceThreshold int
	RegistrarKey        protocol.PublicKey
	ProtocolVersion     uint32
	LeaderTerm          time.Duration
	// ControllerKey, unless it is nil, replaces the controller. A zero key removes it.
	ControllerKey *protocol.PublicKey
	RecoveryDelay time.Duration
	// DrainTimeout replaces DefaultDrainTimeout in a change to protocol version 4.
	DrainTimeout time.Duration
	// NotAfter is the proposal's deadline, or 0 for none.
	NotAfter protocol.Timestamp
}

// ApplyTo returns the record of the epoch that follows current. For a change to protocol version 4, that is the draining epoch.
func (c *Change) ApplyTo(current *protocol.EpochRecord) (*protocol.EpochRecord, error) {
	next := &protocol.EpochRecord{
		Epoch:               current.Epoch + 1,
		GovernanceKeys:      current.GovernanceKeys,
		GovernanceThreshold: cmp.Or(c.GovernanceThreshold, current.GovernanceThreshold),
		RegistrarKey:        cmp.Or(c.RegistrarKey, current.RegistrarKey),
		ProtocolVersion:     cmp.Or(c.ProtocolVersion, current.ProtocolVersion),
		LeaderTerm:          cmp.Or(c.LeaderTerm, current.LeaderTerm),
		NotAfter:            c.NotAfter,
	}
	next.ControllerKey = *cmp.Or(c.ControllerKey, &current.ControllerKey)
	next.RecoveryDelay = cmp.Or(c.RecoveryDelay, current.RecoveryDelay)
	if err := c.scheduleDrain(current, next); err != nil {
		return nil, err
	}
	if len(c.GovernanceKeys) > 0 {
		next.GovernanceKeys = c.GovernanceKeys
	}
	for _, name := range slices.AppendSeq(slices.Clone(c.RemoveMembers), maps.Keys(c.ReplaceMembers)) {
		if _, err := FindMember(current, name); err != nil {
			return nil, err
		}
	}
	for _, member := range current.Members {
		replacement, isReplaced := c.ReplaceMembers[member.Name]
		switch isRemoved := slices.Contains(c.RemoveMembers, member.Name); {
		case isRemoved && isReplaced:
			return nil, fmt.Errorf("member %q is both removed and replaced", member.Name)
		case isReplaced:
			next.Members = append(next.Members, replacement)
		case !isRemoved:
			next.Members = append(next.Members, member)
		}
	}
	next.Members = append(next.Members, c.AddMembers...)
	if err := cmp.Or(current.CheckSuccessor(next), next.ValidateKeys()); err != nil {
		return nil, err
	}
	if len(ListDifferences(current, next)) == 0 {
		return nil, errors.New("the proposal changes nothing")
	}
	return next, nil
}

func (c *Change) scheduleDrain(current, next *protocol.EpochRecord) error {
	switch isUpgrade := current.IsConvertedBy(next); {
	case !isUpgrade && c.DrainTimeout != 0:
		return fmt.Errorf("a drain timeout applies only to the change from protocol version %d to %d", protocol.Version3, protocol.Version4)
	case !isUpgrade:
	case current.ProtocolVersion != protocol.Version3:
		return fmt.Errorf("the network runs protocol version %d: activate version %d first", current.ProtocolVersion, protocol.Version3)
	case !next.ControllerKey.IsZero() || next.RecoveryDelay != 0:
		return fmt.Errorf("a controller key or a recovery delay needs protocol version %d: propose it after the upgrade", protocol.Version4)
	case c.DrainTimeout < 0 || c.DrainTimeout > protocol.MaxDrainTimeout || c.DrainTimeout%time.Second != 0:
		return fmt.Errorf("drain timeout is %s, expected whole seconds up to %s", c.DrainTimeout, protocol.MaxDrainTimeout)
	default:
		next.ProtocolVersion, next.DrainSeconds = protocol.Version3, uint32(cmp.Or(c.DrainTimeout, DefaultDrainTimeout)/time.Second)
	}
	return nil
}

// FindMember returns the member of record that has the given name.
func FindMember(record *protocol.EpochRecord, name string) (protocol.Member, error) {
	index := slices.IndexFunc(record.Members, func(member protocol.Member) bool { return member.Name == name })
	if index < 0 {
		return protocol.Member{}, fmt.Errorf("epoch %d has no member named %q", record.Epoch, name)
	}
	return record.Members[index], nil
}

// ListDifferences describes, one line each, what changes from current to next.
func ListDifferences(current, next *protocol.EpochRecord) (lines []string) {
	addLine := func(isChanged bool, format string, arguments ...any) {
		if isChanged {
			lines = append(lines, fmt.Sprintf(format, arguments...))
		}
	}
	addMissing := func(verb string, present, other *protocol.EpochRecord) {
		for _, member := range present.Members {
			addLine(!slices.Contains(other.Members, member), "%s member %q with key %s", verb, member.Name, member.Key)
		}
		for _, key := range present.GovernanceKeys {
			addLine(!slices.Contains(other.GovernanceKeys, key), "%s governance key %s", verb, key)
		}
	}
	addMissing("remove", current, next)
	addMissing("add", next, current)
	addLine(current.Quorum() != next.Quorum(), "change the quorum from %d to %d", current.Quorum(), next.Quorum())
	addLine(current.FaultLimit() != next.FaultLimit(), "change the tolerated faults from %d to %d", current.FaultLimit(), next.FaultLimit())
	addLine(current.GovernanceThreshold != next.GovernanceThreshold,
		"change the governance threshold from %d to %d", current.GovernanceThreshold, next.GovernanceThreshold)
	addLine(current.RegistrarKey != next.RegistrarKey, "change the registrar key to %s", next.RegistrarKey)
	isControllerChanged := current.ControllerKey != next.ControllerKey
	addLine(isControllerChanged && next.ControllerKey.IsZero(), "remove the controller key")
	addLine(isControllerChanged && !next.ControllerKey.IsZero(), "let the controller key %s freeze, recover and close any chain", next.ControllerKey)
	addLine(current.GetRecoveryDelay() != next.GetRecoveryDelay(),
		"change the recovery delay from %s to %s", current.GetRecoveryDelay(), next.GetRecoveryDelay())
	addLine(current.ProtocolVersion != next.ProtocolVersion, "activate protocol version %d", next.ProtocolVersion)
	addLine(next.IsDraining(), "pause operations until every message is delivered, and then activate protocol version %d; "+
		"cancel that after %s", protocol.Version4, next.GetDrainTimeout())
	addLine(current.IsDraining() && !next.IsDraining() && !current.IsConvertedBy(next), "cancel the drain")
	addLine(current.GetLeaderTerm() != next.GetLeaderTerm(), "change the leader term from %s to %s", current.GetLeaderTerm(), next.GetLeaderTerm())
	return lines
}
