package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const initialBalance, lastChainID = 1000, 9

// fakeNetwork serves scripted batches of one partition. Batch h has the timestamp h seconds.
type fakeNetwork struct {
	genesis  *protocol.Genesis
	accounts []genesis.Account
	bodies   []*protocol.Body
	batches  []*protocol.CertifiedBatch
	nodes    []*fakeNode
	// firstBatch is the oldest batch that can be streamed, and reportedFirstBatch the one in a status.
	firstBatch, reportedFirstBatch uint64
	missingRanges                  []*cairnv1.BatchRange
	// lastStreamedBatch, if positive, is followed by an error.
	lastStreamedBatch protocol.BatchHeight
}

// fakeNode answers from the blocks up to its heights.
type fakeNode struct {
	service
	network *fakeNetwork
	// The node advances from statusHeight to listHeight during the audit.
	statusHeight, listHeight int
	unreachable              bool
	equivocations            uint64
	alterChain               func(*cairnv1.Chain)
	alterChannel             func(*cairnv1.ChannelState)
	omittedChains            []uint64
}

func newFakeNetwork(chainCount int, bodies ...*protocol.Body) *fakeNetwork {
	n := &fakeNetwork{bodies: bodies, genesis: &protocol.Genesis{Parameters: protocol.DefaultParameters()}}
	n.genesis.PartitionCount, n.genesis.Committee.Members = 1, make([]protocol.Member, 4)
	for id := range protocol.ChainID(chainCount) {
		n.accounts = append(n.accounts, genesis.Account{ID: id, Balance: initialBalance})
		n.genesis.Supply += initialBalance
	}
	for range 3 {
		n.nodes = append(n.nodes, &fakeNode{
			network: n, statusHeight: len(bodies), listHeight: len(bodies),
			alterChain: func(*cairnv1.Chain) {}, alterChannel: func(*cairnv1.ChannelState) {},
		})
	}
	return n
}

func computeStateHash(chain protocol.ChainID, height protocol.BlockHeight) protocol.Hash {
	return protocol.Hash{1, byte(chain), byte(height)}
}

// certifyBodies links the blocks and the headers, and appends an empty batch.
func (n *fakeNetwork) certifyBodies() {
	var parent protocol.Hash
	latest := map[protocol.ChainID]protocol.Block{}
	for index, body := range append(n.bodies, &protocol.Body{}) {
		for blockIndex := range body.Blocks {
			block := &body.Blocks[blockIndex]
			previous := latest[block.Chain]
			block.Height, block.Previous, block.StateHash = previous.Height+1, previous.ComputeHash(), computeStateHash(block.Chain, previous.Height+1)
			latest[block.Chain] = *block
		}
		header := protocol.Header{Height: protocol.BatchHeight(index + 1), Timestamp: protocol.Timestamp(index+1) * 1000, Parent: parent}
		header.SetVersionFields(&n.genesis.Committee, body, protocol.Salt{})
		n.batches = append(n.batches, &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body, Summary: body.Summarize(n.genesis.Network())})
		parent = header.ComputeHash()
	}
}

func (n *fakeNetwork) Genesis() *protocol.Genesis { return n.genesis }

func (n *fakeNetwork) ListNodes() (nodes []client.Node) {
	for index := range n.nodes {
		name := fmt.Sprint("validator-", index)
		nodes = append(nodes, client.Node{Name: name, Address: name, Key: protocol.PublicKey{byte(index)}})
	}
	return nodes
}

func (n *fakeNetwork) ConnectNode(described client.Node) service { return n.nodes[described.Key[0]] }

func (n *fakeNetwork) StreamBatches(_ context.Context, _ protocol.PartitionID, options client.StreamOptions, visit func(*protocol.CertifiedBatch) error) error {
	if uint64(options.After)+1 < n.firstBatch {
		return client.ErrPruned
	}
	for _, batch := range n.batches[options.After:] {
		if apiconv.ParseBatchRanges(n.missingRanges).Contains(batch.Certificate.Header.Height) {
			return errors.New("this archive lacks the batch")
		}
		if err := visit(batch); err != nil || batch.Certificate.Header.Height == options.Last {
			return err
		}
		if batch.Certificate.Header.Height == n.lastStreamedBatch {
			return errors.New("connection reset")
		}
	}
	return nil
}

