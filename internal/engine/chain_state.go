package engine

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The errors of a read of a chain.
var (
	// ErrUnknownChain reports a chain that has no block in this partition.
	ErrUnknownChain = errors.New("unknown chain")
	// ErrChainStopped reports a chain that is stopped until restart by a failed write (P3).
	ErrChainStopped = errors.New("chain is stopped until restart")
	// ErrChainRefused reports a chain whose data failed verification (P2).
	ErrChainRefused = errors.New("chain is refused")
	// ErrChainRestoring reports a chain that is being rebuilt from the log.
	ErrChainRestoring = errors.New("chain is restoring")
	// ErrVersionExpired reports a read of a chain version whose data the store has
	// garbage-collected. The chain is intact, and a read of its current version succeeds.
	ErrVersionExpired = errors.New("chain version has expired")
)

// ChainState is the state of a chain on this node.
type ChainState uint8

// The states of a chain. Only a running chain is read, executed or voted for.
const (
	StateRunning ChainState = iota
	StateRestoring
	StateRefused
	StateStopped
)

// String returns the name of the state.
func (s ChainState) String() string {
	return [...]string{"running", "restoring", "refused", "stopped"}[s]
}

// UnavailableChain is a chain that the node neither serves nor signs for.
type UnavailableChain struct {
	Chain protocol.ChainID
	State ChainState
	Cause error
}

// BuildError returns the error with which the chain refuses requests.
func (c UnavailableChain) BuildError() error {
	sentinel := [...]error{StateRestoring: ErrChainRestoring, StateRefused: ErrChainRefused, StateStopped: ErrChainStopped}[c.State]
	return fmt.Errorf("%w: chain %d: %w", sentinel, c.Chain, c.Cause)
}
