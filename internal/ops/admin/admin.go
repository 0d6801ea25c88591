// Package admin implements both ends of a node's administrative HTTP interface:
// health checks, metrics, the web page, profiles, fault injection and governance
// statements. It may import access, apitls, fault, health and protocol.
package admin

import (
	"context"
	"errors"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxRequestBytes bounds the body of a request.
const maxRequestBytes = 1 << 20

const (
	statusPath   = "/status"
	faultsPath   = "/faults"
	lostDiskPath = "/lost-disk"
	resumePath   = "/resume"
	reloadPath   = "/reload"
)

// ErrFaultInjectionDisabled reports that the node's configuration does not allow injected faults.
var ErrFaultInjectionDisabled = errors.New("fault injection is disabled: testing.fault_injection is false")

// Backend is the node behind the handler. Its methods must be safe for concurrent use.
type Backend interface {
	// CheckLiveness returns an error if the node has stopped processing events.
	CheckLiveness(ctx context.Context) error
	GetStatus() Status
	GetFaults() (fault.Settings, error)
	SetFaults(settings fault.Settings) error
	AddLostDiskStatement(statement *protocol.LostDiskStatement) error
	AddResumeStatement(statement *protocol.ResumeStatement) error
	// ReloadNodes rereads the node addresses.
	ReloadNodes() error
}

// Readiness is the response of /readyz.
type Readiness struct {
	Ready bool `json:"ready"`
	// Reasons says why the node is not ready.
	Reasons []string `json:"reasons,omitempty"`
	// Problems also has those that leave the node ready.
	Problems health.Problems `json:"problems,omitempty"`
}

// Status is the response of /status: what a supervisor needs to know. The client
// API has the detailed status.
type Status struct {
	Readiness
	Key        protocol.PublicKey `json:"key"`
	Partitions []PartitionStatus  `json:"partitions"`
}

// PartitionStatus describes one hosted partition.
type PartitionStatus struct {
	Partition      protocol.PartitionID `json:"partition"`
	Height         protocol.BatchHeight `json:"height"`
	OutboxMessages uint64               `json:"outbox_messages"`
	ParkedMessages uint64               `json:"parked_messages"`
}
