package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const trueAmount, falseAmount = 250, 70_250

// statementNode returns refusal or else one row with amount, and lists the nodes of network.
type statementNode struct {
	discoverableNode
	amount  uint64
	refusal cairnv1.ErrorReason
}

func (n *statementNode) StreamStatement(_ context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	if n.refusal != cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
		return cairnv1.NewError(n.refusal, "scripted").BuildStatus()
	}
	return stream.Send(&cairnv1.StreamStatementResponse{Period: &cairnv1.StatementPeriod{ToMs: request.ToMs}, Rows: []*cairnv1.StatementRow{{Amount: n.amount}}})
}

func (n *discoverableNode) listNodes(config Config, nodes ...Node) {
	n.network = &cairnv1.GetNetworkResponse{NetworkId: config.Genesis.Network().ID.String()}
	for _, node := range nodes {
		n.network.Nodes = append(n.network.Nodes, apiconv.DescribeNode(node))
	}
}

// newStatementConfig has a dead member, two that serve honest, one that serves last, and an archive.
func newStatementConfig(t *testing.T, honest, last, archive *statementNode) Config {
	t.Helper()
	config := newScriptedConfig(t, honest)
	addScriptedMember(t, &config, last)
	addScriptedMember(t, &config, archive)
	committee := &config.Genesis.Committee
	committee.Members, config.Nodes[4].Archive = committee.Members[:4], true
	config.TrustNodes, config.DisableDiscovery = false, false
	for _, node := range []*statementNode{honest, last, archive} {
		node.listNodes(config, config.Nodes...)
	}
	return config
}

func readStatementAmount(t *testing.T, config Config) (amount uint64, err error) {
	t.Helper()
	_, err = newTestClient(t, config).StreamStatement(t.Context(), 1, time.Time{}, time.UnixMilli(5), func(rows []*cairnv1.StatementRow) error {
		amount = rows[0].Amount
		return nil
	})
	return amount, err
}

func TestOneValidatorCannotForgeAStatementThroughDiscovery(t *testing.T) {
	faulty := &statementNode{amount: falseAmount}
	config := newStatementConfig(t, &statementNode{amount: trueAmount}, faulty, &statementNode{amount: trueAmount})
	own, alias := config.Nodes[3], config.Nodes[1]
	alias.Address = strings.Replace(own.Address, "127.0.0.1", "localhost", 1)
	faulty.listNodes(config, own, alias)
	amount, err := readStatementAmount(t, Config{Genesis: config.Genesis, Addresses: []string{own.Address}})
	require.ErrorIs(t, err, ErrInvalidProof, "amount %d", amount)

	for range 8 { // Each client asks a random address for the nodes.
		amount, err = readStatementAmount(t, Config{Genesis: config.Genesis, Addresses: []string{config.Nodes[1].Address, config.Nodes[2].Address, own.Address}})
		require.NoError(t, err)
		require.EqualValues(t, trueAmount, amount)
	}
}

func TestDiscoveredArchiveCountsOnlyIfEnoughMembersListIt(t *testing.T) {
	overloaded, lister := &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_OVERLOADED}, &statementNode{amount: trueAmount}
	config := newStatementConfig(t, overloaded, lister, &statementNode{amount: trueAmount})
	discovering := Config{Genesis: config.Genesis, Addresses: []string{config.Nodes[3].Address}}
	amount, err := readStatementAmount(t, discovering)
	require.NoError(t, err)
	require.EqualValues(t, trueAmount, amount)

	overloaded.listNodes(config, config.Nodes[:4]...)
	_, err = readStatementAmount(t, discovering)
	require.Error(t, err)

	// As the only source, the archive counts through its blocks alone, whoever lists it.
	for name, test := range map[string]struct{ isListed, isHonest bool }{
		"listed and honest": {true, true}, "listed and faulty": {true, false}, "unlisted and honest": {false, true}, "unlisted and faulty": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pruned, archive := &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, &certifiedNode{}
			if !test.isHonest {
				archive.alterStatement = func(response *cairnv1.StreamStatementResponse) { response.Rows[0].Amount = falseAmount }
			}
			config := newSoleArchiveConfig(t, pruned, archive)
			archive.listNodes(config, config.Nodes...)
			address := config.Nodes[3].Address
			if pruned.listNodes(config, config.Nodes[:3]...); test.isListed {
				pruned.listNodes(config, config.Nodes...)
				address = config.Nodes[1].Address
			}
			rowCount, err := countStatementRows(t, Config{Genesis: config.Genesis, Addresses: []string{address}}, 30, 60)
			if test.isHonest {
				require.NoError(t, err)
				require.Equal(t, 6, rowCount)
			} else {
				require.ErrorIs(t, err, ErrInvalidProof)
				require.Zero(t, rowCount)
			}
		})
	}
}

