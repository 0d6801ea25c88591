package partition

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// IndexSnapshots returns the manifest and the table of snapshots, which ascend strictly by chain. It serves
// genesis, whose header needs the manifest's root. A restore gets both from verified pieces instead.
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
