package partition

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DescribeGenesis returns the roots and the savepoint record of a partition that has no message yet.
// log is empty, except in a test network with a past.
func DescribeGenesis(parameters *protocol.Parameters, id protocol.PartitionID, log *outcomes.Log) (protocol.StateRoots, []byte) {
	return DescribeConverted(parameters, id, log, 0)
}

// DescribeConverted is DescribeGenesis for a partition whose last batch of version 3 has the timestamp convertedAt.
func DescribeConverted(
	parameters *protocol.Parameters, id protocol.PartitionID, log *outcomes.Log, convertedAt protocol.Timestamp,
) (protocol.StateRoots, []byte) {
	p := &Partition{streams: stream.NewSet(parameters, id), outcomes: log}
	p.state = v4.PartitionState{Peers: make([]v4.Peer, parameters.PartitionCount), ConvertedAt: convertedAt, Outcomes: log.GetState()}
	return protocol.StateRoots{Streams: v4.ComputeStreamsRoot(p.streams.States()), State: p.state.ComputeHash()}, p.AppendSavepointRecord(nil)
}

// IndexSnapshots returns the arguments of Restorer.SetChains for snapshots that are all in memory and
// ascend strictly by chain. A start from a store or from peers gets both from verified pieces instead.
func IndexSnapshots(snapshots []v4.Snapshot) (*manifest.Tree, *rows.Table, error) {
	leaves, table := make([]manifest.Leaf, len(snapshots)), rows.NewTable()
	for index := range snapshots {
		snapshot := &snapshots[index]
		if index > 0 && snapshot.Chain <= snapshots[index-1].Chain {
			return nil, nil, fmt.Errorf("chain %d follows chain %d, expected ascending IDs", snapshot.Chain, snapshots[index-1].Chain)
		}
		leaves[index] = manifest.Leaf{Chain: snapshot.Chain, Hash: new(snapshot.ComputeCheckpoint()).ComputeLeaf()}
		*table.GetRow(table.Insert(snapshot.Chain)) = snapshot.Row
	}
	return manifest.Build(leaves), table, nil
}
