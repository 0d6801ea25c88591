// Package access decides who may use a listener, and for what: scopes, the credentials
// file, and the Guard that authenticates requests and holds the listener's certificates.
// It may import apitls, config and protocol.
package access

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The names of the permissions in a scope's text form.
const (
	PermissionSubmit  = "submit"
	PermissionReadAll = "read-all"
	PermissionOperate = "operate"
	// readChainPrefix precedes a chain ID.
	readChainPrefix = "read:"
	// adminPrefix precedes the public key of a validator or an archive.
	adminPrefix = "admin:"
)

// Scope is a set of permissions. None implies another, except that ReadAll covers Chains.
type Scope struct {
	Submit, ReadAll, Operate bool
	// Chains lists the readable chains in ascending order.
	Chains []protocol.ChainID
	// Admin, if not zero, is the key of the nodes whose admin listeners the token controls. Every node that a
	// client calls sees its token, so such a scope has no other permission, and is useless on other nodes.
	Admin protocol.PublicKey
}

// FullScope returns the scope that permits every call of the API.
func FullScope() Scope { return Scope{Submit: true, ReadAll: true, Operate: true} }

// formatChainPermission returns the name of the permission to read chain.
func formatChainPermission(chain protocol.ChainID) string {
	return readChainPrefix + strconv.FormatUint(uint64(chain), 10)
}

// CanRead reports whether the scope covers the state and the blocks of chain.
func (s Scope) CanRead(chain protocol.ChainID) bool {
	_, isListed := slices.BinarySearch(s.Chains, chain)
	return s.ReadAll || isListed
}

// String returns the permissions, separated by commas.
func (s Scope) String() string {
	if !s.Admin.IsZero() {
		return adminPrefix + s.Admin.String()
	}
	var names []string
	for name, isSet := range map[string]bool{PermissionSubmit: s.Submit, PermissionReadAll: s.ReadAll, PermissionOperate: s.Operate} {
		if isSet {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, chain := range s.Chains {
		names = append(names, formatChainPermission(chain))
	}
	return strings.Join(names, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (s Scope) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Scope) UnmarshalText(text []byte) error {
	var parsed Scope
	if before, key, isAdmin := strings.Cut(strings.ToLower(strings.TrimSpace(string(text))), adminPrefix); isAdmin {
		if before != "" || strings.Contains(key, ",") {
			return errors.New("scope combines admin:KEY with another permission; issue a separate token for it")
		}
		if err := parsed.Admin.UnmarshalText([]byte(key)); err != nil {
			return fmt.Errorf("scope admin:KEY: %w", err)
		}
		*s = parsed
		return nil
	}
	for name := range strings.SplitSeq(strings.ToLower(string(text)), ",") {
		switch name = strings.TrimSpace(name); name {
		case PermissionSubmit:
			parsed.Submit = true
		case PermissionReadAll:
			parsed.ReadAll = true
		case PermissionOperate:
			parsed.Operate = true
		default:
			digits, hasPrefix := strings.CutPrefix(name, readChainPrefix)
			chain, err := strconv.ParseUint(digits, 10, 64)
			if !hasPrefix || err != nil {
				return fmt.Errorf("scope includes %q, expected submit, read:CHAIN, read-all, operate or admin:KEY", name)
			}
			parsed.Chains = append(parsed.Chains, protocol.ChainID(chain))
		}
	}
	slices.Sort(parsed.Chains)
	parsed.Chains = slices.Compact(parsed.Chains)
	*s = parsed
	return nil
}
