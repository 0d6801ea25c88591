package web

import (
	"context"
	"errors"
	"net/http"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
)

// chainDocument is the document behind the view of one chain.
type chainDocument struct {
	Currency  string                `json:"currency"`
	Scale     uint8                 `json:"scale"`
	Partition uint32                `json:"partition"`
	Chain     apiconv.MessageJSON   `json:"chain"`
	Outbox    []apiconv.MessageJSON `json:"outbox"`
	// Stale reports a state, AgeMs old, from a node that is not current.
	Stale bool  `json:"stale"`
	AgeMs int64 `json:"age_ms"`
	// Blocks is sorted by height, highest first.
	Blocks []blockRow `json:"blocks"`
	// BlocksError says why Blocks ends early, such as a pruned log.
	BlocksError string `json:"blocks_error,omitempty"`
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

// readChain lists blocks from the latest one, or from the one that the query
// parameters height and batch name. With the parameter allow_stale, it accepts an old state.
func readChain(ctx context.Context, network *client.Client, request *http.Request) (any, error) {
	id, err := parseInteger("chain", request.PathValue("chain"))
	if err != nil {
		return nil, err
	}
	query := request.URL.Query()
	options := client.ReadOptions{AllowStale: query.Has("allow_stale")}
	query.Del("allow_stale")
	height, heightErr := parseInteger("height", query.Get("height"))
	batchHeight, batchErr := parseInteger("batch", query.Get("batch"))
	if err := errors.Join(heightErr, batchErr); err != nil && len(query) > 0 {
		return nil, err
	}
	state, err := network.GetChain(ctx, client.ChainID(id), options)
	if err != nil {
		return nil, err
	}
	if len(query) == 0 {
		height, batchHeight = state.Chain.Height, state.Chain.BatchHeight
	}
	outbox, err := network.ListOutbox(ctx, client.ChainID(id), nil, options)
	if err != nil {
		return nil, err
	}
	document := &chainDocument{
		Currency: network.Genesis().Currency, Scale: network.Genesis().Scale, Partition: state.Position.Partition,
		Chain: apiconv.MessageJSON{Message: state.Chain}, Outbox: []apiconv.MessageJSON{}, Blocks: []blockRow{},
		Stale: state.Position.Stale || outbox.Position.Stale, AgeMs: max(state.Position.AgeMs, outbox.Position.AgeMs),
	}
	for _, entry := range truncateList(outbox.Entries) {
		document.Outbox = append(document.Outbox, apiconv.MessageJSON{Message: entry})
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
