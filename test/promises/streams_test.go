package promises

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/protobuf/proto"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// checkBatchStream checks that a stream has no gap, and that it ends no lower than its validator's earlier answers.
func (c *nodeCall) checkBatchStream(ctx context.Context) error {
	cursor, previousHash := c.earlier.position, ""
	stream, err := c.service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{Partition: uint32(c.partition), AfterBatchHeight: cursor, Routing: c.options.Routing})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		batch := stream.Msg().Batch
		assert.True(c.t, batch.Height == cursor+1 && (previousHash == "" || batch.ParentHash == previousHash),
			"a stream is incomplete: in %s, batch %d does not extend batch %d", c, batch.Height, cursor)
		cursor, previousHash = batch.Height, batch.Hash
		c.raiseFloor(c.node.Name, cursor)
	}
	// An empty stream shows no height, but must not omit a batch that its validator has shown.
	if stream.Err() == nil && (previousHash != "" || cursor < c.floors[c.node.Name].height) {
		c.checkHeight(c.node.Name, cursor)
	}
	return stream.Err()
}

// checkWatch is checkBatchStream for the blocks of the largest merchant. A cursor must not pass an unsent block.
func (c *nodeCall) checkWatch(ctx context.Context) error {
	cursor, blockHeight := c.earlier.position, c.earlier.blockHeight
	stream, err := c.service.WatchChain(ctx, &cairnv1.WatchChainRequest{Chain: uint64(largestMerchant.id), AfterBatchHeight: cursor, Routing: c.options.Routing})
	if err != nil {
		return err
	}
	defer stream.Close()
	for stream.Receive() {
		for _, block := range stream.Msg().Blocks {
			assert.Equal(c.t, blockHeight+1, block.Height, "a stream is incomplete: next block in %s", c)
			blockHeight = block.Height
		}
		if cursor = stream.Msg().BatchHeight; len(stream.Msg().Blocks) > 0 {
			c.raiseFloor(c.node.Name, cursor)
		}
		if cursor >= c.latest.blockBatch {
			assert.GreaterOrEqual(c.t, blockHeight, c.latest.blockHeight, "a stream is incomplete: last block up to batch %d in %s", cursor, c)
		}
	}
	// The last response has no block, and the node may omit it. So only the blocks show where the stream ended.
	if floor := c.floors[c.node.Name]; stream.Err() == nil && floor.height >= c.latest.blockBatch {
		assert.GreaterOrEqual(c.t, blockHeight, c.latest.blockHeight, "a read of partition %d went backward: last block in %s, after %s", c.partition, c, floor.call)
	}
	return stream.Err()
}

// statementContent is a complete statement of the largest merchant for one second.
type statementContent struct {
	call                           string
	openingBalance, closingBalance uint64
	rows                           []*cairnv1.StatementRow
}

// checkStatementStream reads a recent second. Its rows must explain every change of the balance,
// equal those of every other node, and connect to the statements of the adjacent seconds.
func (c *nodeCall) checkStatementStream(ctx context.Context) error {
	second := time.Now().Unix() - 2
	stream, err := c.service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{
		Chain: uint64(largestMerchant.id), FromMs: second * 1000, ToMs: (second + 1) * 1000, Routing: c.options.Routing,
	})
	if err != nil {
		return err
	}
	defer stream.Close()
	var statement *statementContent
	for stream.Receive() {
		if period := stream.Msg().Period; period != nil && statement == nil {
			statement = &statementContent{call: c.String(), openingBalance: period.OpeningBalance, closingBalance: period.OpeningBalance}
		}
		for _, row := range stream.Msg().Rows {
			if !assert.NotNil(c.t, statement, "a stream is incomplete: rows precede the period in %s", c) {
				return nil
			}
			expected := statement.closingBalance - row.Amount
			if row.Kind == cairnv1.EntryKind_ENTRY_KIND_RECEIVED || row.Kind == cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED {
				expected = statement.closingBalance + row.Amount
			}
			assert.Equal(c.t, expected, row.Balance, "a stream is incomplete: balance of row %d in %s", len(statement.rows), c)
			statement.closingBalance, statement.rows = row.Balance, append(statement.rows, row)
		}
	}
	if stream.Err() == nil && assert.NotNil(c.t, statement, "a stream is incomplete: no period in %s", c) {
		c.compareStatements(second, statement)
	}
	return stream.Err()
}

func (w *workload) compareStatements(second int64, statement *statementContent) {
	w.answers.mutex.Lock()
	defer w.answers.mutex.Unlock()
	statements := w.answers.statements
	if first := statements[second]; first != nil {
		isEqual := first.openingBalance == statement.openingBalance &&
			slices.EqualFunc(first.rows, statement.rows, func(a, b *cairnv1.StatementRow) bool { return proto.Equal(a, b) })
		assert.True(w.t, isEqual, "a stream is incomplete: the %d rows of %s differ from the %d of %s", len(statement.rows), statement.call, len(first.rows), first.call)
		return
	}
	statements[second] = statement
	for _, pair := range [][2]*statementContent{{statements[second-1], statement}, {statement, statements[second+1]}} {
		if pair[0] != nil && pair[1] != nil {
			assert.Equal(w.t, pair[0].closingBalance, pair[1].openingBalance, "a stream is incomplete: %s does not connect to %s", pair[0].call, pair[1].call)
		}
	}
}
