package netstatus

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindArchiveKey returns the key of the only archive called name.
func (s *Survey) FindArchiveKey(name string) (protocol.PublicKey, error) {
	index := slices.IndexFunc(s.Nodes, func(report NodeReport) bool { return report.Node.Archive && report.Node.Name == name })
	if index < 0 {
		return protocol.PublicKey{}, fmt.Errorf("no archive is called %q", name)
	}
	key := s.Nodes[index].Node.Key
	return key, s.CheckNameIsUnique(name, key)
}

// CheckNameIsUnique returns an error if a member or a node with a key other than key is called name.
func (s *Survey) CheckNameIsUnique(name string, key protocol.PublicKey) error {
	candidates := slices.Clone(s.Committee.Members)
	for _, report := range s.Nodes {
		candidates = append(candidates, protocol.Member{Name: report.Node.Name, Key: report.Node.Key})
	}
	for _, other := range candidates {
		if other.Name == name && other.Key != key {
			return fmt.Errorf("the name %q is ambiguous: it belongs to %s and to %s", name, s.describeKey(key), s.describeKey(other.Key))
		}
	}
	return nil
}

func (s *Survey) describeKey(key protocol.PublicKey) string {
	if _, isMember := s.Committee.FindMember(key); isMember {
		return fmt.Sprintf("key %s (a member)", key)
	}
	return fmt.Sprintf("key %s (not a member)", key)
}
