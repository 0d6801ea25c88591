package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	executor "github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// queuePageMessages is small, so that most queues have several pages.
const queuePageMessages = 3

// streamNetwork is a network of protocol version 4 whose batches the node's executor builds, one per partition in each round.
// It serves them as a source with one node.
type streamNetwork struct {
	t          *testing.T
	genesis    *protocol.Genesis
	accounts   []genesis.Account
	now        protocol.Timestamp
	partitions []*streamPartition
	idCount    uint64
	// epoch is the record under which batches of version 4 are built.
	epoch protocol.EpochRecord
	// submitEarlier, if set, takes the requests for the partitions that are not converted yet.
	submitEarlier func(executor.Request) bool
	// prunedHeight is the last batch that is not served.
	prunedHeight protocol.BatchHeight
	// lastStreamedHeight, if positive, is followed by an error. positionVersion, if positive, is that of each position.
	lastStreamedHeight protocol.BatchHeight
	positionVersion    uint32

	// The node's status has statusHeight, and its listings advance from listHeight by one batch in listStep calls.
	statusHeight, listHeight, listStep int
	alterChain                         func(*cairnv1.Chain)
	alterQueue                         func(*cairnv1.ListQueueRequest, *cairnv1.ListQueueResponse)
	payments                           []*loadhistory.Payment
}

// streamPartition is the executor of one partition, its store, and what a node would have answered after each batch.
type streamPartition struct {
	*executor.Partition
	chains    map[protocol.ChainID]bool
	snapshots []v4.Snapshot
	segments  [][]byte
	pages     map[merkle.Hash][]byte
	// trees holds the accumulator of each outgoing stream.
	trees   []accumulator.Tree
	pending []executor.Request
	// batches and listings start at height 1.
	batches   []*protocol.CertifiedBatch
	listings  []listing
	callCount chan int
}

type listing struct {
	chains []*cairnv1.Chain
	// queues holds the stream to each partition, and then the inbox.
	queues []engine.QueuePage
}

func (p *streamPartition) WriteRecordPage(_ protocol.ChainID, page merkle.Page) error {
	p.pages[page.Ref.Hash] = page.Data
	return nil
}

func (p *streamPartition) WriteSnapshot(snapshot *v4.Snapshot, _ v4.Hash) error {
	p.snapshots, p.chains[snapshot.Chain] = append(p.snapshots, *snapshot), true
	return nil
}

func (p *streamPartition) WriteSegment(_ uint64, segment []byte) error {
	p.segments = append(p.segments, segment)
	return nil
}

func (p *streamPartition) ReadPage(ref merkle.Ref) ([]byte, error)            { return p.pages[ref.Hash], nil }
func (p *streamPartition) OpenRecordPages(protocol.ChainID) merkle.PageSource { return p }
func (p *streamPartition) OpenInboxPages() merkle.PageSource                  { return p }
func (p *streamPartition) OpenRefundPages() merkle.PageSource                 { return p }
func (p *streamPartition) OpenKeyPages() merkle.PageSource                    { return p }
func (p *streamPartition) SaveChain(*v4.Snapshot, v4.Hash, merkle.Map)        {}
func (p *streamPartition) OmitChain(manifest.Leaf, protocol.BatchHeight)      {}
func (p *streamPartition) SaveSegment(uint64, []byte)                         {}

var ownerKey, controllerKey = protocoltest.DeriveKey(1), protocoltest.DeriveKey(100)

const recoveryDelay = 2 * time.Second

// listAccounts returns chains 0 to count-1, of which the first two are relays.
func listAccounts(count int) (accounts []genesis.Account) {
	for id := range protocol.ChainID(count) {
		accounts = append(accounts, genesis.Account{ID: id, Owner: ownerKey, Kind: protocol.ChainAccount, Balance: 100 * initialBalance})
	}
	accounts[0].Kind, accounts[1].Kind = protocol.ChainRelay, protocol.ChainRelay
	return accounts
}

