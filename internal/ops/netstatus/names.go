package netstatus

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindArchiveKey returns the key of the only archive called name.
func (s *Survey) FindArchiveKey(name string) (protocol.PublicKey, error) {
	key, err := s.ResolveKey(name)
	if err == nil && !s.IsArchive(key) {
		err = fmt.Errorf("no archive is called %q", name)
	}
	return key, err
}

// FindValidatorKey returns the key of the validator that text identifies. A fence can wait for a validator outside the
// latest committee, such as an outgoing member, which the nodes file may no longer list. So any key but an archive's is accepted.
func (s *Survey) FindValidatorKey(text string) (key protocol.PublicKey, err error) {
	if key.UnmarshalText([]byte(text)) != nil {
		key, err = s.ResolveKey(text)
	}
	if err == nil && s.IsArchive(key) {
		err = fmt.Errorf("%q is an archive, not a validator", text)
	}
	return key, err
}

// ResolveKey returns the key of the validator or archive that text identifies by key,
// by name or by index among the validators. It fails if text could mean two keys, as
// the name or index of a replaced member does while its successor has the same name.
func (s *Survey) ResolveKey(text string) (protocol.PublicKey, error) {
	known, names := slices.Concat(s.Committee.Members, s.OutgoingMembers), []string{text}
	var validatorKeys []protocol.PublicKey
	for _, report := range s.Nodes {
		known = append(known, protocol.Member{Name: report.Node.Name, Key: report.Node.Key})
		if report.Node.Archive || slices.Contains(validatorKeys, report.Node.Key) {
			continue
		}
		if text == strconv.Itoa(len(validatorKeys)) {
			names = append(names, report.Node.Name)
		}
		validatorKeys = append(validatorKeys, report.Node.Key)
	}
	var matches []protocol.PublicKey
	for _, entry := range known {
		if (entry.Key.String() == text || slices.Contains(names, entry.Name)) && !slices.Contains(matches, entry.Key) {
			matches = append(matches, entry.Key)
		}
	}
	switch len(matches) {
	case 0:
		return protocol.PublicKey{}, fmt.Errorf("%q is not the name or key of a validator or archive, nor an index from 0 to %d", text, len(validatorKeys)-1)
	case 1:
		return matches[0], nil
	}
	return protocol.PublicKey{}, fmt.Errorf("%q is ambiguous: give %s or %s instead", text, s.describeKey(matches[0]), s.describeKey(matches[1]))
}

// IsArchive reports whether key is that of an archive.
func (s *Survey) IsArchive(key protocol.PublicKey) bool {
	return slices.ContainsFunc(s.Nodes, func(report NodeReport) bool { return report.Node.Archive && report.Node.Key == key })
}

func (s *Survey) isMember(key protocol.PublicKey) bool {
	_, found := s.Committee.FindMember(key)
	return found
}

func (s *Survey) describeKey(key protocol.PublicKey) string {
	if s.isMember(key) {
		return fmt.Sprintf("key %s (a member)", key)
	}
	return fmt.Sprintf("key %s (not a member)", key)
}