func (n *fakeNode) GetStatus(context.Context, *cairnv1.GetStatusRequest) (*cairnv1.GetStatusResponse, error) {
	if n.unreachable {
		return nil, errors.New("connection refused")
	}
	return &cairnv1.GetStatusResponse{Status: &cairnv1.NodeStatus{
		NetworkId: n.network.genesis.Network().ID.String(),
		Partitions: []*cairnv1.PartitionStatus{{
			BatchHeight: uint64(n.statusHeight), BatchTimestampMs: int64(n.statusHeight) * 1000,
			Log:       &cairnv1.LogStatus{FirstBatchHeight: n.network.reportedFirstBatch, MissingRanges: n.network.missingRanges},
			Consensus: &cairnv1.ConsensusStatus{Equivocations: n.equivocations},
		}},
	}}, nil
}

func buildPosition(height int) *cairnv1.Position {
	return &cairnv1.Position{BatchHeight: uint64(height), TimestampMs: int64(height) * 1000}
}

// fakeChain is the state of a chain at a node's listHeight.
type fakeChain struct {
	height, balance uint64
	sent, received  map[uint64]uint64
	outbox          []*cairnv1.OutboxEntry
}

func (n *fakeNode) computeChain(id uint64) fakeChain {
	chain := fakeChain{balance: initialBalance, sent: map[uint64]uint64{}, received: map[uint64]uint64{}}
	if int(id) >= len(n.network.accounts) {
		chain.balance = 0
	}
	for _, certified := range n.network.batches[:n.listHeight] {
		batch := client.DescribeBatch(certified)
		for _, ack := range batch.IncomingAcks {
			chain.outbox = slices.DeleteFunc(chain.outbox, func(entry *cairnv1.OutboxEntry) bool {
				return ack.Sender == id && entry.Message.Recipient == ack.Recipient && entry.Message.Sequence <= ack.Sequence
			})
		}
		for _, block := range batch.Blocks {
			if block.Chain != id {
				continue
			}
			chain.height = block.Height
			for _, message := range block.Consumed {
				chain.balance, chain.received[message.Sender] = chain.balance+message.Amount, message.Sequence
			}
			for _, message := range block.Outgoing {
				chain.balance, chain.sent[message.Recipient] = chain.balance-message.Amount, message.Sequence
				chain.outbox = append(chain.outbox, &cairnv1.OutboxEntry{Message: message, BatchHeight: batch.Height, TimestampMs: batch.TimestampMs})
			}
		}
	}
	return chain
}

// ListChains returns one chain per page.
func (n *fakeNode) ListChains(_ context.Context, request *cairnv1.ListChainsRequest) (*cairnv1.ListChainsResponse, error) {
	if request.StartChain > lastChainID {
		return &cairnv1.ListChainsResponse{Position: buildPosition(n.listHeight)}, nil
	}
	id, chain := request.StartChain, n.computeChain(request.StartChain)
	described := &cairnv1.Chain{
		Id: id, Height: chain.height, Balance: chain.balance, OutboxMessages: uint64(len(chain.outbox)),
		StateHash: computeStateHash(protocol.ChainID(id), protocol.BlockHeight(chain.height)).String(),
	}
	n.alterChain(described)
	response := &cairnv1.ListChainsResponse{Position: buildPosition(n.listHeight), Chains: []*cairnv1.Chain{described}}
	for next := id + 1; next <= lastChainID && response.NextChain == nil; next++ {
		exists := int(next) < len(n.network.accounts) || n.computeChain(next).height > 0
		if exists && !slices.Contains(n.omittedChains, next) {
			response.NextChain = new(next)
		}
	}
	return response, nil
}

func (n *fakeNode) ListOutbox(_ context.Context, request *cairnv1.ListOutboxRequest) (*cairnv1.ListOutboxResponse, error) {
	return &cairnv1.ListOutboxResponse{Position: buildPosition(n.listHeight), Entries: n.computeChain(request.Chain).outbox}, nil
}

func (n *fakeNode) GetPosition(context.Context, *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	return &cairnv1.GetPositionResponse{Position: buildPosition(len(n.network.batches))}, nil
}

func (n *fakeNode) GetChannels(_ context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response := &cairnv1.GetChannelsResponse{Position: buildPosition(len(n.network.batches))}
	for _, query := range request.Queries {
		chain := n.computeChain(query.Chain)
		state := &cairnv1.ChannelState{Sent: chain.sent[query.GetRecipient()], Received: chain.received[query.GetSender()]}
		for _, entry := range chain.outbox {
			if entry.Message.Recipient == query.GetRecipient() {
				state.Backlog++
			}
		}
		n.alterChannel(state)
		response.States, response.Position = append(response.States, state), buildPosition(n.listHeight)
	}
	return response, nil
}
