package scenarios

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const requestTimeout = 30 * time.Second

func excludeNodes(nodes, excluded []localnet.Node) []localnet.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node localnet.Node) bool {
		return slices.ContainsFunc(excluded, func(other localnet.Node) bool { return other.Directory == node.Directory })
	})
}

// connectNode returns an RPC client of node that neither retries nor fails over.
func (s *scenario) connectNode(node localnet.Node) cairnv1.CairnServiceClient {
	return s.client.ConnectNode(netclient.ConvertNode(node.BuildEntry()))
}

func (s *scenario) getStatus(t require.TestingT, node localnet.Node) *cairnv1.NodeStatus {
	ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
	defer cancel()
	response, err := s.connectNode(node).GetStatus(ctx, &cairnv1.GetStatusRequest{})
	require.NoError(t, err, "status of %s", node)
	require.NotEmpty(t, response.Status.Partitions, "partitions of %s", node)
	return response.Status
}

// readChain asks only node, and converts a refusal to a *client.Error.
func (s *scenario) readChain(node localnet.Node, chain client.ChainID) (*cairnv1.GetChainResponse, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
	defer cancel()
	response, err := s.connectNode(node).GetChain(ctx, &cairnv1.GetChainRequest{
		Chain: uint64(chain), Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL},
	})
	if err != nil {
		return nil, cairnv1.ConvertError(err)
	}
	return response, nil
}

func (s *scenario) submitToNode(ctx context.Context, node localnet.Node, operation *client.Operation) (*cairnv1.SubmitResponse, error) {
	return s.connectNode(node).Submit(ctx, &cairnv1.SubmitRequest{
		Submissions: []*cairnv1.Submission{{EncodedOperation: operation.AppendTo(nil)}}, Routing: cairnv1.Routing_ROUTING_LOCAL,
	})
}

func (s *scenario) readLog(node localnet.Node) string {
	s.t.Helper()
	text, err := os.ReadFile(node.GetPath(localnet.LogFile))
	require.NoError(s.t, err)
	return string(text)
}

func (s *scenario) countDownloadedBytes(t require.TestingT, node localnet.Node) (total uint64) {
	for _, partition := range s.getStatus(t, node).Partitions {
		total += partition.GetRestore().GetDownloadedBytes()
	}
	return total
}

// waitForUnavailableChain returns once chain, in the given state, is the only unavailable chain of node.
func (s *scenario) waitForUnavailableChain(node localnet.Node, chain client.ChainID, state string) (cause string) {
	s.t.Helper()
	s.waitUntil("one chain is "+state, func(c *assert.CollectT) {
		var unavailable []*cairnv1.UnavailableChain
		for _, partition := range s.getStatus(c, node).Partitions {
			require.True(c, partition.GetConsensus().GetVoting(), "%s: %v", node, partition)
			unavailable = append(unavailable, partition.GetLedger().GetUnavailableChains()...)
		}
		require.Len(c, unavailable, 1)
		require.Equal(c, uint64(chain), unavailable[0].Chain)
		require.Equal(c, state, unavailable[0].State)
		cause = unavailable[0].Cause
	})
	return cause
}

// waitUntilPruned returns when nodes have pruned every batch that they have applied so far.
func (s *scenario) waitUntilPruned(nodes []localnet.Node) {
	s.t.Helper()
	heights := map[uint32]uint64{}
	for _, node := range nodes {
		for _, partition := range s.getStatus(s.t, node).Partitions {
			heights[partition.Partition] = max(heights[partition.Partition], partition.BatchHeight)
		}
	}
	for _, node := range nodes {
		s.waitUntil(node.String()+" has pruned its log", func(c *assert.CollectT) {
			for _, partition := range s.getStatus(c, node).Partitions {
				require.Greater(c, partition.GetLog().GetFirstBatchHeight(), heights[partition.Partition], "%v", partition)
			}
		})
	}
}

// streamBatches calls visit for the batches of partition that archive holds.
func (s *scenario) streamBatches(archive localnet.Node, partition client.PartitionID, visit func(*client.CertifiedBatch)) {
	s.t.Helper()
	options := client.StreamOptions{Validator: &archive.Key}
	require.NoError(s.t, s.client.StreamBatches(s.NewContext(), partition, options, func(batch *client.CertifiedBatch) error {
		visit(batch)
		return nil
	}))
}

// listChains returns every chain as the validator or archive of node has it.
func (s *scenario) listChains(t require.TestingT, node localnet.Node) (chains []*cairnv1.Chain) {
	for partition := range s.Spec.CountPartitions() {
		err := s.client.ListChains(s.NewContext(), client.PartitionID(partition), client.ReadOptions{Validator: &node.Key},
			func(page *cairnv1.ListChainsResponse) error {
				chains = append(chains, page.Chains...)
				return nil
			})
		require.NoError(t, err, "chains of %s", node)
	}
	return chains
}