func newStreamNetwork(t *testing.T, partitionCount int, accounts []genesis.Account) *streamNetwork {
	document := new(*protocoltest.NewCommittee(4, partitionCount).Genesis)
	document.Committee.ProtocolVersion, document.OutcomeRetention = protocol.Version4, 2*document.OperationTTL
	document.Committee.ControllerKey, document.Committee.RecoveryDelay = controllerKey, recoveryDelay
	require.NoError(t, genesis.CommitRows(document, genesis.IterateSlice(accounts)))
	n := &streamNetwork{t: t, genesis: document, epoch: document.Committee, accounts: accounts, now: document.Timestamp}
	for id := range protocol.PartitionID(partitionCount) {
		p := &streamPartition{
			chains: map[protocol.ChainID]bool{}, pages: map[merkle.Hash][]byte{}, trees: make([]accumulator.Tree, partitionCount),
			callCount: make(chan int, 1),
		}
		savepoint, err := genesis.WriteRows(document, id, genesis.IterateSlice(accounts), p)
		require.NoError(t, err)
		config := executor.Config{Network: document.Network(), Partition: id, Pages: p}
		restorer, err := executor.NewRestorer(config, &document.Certificate(id).Header, savepoint.Record)
		require.NoError(t, err)
		for index := range p.snapshots {
			restorer.AddSnapshot(&p.snapshots[index])
		}
		for index, piece := range outcomes.ListPieces(new(restorer.State().Outcomes)) {
			require.NoError(t, restorer.Outcomes().AddPiece(index, p.segments[piece.Start:piece.End]))
		}
		tree, table, err := executor.IndexSnapshots(p.snapshots)
		require.NoError(t, err)
		require.NoError(t, restorer.SetChains(tree, table, nil))
		p.Partition, err = restorer.Finish()
		require.NoError(t, err)
		n.partitions = append(n.partitions, p)
	}
	return n
}

func (n *streamNetwork) newID() protocol.OperationID {
	n.idCount++
	return protocol.ComposeOperationID(n.now, [16]byte(binary.BigEndian.AppendUint64(make([]byte, 8), n.idCount)))
}

// submitOperation gives operation an ID, unless it has one, and offers it to the next batch of its partition.
func (n *streamNetwork) submitOperation(operation protocol.Operation) protocol.OperationID {
	if !operation.ID.IsValid() {
		operation.ID = n.newID()
	}
	request := executor.Request{Operation: &operation, Digest: operation.ComputeDigest(n.genesis.Network().ID)}
	if n.submitEarlier != nil && n.submitEarlier(request) {
		return operation.ID
	}
	p := n.partitions[n.genesis.PartitionOf(operation.Chain)]
	switch row, details, err := p.ReadChain(operation.Chain); {
	case operation.Kind == protocol.OperationOpenChain || operation.Quota != nil:
		request.Key = n.genesis.Committee.RegistrarKey
	case operation.Kind.IsSignedByController():
		request.Key = controllerKey
	case operation.Kind.IsSignedByResolver():
		request.Key = resolverKey
	case err == nil && details.IsRecoveryDue(n.now):
		request.Key = details.RecoveredOwner
	default:
		request.Key = row.Owner
	}
	p.pending = append(p.pending, request)
	return operation.ID
}

func (n *streamNetwork) submitTransfer(payer protocol.ChainID, legs ...protocol.Leg) protocol.OperationID {
	return n.submitOperation(protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: legs})
}

// newInput offers every operation, message and ack that waits for partition id.
func (n *streamNetwork) newInput(id protocol.PartitionID) *executor.Input {
	p := n.partitions[id]
	input := &executor.Input{Epoch: &n.epoch, Operations: p.pending, Arrivals: make([][]v4.Message, len(n.partitions))}
	p.pending = nil
	for peer, other := range n.partitions {
		if other.Partition == nil {
			continue
		}
		state := p.Streams().States()[peer]
		page, err := other.OpenQueuePage(&id, binary.AppendUvarint(nil, state.Consumed.Length+1), -1)()
		require.NoError(n.t, err)
		input.Arrivals[peer] = page.Messages
		if height := other.Header().Height; height > p.State().Peers[peer].Height && other.getLastHeader().HasVersion(protocol.Version4) {
			consumed := page.Streams[id].Consumed
			input.Acks = append(input.Acks, v4.Ack{
				Partition: protocol.PartitionID(peer), Height: height, Length: consumed.Length, Bytes: consumed.Bytes,
				Peaks: new(p.trees[peer].GetFrontier(consumed.Length)).AppendNewPeaks(nil, state.Acked.Length), Congestion: other.Congestion(),
			})
		}
	}
	return input
}

