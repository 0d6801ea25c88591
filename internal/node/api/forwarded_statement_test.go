package api

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const statementStubRows = 2500

// statementStub serves rows with the block heights 1 to statementStubRows. Its zero options are honest.
type statementStub struct {
	stubNode
	omittedHeight, addedCount, openingBalance, amount uint64
	// toMs, if positive, replaces the end of an open period, and pageRows the size of a page.
	toMs, pageRows   int64
	isPruned, isHung bool
	callCount        *atomic.Int64
}

func (n statementStub) StreamStatement(ctx context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	if n.callCount != nil {
		n.callCount.Add(1)
	}
	if n.isHung {
		<-ctx.Done()
	}
	if n.isPruned || n.isHung {
		return newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)
	}
	period := &cairnv1.StatementPeriod{ToMs: cmp.Or(request.ToMs, n.toMs, 5000), OpeningBalance: n.openingBalance}
	err := stream.Send(&cairnv1.StreamStatementResponse{Period: period})
	var rows []*cairnv1.StatementRow
	for height := request.SkipRows + 1; height <= statementStubRows+n.addedCount && int64(height) < period.ToMs; height++ {
		if height != n.omittedHeight {
			rows = append(rows, &cairnv1.StatementRow{BlockHeight: height, Amount: n.amount})
		}
	}
	for page := range slices.Chunk(rows, int(cmp.Or(n.pageRows, maxPageItems))) {
		err = cmp.Or(err, stream.Send(&cairnv1.StreamStatementResponse{Rows: page}))
	}
	return err
}

// readStubStatement returns the number of rows, after requiring that the opening balance is right and that no row is missing before the last.
func readStubStatement(t *testing.T, service cairnv1.CairnServiceClient) (rowCount int, _ error) {
	stream, err := service.StreamStatement(t.Context(), &cairnv1.StreamStatementRequest{Chain: uint64(payerID)})
	require.NoError(t, err)
	for stream.Receive() {
		require.Zero(t, stream.Msg().Period.GetOpeningBalance())
		for _, row := range stream.Msg().Rows {
			rowCount++
			require.EqualValues(t, rowCount, row.BlockHeight)
			require.Zero(t, row.Amount)
		}
	}
	return rowCount, stream.Err()
}

func requireWholeStatement(t *testing.T, service cairnv1.CairnServiceClient) {
	rowCount, err := readStubStatement(t, service)
	require.NoError(t, err)
	require.Equal(t, statementStubRows, rowCount)
}

func TestOneMemberCannotAlterAForwardedStatement(t *testing.T) {
	for name, faulty := range map[string]statementStub{
		"omits a row": {omittedHeight: 1500}, "omits the last row": {omittedHeight: statementStubRows}, "adds a row": {addedCount: 1},
		"changes the opening balance": {openingBalance: 1}, "ends the period early": {toMs: 2000}, "uses other pages": {pageRows: 700},
		"changes the amounts": {amount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(7)
			faulty.fixture = f
			server, service := f.startWithFaultyMember(t, faulty, statementStub{stubNode: faulty.stubNode})
			server.getFloor(0).certifiedMs.Store(3000)
			requireWholeStatement(t, service)
			require.Eventually(t, func() bool { return server.budgets.responseBytes.GetUsage().Used == 0 }, time.Minute, time.Millisecond)
		})
	}
}

func TestForwardedStatementOfAPrunedPeriodNeedsAnArchive(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		f := newForwardingFixture(4)
		node := stubNode{fixture: f}
		if hasArchive {
			f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, statementStub{stubNode: node})
		}
		_, service := f.startWithFaultyMember(t, statementStub{stubNode: node, omittedHeight: 2}, statementStub{stubNode: node, isPruned: true})
		if hasArchive {
			requireWholeStatement(t, service)
			continue
		}
		rowCount, err := readStubStatement(t, service)
		requireReason(t, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, err)
		require.Zero(t, rowCount)
	}
}

func TestForwardedStatementIsReadOnceFromEachMemberWhileOthersArePaused(t *testing.T) {
	f := newForwardingFixture(4)
	var callCount atomic.Int64
	for index, member := range f.committee.Members {
		stub := statementStub{stubNode: stubNode{fixture: f}, pageRows: 100, isHung: index > 1}
		if !stub.isHung {
			stub.callCount = &callCount
		}
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, stub)
	}
	_, service := f.startForwarder(t, forwarderSigner)
	requireWholeStatement(t, service)
	require.EqualValues(t, 2, callCount.Load())
}

// See journal/bug-one-member-altered-forwarded-history.md.
func TestKnownBugArchiveRemovesARowFromAForwardedStatement(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, statementStub{stubNode: stubNode{fixture: f}, isPruned: true})
	f.addNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, statementStub{stubNode: stubNode{fixture: f}, omittedHeight: statementStubRows})
	_, service := f.startForwarder(t, forwarderSigner)
	rowCount, err := readStubStatement(t, service)
	require.NoError(t, err, "the bug is fixed: require an error")
	require.Equal(t, statementStubRows-1, rowCount)
}

// See journal/bug-forwarded-statements-exhaust-their-budget.md.
func TestKnownBugComparisonsOfAForwardedStatementExhaustTheResponseBudget(t *testing.T) {
	t.Parallel()
	f := newForwardingFixture(7)
	f.addMembers(t, statementStub{stubNode: stubNode{fixture: f}})
	server, service := f.startForwarder(t, forwarderSigner)
	server.budgets.responseBytes = budget.New("response_bytes", 3*receiveWindowBytes)
	_, err := readStubStatement(t, service)
	require.Error(t, err, "the bug is fixed: require the whole statement")
}
