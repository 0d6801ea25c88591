package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// silentNode never answers a read.
type silentNode struct {
	cairnv1.UnimplementedCairnServiceHandler
}

func (silentNode) GetChain(ctx context.Context, _ *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestReadDiscoversTheSuccessorsOfRetiredNodes(t *testing.T) {
	for name, selectAddress := range map[string]func(current, silent []Node) string{
		"dead":           func(current, _ []Node) string { return current[0].Address },
		"silent":         func(_, silent []Node) string { return silent[1].Address },
		"reused address": func(current, _ []Node) string { return current[2].Address },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := &emptyLedgerNode{}
			config := newScriptedConfig(t, node)
			addScriptedMember(t, &config, node)
			node.listNodes(config, config.Nodes[:3]...)
			retiredAddress, nodes := selectAddress(config.Nodes, newScriptedConfig(t, silentNode{}).Nodes), slices.Clone(config.Nodes[1:2])
			for index := range 3 {
				nodes = append(nodes, Node{Name: fmt.Sprint("retired-", index), Key: protocoltest.DeriveKey(20 + index), Address: retiredAddress})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := newTestClient(t, Config{Genesis: config.Genesis, Nodes: nodes}).GetChain(ctx, 1, ReadOptions{})
			require.ErrorIs(t, err, ErrUnknownChain)
		})
	}
}

func TestMetadataCallReachesOneNodeAmongManySilentOnes(t *testing.T) {
	config := newScriptedConfig(t, silentNode{})
	for index := range 100 {
		config.Addresses = append(config.Addresses, fmt.Sprint("127.0.0.1:", index+1)) // No call is sent.
	}
	c := newTestClient(t, config)
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		_, err := callAnyNode(t.Context(), c, func(ctx context.Context, _ *nodepool.Endpoint) (struct{}, error) {
			if callCount.Add(1) < 100 {
				<-ctx.Done()
			}
			return struct{}{}, ctx.Err()
		})
		require.NoError(t, err)
	})
}