func TestStatementOfOneArchiveIsRefusedWithoutItsBlocks(t *testing.T) {
	for _, reason := range []cairnv1.ErrorReason{
		cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, cairnv1.ErrorReason_ERROR_REASON_PRUNED,
	} {
		validator := &statementNode{refusal: reason}
		amount, err := readStatementAmount(t, newStatementConfig(t, validator, validator, &statementNode{amount: falseAmount}))
		require.ErrorIs(t, err, ErrInvalidProof, reason)
		require.Zero(t, amount)
	}
}

func TestDeadArchiveDoesNotHideTheRefusalOfAStatement(t *testing.T) {
	for _, reason := range []cairnv1.ErrorReason{
		cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED,
	} {
		validator := &statementNode{refusal: reason}
		config := newStatementConfig(t, validator, validator, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE})
		config.Nodes = slices.Delete(config.Nodes, 0, 1)
		for range 8 { // The order of the failures varies.
			_, err := readStatementAmount(t, config)
			require.Equal(t, reason, cairnv1.ConvertError(err).GetReason(), err)
		}
	}
}

// openPeriodNode proposes endMs for an open period, refuses any later end, and is at a batch of time 0.
type openPeriodNode struct {
	statementNode
	distant distantNode
	endMs   int64
	// ready delays its statement until it is closed.
	ready chan struct{}
	// onProposal is called when the client checks the proposed end.
	onProposal func()
}

func (n *openPeriodNode) GetPosition(ctx context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if request.Options.AllowStale {
		n.onProposal()
	}
	return n.distant.GetPosition(ctx, request)
}

func (n *openPeriodNode) StreamStatement(ctx context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	<-n.ready
	if request.ToMs = cmp.Or(request.ToMs, n.endMs); request.ToMs > n.endMs {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "the period has not ended").BuildStatus()
	}
	return n.statementNode.StreamStatement(ctx, request, stream)
}

func TestOneNodeCannotChooseAFutureEndOfAStatement(t *testing.T) {
	honest := &openPeriodNode{endMs: 1, ready: make(chan struct{}), onProposal: func() {}}
	faulty := &openPeriodNode{endMs: 3_600_000, ready: make(chan struct{}), onProposal: sync.OnceFunc(func() { close(honest.ready) })}
	close(faulty.ready)
	defer time.AfterFunc(time.Second, faulty.onProposal).Stop()
	config := newScriptedConfig(t, honest)
	addScriptedMember(t, &config, honest)
	addScriptedMember(t, &config, faulty)
	config.Genesis.Committee.Members, config.Nodes[4].Archive, config.TrustNodes = config.Genesis.Committee.Members[:4], true, false
	partition := &busyPartition{committee: newScriptedCommittee(config.Genesis), roundStarts: map[uint64]uint64{}}
	honest.distant, faulty.distant = distantNode{partition: partition, delayBatches: 1}, distantNode{partition: partition, delayBatches: 1}
	period, err := newTestClient(t, config).StreamStatement(t.Context(), 1, time.Time{}, time.Time{}, func([]*cairnv1.StatementRow) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, 1, period.ToMs)
}