// runRound certifies a batch in each partition, 400 ms after the last. All inputs precede all batches.
func (n *streamNetwork) runRound(adjustInput func(*executor.Input)) {
	n.now += 400
	var inputs []*executor.Input
	for id := range n.partitions {
		inputs = append(inputs, n.newInput(protocol.PartitionID(id)))
	}
	for id, p := range n.partitions {
		if adjustInput != nil {
			adjustInput(inputs[id])
		}
		n.certifyBatch(p, inputs[id])
	}
}

func (p *streamPartition) getLastHeader() *protocol.Header {
	if len(p.batches) == 0 {
		return p.Header()
	}
	return &p.batches[len(p.batches)-1].Certificate.Header
}

func (n *streamNetwork) certifyBatch(p *streamPartition, input *executor.Input) {
	parent := p.getLastHeader()
	header := &protocol.Header{Network: parent.Network, Partition: parent.Partition, Height: parent.Height + 1, Parent: parent.ComputeHash(), Timestamp: n.now}
	var execution executor.Execution
	require.NoError(n.t, p.Build(&execution, header, input))
	require.NoError(n.t, p.Commit(&execution, new(*header), p))
	batch := &v4.Batch{}
	require.NoError(n.t, batch.Decode(&n.genesis.Parameters, header.Partition, execution.Batch.Encoded))
	body, summary := batch.Expand(&n.genesis.Parameters)
	p.batches = append(p.batches, &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: *header}, Body: body, Summary: summary})
	for _, message := range batch.AppendOutgoing(nil, &n.genesis.Parameters) {
		p.trees[n.genesis.PartitionOf(message.Recipient)].AppendLeaves([]v4.Hash{merkle.ComputeHash(message.AppendLeafPreimage(nil))})
	}
	for _, block := range batch.Blocks {
		if block.Height > 0 {
			p.chains[block.Chain] = true
		}
	}
	n.recordListing(p)
}

func (n *streamNetwork) recordListing(p *streamPartition) {
	var recorded listing
	for _, id := range slices.Sorted(maps.Keys(p.chains)) {
		row, _, err := p.ReadChain(id)
		require.NoError(n.t, err)
		recorded.chains = append(recorded.chains, &cairnv1.Chain{
			Id: uint64(id), Height: uint64(row.Height), Balance: uint64(row.Balance), StateHash: row.ComputeHash(id).String(),
			OutboxMessages: uint64(len(p.Streams().AppendUnfinished(nil, id))),
		})
	}
	for index := range len(n.partitions) + 1 {
		destination := new(protocol.PartitionID(index))
		if index == len(n.partitions) {
			destination = nil
		}
		var whole engine.QueuePage
		for isLast := false; !isLast; {
			page, err := p.OpenQueuePage(destination, whole.NextToken, max(2, len(whole.Messages)))()
			require.NoError(n.t, err)
			page.Messages = append(whole.Messages, page.Messages...)
			whole, isLast = page, page.NextToken == nil
		}
		recorded.queues = append(recorded.queues, whole)
	}
	p.listings = append(p.listings, recorded)
}

func (n *streamNetwork) Genesis() *protocol.Genesis { return n.genesis }
func (n *streamNetwork) ListNodes() []client.Node {
	return []client.Node{{Name: "validator-0", Address: "validator-0"}}
}
func (n *streamNetwork) ConnectNode(client.Node) service { return streamNode{network: n} }

func (n *streamNetwork) StreamBatches(
	_ context.Context, id protocol.PartitionID, options client.StreamOptions, visit func(*protocol.CertifiedBatch) error,
) error {
	if options.After < n.prunedHeight {
		return client.ErrPruned
	}
	for _, batch := range n.partitions[id].batches[options.After:] {
		height := batch.Certificate.Header.Height
		if err := visit(batch); err != nil || height == options.Last {
			return err
		}
		if height == n.lastStreamedHeight {
			return errors.New("connection reset")
		}
	}
	return nil
}

func (n *streamNetwork) getLastHeight() int { return len(n.partitions[0].batches) }

