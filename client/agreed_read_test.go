package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newScriptedCommittee returns the signers of the members of addScriptedMember.
func newScriptedCommittee(genesis *Genesis) *protocoltest.Committee {
	committee := &protocoltest.Committee{Genesis: genesis, Network: genesis.Network(), Record: genesis.Committee}
	for _, member := range genesis.Committee.Members {
		committee.Members = append(committee.Members, protocoltest.NewSigner(member.Name))
	}
	return committee
}

// busyPartition changes its state in every batch.
type busyPartition struct {
	committee *protocoltest.Committee
	mutex     sync.Mutex
	highest   uint64
	// roundStarts holds the highest answer so far at the first request for each minimum height.
	roundStarts map[uint64]uint64
}

// distantNode receives a request once delayBatches have been certified since it was sent.
type distantNode struct {
	discoverableNode
	partition    *busyPartition
	delayBatches uint64
	isPaused     bool
}

func (n *distantNode) readPosition(partition PartitionID, minimum uint64) *cairnv1.Position {
	p := n.partition
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isStarted := p.roundStarts[minimum]; !isStarted {
		p.roundStarts[minimum] = p.highest
	}
	height := max(minimum, p.roundStarts[minimum]+n.delayBatches)
	p.highest = max(p.highest, height)
	header := protocol.Header{Partition: partition, Height: BatchHeight(height)}
	return &cairnv1.Position{BatchHeight: height, Certificate: codec.Encode(p.committee.CertifyBatch(header, &protocol.Body{}).Certificate)}
}

func (n *distantNode) GetRecord(_ context.Context, request *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	position := n.readPosition(n.partition.committee.Network.PartitionOf(ChainID(request.Chain)), request.Options.MinBatchHeight)
	return &cairnv1.GetRecordResponse{Position: position, Value: fmt.Append(nil, position.BatchHeight)}, nil
}

func (n *distantNode) GetPosition(ctx context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if n.isPaused {
		<-ctx.Done()
	}
	return &cairnv1.GetPositionResponse{Position: n.readPosition(PartitionID(request.Partition), request.Options.MinBatchHeight)}, nil
}

// newDistantConfig has a dead member and three that serve nodes.
func newDistantConfig(t *testing.T, nodes ...*distantNode) Config {
	t.Helper()
	config := newScriptedConfig(t, nodes[0])
	config.TrustNodes, config.Nodes, config.Genesis.Committee.Members = false, config.Nodes[:2], config.Genesis.Committee.Members[:2]
	for _, node := range nodes[1:] {
		addScriptedMember(t, &config, node)
	}
	partition := &busyPartition{committee: newScriptedCommittee(config.Genesis), roundStarts: map[uint64]uint64{}}
	for _, node := range nodes {
		node.partition = partition
	}
	return config
}

func TestDistantNodesAgreeOnABusyChain(t *testing.T) {
	config := newDistantConfig(t, &distantNode{delayBatches: 2}, &distantNode{delayBatches: 20}, &distantNode{delayBatches: 50})
	record, err := newTestClient(t, config).GetRecord(t.Context(), 1, []byte("key"), ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(record.Position.BatchHeight), string(record.Value))
}

func TestSurveyOfAddressesDoesNotWaitForAPausedNode(t *testing.T) {
	config := newDistantConfig(t, &distantNode{delayBatches: 1}, &distantNode{delayBatches: 7}, &distantNode{isPaused: true})
	for _, node := range config.Nodes[1:] {
		config.Addresses = append(config.Addresses, node.Address)
	}
	config.Nodes = nil
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	height, err := newTestClient(t, config).runSurvey(ctx, 0)
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	require.EqualValues(t, 8, height)
}
