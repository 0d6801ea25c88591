package web

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// chainDocument is the document behind the view of one chain.
type chainDocument struct {
	NetworkName string              `json:"network_name"`
	Currency    string              `json:"currency"`
	Scale       uint8               `json:"scale"`
	Partition   uint32              `json:"partition"`
	Chain       apiconv.MessageJSON `json:"chain"`
	// HoldCount is the number of open holds, of which Chain lists at most maxListedMessages.
	HoldCount int         `json:"hold_count"`
	Outbox    []outboxRow `json:"outbox"`
	// HasMoreOutbox reports that entries follow the last row of Outbox.
	HasMoreOutbox bool `json:"has_more_outbox"`
	// Failures describes the nodes that do not run the chain. It needs the permission for the status.
	Failures []string `json:"failures,omitempty"`
	// Source names the validator or archive that answered, from the batch at BatchHeight.
	Source      string `json:"source"`
	BatchHeight uint64 `json:"batch_height"`
	// Stale reports a state, AgeMs old, from a node that is not current.
	Stale bool  `json:"stale"`
	AgeMs int64 `json:"age_ms"`
	// Blocks is sorted by height, highest first.
	Blocks []blockRow `json:"blocks"`
	// BlocksError says why Blocks ends early, such as a pruned log.
	BlocksError string `json:"blocks_error,omitempty"`
}

type outboxRow struct {
	Entry apiconv.MessageJSON `json:"entry"`
	// IsDelivered is nil if the recipient could not be read.
	IsDelivered *bool `json:"delivered"`
}

// blockRow holds a block whose lists are cut to maxListedMessages, and their full lengths.
type blockRow struct {
	Block          apiconv.MessageJSON `json:"block"`
	BatchHeight    uint64              `json:"batch_height"`
	TimestampMs    int64               `json:"timestamp_ms"`
	OperationCount int                 `json:"operation_count"`
	ConsumedCount  int                 `json:"consumed_count"`
	OutgoingCount  int                 `json:"outgoing_count"`
}

// parseCursor returns the integers in two query parameters, and whether either is present.
func parseCursor(query url.Values, firstName, secondName string) (first, second uint64, isPresent bool, err error) {
	if !query.Has(firstName) && !query.Has(secondName) {
		return 0, 0, false, nil
	}
	first, firstErr := parseInteger(firstName, query.Get(firstName))
	second, secondErr := parseInteger(secondName, query.Get(secondName))
	return first, second, true, errors.Join(firstErr, secondErr)
}

// readChain lists blocks from the latest one, or from the one that the query parameters height and batch name. It lists
// the outbox from its start, or after the parameters recipient and sequence. With allow_stale, it accepts an old state.
func (s *Server) readChain(ctx context.Context, network *client.Client, request *http.Request) (any, error) {
	query := request.URL.Query()
	id, idErr := parseInteger("chain", request.PathValue("chain"))
	height, batchHeight, hasBlockCursor, blockErr := parseCursor(query, "height", "batch")
	recipient, sequence, _, outboxErr := parseCursor(query, "recipient", "sequence")
	if err := errors.Join(idErr, blockErr, outboxErr); err != nil {
		return nil, err
	}
	options := client.ReadOptions{AllowStale: query.Has("allow_stale")}
	state, err := network.GetChain(ctx, client.ChainID(id), options)
	if err != nil {
		return nil, err
	}
	if !hasBlockCursor {
		height, batchHeight = state.Chain.Height, state.Chain.BatchHeight
	}
	outbox, err := network.ListOutbox(ctx, client.ChainID(id), &cairnv1.Message{Recipient: recipient, Sequence: sequence}, options)
	if err != nil {
		return nil, err
	}
	document := &chainDocument{
		NetworkName: network.Genesis().Name, Currency: network.Genesis().Currency, Scale: network.Genesis().Scale, Partition: state.Position.Partition,
		Chain: apiconv.MessageJSON{Message: state.Chain}, Blocks: []blockRow{}, Source: state.Position.Validator, BatchHeight: state.Position.BatchHeight,
		Outbox: describeOutbox(ctx, network, client.ChainID(id), truncateList(outbox.Entries)), HasMoreOutbox: outbox.HasMore || len(outbox.Entries) > maxListedMessages,
		Stale: state.Position.Stale || outbox.Position.Stale, AgeMs: max(state.Position.AgeMs, outbox.Position.AgeMs),
	}
	document.HoldCount, state.Chain.Holds = len(state.Chain.Holds), truncateList(state.Chain.Holds)
	if authorizeStatus(request) == nil {
		// The chain's own data is worth showing without a survey.
		if observed, err := s.observeNetwork(ctx, network); err == nil {
			document.Failures = observed.survey.ListChainFailures(network.Network(), client.ChainID(id))
		}
	}
	// A chain's first block is in no batch if genesis created it.
	for ; batchHeight > 0 && len(document.Blocks) < blocksPerPage; height-- {
		proof, err := network.GetBlock(ctx, client.ChainID(id), client.BlockHeight(height), client.BatchHeight(batchHeight))
		if err != nil {
			document.BlocksError = err.Error()
			break
		}
		document.Blocks = append(document.Blocks, describeBlock(proof))
		batchHeight = uint64(proof.Block.PreviousBatch)
	}
	return document, nil
}

func describeOutbox(ctx context.Context, network *client.Client, sender client.ChainID, entries []*cairnv1.OutboxEntry) []outboxRow {
	recipients := make([]client.ChainID, len(entries))
	for index, entry := range entries {
		recipients[index] = client.ChainID(entry.Message.Recipient)
	}
	received := netstatus.ReadReceivedSequences(ctx, network, sender, slices.Compact(recipients))
	rows := make([]outboxRow, len(entries))
	for index, entry := range entries {
		rows[index].Entry = apiconv.MessageJSON{Message: entry}
		if sequence, isKnown := received[client.ChainID(entry.Message.Recipient)]; isKnown {
			rows[index].IsDelivered = new(entry.Message.Sequence <= sequence)
		}
	}
	return rows
}

func describeBlock(proof *client.BlockProof) blockRow {
	block, header := apiconv.DescribeBlock(proof.Block, proof.Block.ComputeHash()), &proof.Certificate.Header
	row := blockRow{
		Block: apiconv.MessageJSON{Message: block}, BatchHeight: uint64(header.Height), TimestampMs: int64(header.Timestamp),
		OperationCount: len(block.Operations), ConsumedCount: len(block.Consumed), OutgoingCount: len(block.Outgoing),
	}
	block.Operations, block.Consumed, block.Outgoing = truncateList(block.Operations), truncateList(block.Consumed), truncateList(block.Outgoing)
	for _, executed := range block.Operations {
		// The page shows the outgoing messages instead of these large fields.
		executed.Operation.Legs, executed.Operation.Value = nil, nil
	}
	return row
}

func truncateList[T any](list []T) []T { return list[:min(len(list), maxListedMessages)] }