func (n *streamNetwork) buildPosition(height int) *cairnv1.Position {
	return &cairnv1.Position{BatchHeight: uint64(height), TimestampMs: int64(n.getHeader(height).Timestamp)}
}

// streamNode is the node of a streamNetwork.
type streamNode struct {
	service
	network *streamNetwork
}

func (s streamNode) GetStatus(context.Context, *cairnv1.GetStatusRequest) (*cairnv1.GetStatusResponse, error) {
	n := s.network
	status, position := &cairnv1.NodeStatus{NetworkId: n.genesis.Network().ID.String()}, n.buildPosition(n.statusHeight)
	for id := range n.partitions {
		status.Partitions = append(status.Partitions,
			&cairnv1.PartitionStatus{Partition: uint32(id), BatchHeight: position.BatchHeight, BatchTimestampMs: position.TimestampMs})
	}
	return &cairnv1.GetStatusResponse{Status: status}, nil
}

func (s streamNode) GetPosition(context.Context, *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	n := s.network
	position := n.buildPosition(n.getLastHeight())
	position.Certificate = codec.Encode(&protocol.Certificate{
		Header: protocol.Header{ProtocolVersion: cmp.Or(n.positionVersion, protocol.Version4)}, Phase: protocol.PhaseCommit,
	})
	return &cairnv1.GetPositionResponse{Position: position}, nil
}

// takeListing returns the partition's next answer, which precedes the last batch.
func (n *streamNetwork) takeListing(id uint32) (listing, *cairnv1.Position) {
	p := n.partitions[id]
	count := <-p.callCount
	p.callCount <- count + 1
	height := min(n.listHeight+count/max(n.listStep, 1), n.getLastHeight()-1)
	return p.listings[height-1], n.buildPosition(height)
}

func (s streamNode) ListChains(_ context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	n := s.network
	recorded, position := n.takeListing(request.Partition)
	for _, chain := range recorded.chains {
		if n.alterChain != nil {
			n.alterChain(chain)
		}
	}
	return &cairnv1.ListChainsResponse{Position: position, Chains: recorded.chains}, nil
}

// ListQueue has page tokens whose order is that of the messages.
func (s streamNode) ListQueue(_ context.Context, request *cairnv1.ListQueueRequest) (*cairnv1.ListQueueResponse, error) {
	n := s.network
	recorded, position := n.takeListing(request.Partition)
	queue := recorded.queues[len(n.partitions)]
	encodeToken := func(m v4.Message) string { return string(encodeInboxKey(getMessageKey(&m.Message))) }
	if request.Destination != nil {
		queue = recorded.queues[*request.Destination]
		encodeToken = func(m v4.Message) string { return fmt.Sprintf("%020d", m.Sequence) }
	}
	messages := slices.DeleteFunc(slices.Clone(queue.Messages), func(m v4.Message) bool { return encodeToken(m) < string(request.PageToken) })
	var next []byte
	if len(messages) > queuePageMessages {
		messages, next = messages[:queuePageMessages], []byte(encodeToken(messages[queuePageMessages]))
	}
	response := apiconv.DescribeQueuePage(&engine.QueuePage{Streams: queue.Streams, Messages: messages, NextToken: next})
	if response.Position = position; n.alterQueue != nil {
		n.alterQueue(request, response)
	}
	return response, nil
}

// runAudit audits the network up to the batch before its last, unless the heights of the node are set.
func (n *streamNetwork) runAudit(options Options) *Report {
	report, err := n.tryAudit(options)
	require.NoError(n.t, err)
	return report
}

func (n *streamNetwork) tryAudit(options Options) (*Report, error) {
	if n.statusHeight == 0 {
		n.statusHeight, n.listHeight = n.getLastHeight()-1, n.getLastHeight()-1
	}
	for _, p := range n.partitions {
		p.callCount = make(chan int, 1)
		p.callCount <- 0
	}
	if len(n.payments) > 0 {
		var history []loadhistory.Record
		for _, payment := range n.payments {
			history = append(history, loadhistory.Record{Payment: payment})
		}
		options.HistoryFiles = []string{writeFile(n.t, encodeLines(n.t, history))}
	}
	var accounts genesis.Accounts
	if n.accounts != nil {
		accounts = genesis.IterateSlice(n.accounts)
	}
	return auditSource(n.t.Context(), n, accounts, options)
}
