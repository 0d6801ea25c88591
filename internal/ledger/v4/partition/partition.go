package partition

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var (
	// ErrInvalidBatch reports a batch that breaks a rule, or disagrees with its execution.
	ErrInvalidBatch = errors.New("invalid batch")
	// ErrInvalidSnapshot reports saved or downloaded state that disagrees with its certificate.
	ErrInvalidSnapshot = errors.New("invalid snapshot")
	// ErrUnknownChain reports a chain that is not open.
	ErrUnknownChain = errors.New("unknown chain")
	// ErrChainUnavailable reports a chain that this node has stopped or refused. It is joined with the cause.
	ErrChainUnavailable = errors.New("chain is unavailable")
)

// Pages opens the stored pages of a partition's maps.
type Pages interface {
	OpenRecordPages(chain protocol.ChainID) merkle.PageSource
	OpenInboxPages() merkle.PageSource
	OpenRefundPages() merkle.PageSource
	OpenKeyPages() merkle.PageSource
}

// Config names a partition and its store.
type Config struct {
	Network   *protocol.Network
	Partition protocol.PartitionID
	Pages     Pages
}

// Partition is the state of one partition after a certified batch.
type Partition struct {
	config Config
	header protocol.Header
	state  v4.PartitionState
	// congestion is what header.CongestionHash covers.
	congestion v4.Congestion

	chains   chainSet
	manifest *manifest.Tree
	streams  *stream.Set
	inbox    *inbox.Inbox
	outcomes *outcomes.Log
	keys     *idempotency.Table
	schedule checkpointSchedule
}

// Header returns the header of the latest batch, which the caller must not modify.
func (p *Partition) Header() *protocol.Header { return &p.header }

// State returns what Header.StateHash covers.
func (p *Partition) State() v4.PartitionState { return p.state }

// Congestion returns what Header.CongestionHash covers.
func (p *Partition) Congestion() v4.Congestion { return p.congestion }

// Manifest returns the manifest, for proofs and saves. The caller must not commit to it.
func (p *Partition) Manifest() *manifest.Tree { return p.manifest }

// Streams returns the streams, for delivery and saves. The caller must not commit to them.
func (p *Partition) Streams() *stream.Set { return p.streams }

// Inbox returns the inbox, for status and saves. The caller must not commit to it.
func (p *Partition) Inbox() *inbox.Inbox { return p.inbox }

// Outcomes returns the outcome log, for saves. The caller must not commit to it.
func (p *Partition) Outcomes() *outcomes.Log { return p.outcomes }

// Keys returns the idempotency keys, for admission and saves. The caller must not commit to them.
func (p *Partition) Keys() *idempotency.Table { return p.keys }

// DisableChain makes chain unavailable because of cause, unless it is already. The node then answers nothing
// about it, excludes it from votes, and builds no block for it, until a Repair.
func (p *Partition) DisableChain(chain protocol.ChainID, cause error) {
	p.chains.disableChain(chain, cause)
}

// ListUnavailable returns the unavailable chains in ascending order.
func (p *Partition) ListUnavailable() []protocol.ChainID { return p.chains.listUnavailable() }

// ReleaseRecords drops from memory the record pages that chain shares with saved, whose pages are all stored.
func (p *Partition) ReleaseRecords(chain protocol.ChainID, saved merkle.Map) {
	switch details := p.chains.GetDetails(chain); {
	case details == nil:
	case hasOnlyRecords(details.Extension) && details.Records == saved.Root():
		p.chains.setRecordsRoot(chain, details.Records)
	default:
		released := *details
		released.RecordMap = details.RecordMap.ReleaseWithRoot(saved)
		p.chains.setDetails(chain, &released)
	}
}
