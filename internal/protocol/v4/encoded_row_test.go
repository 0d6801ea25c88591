package v4_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

func drawSnapshot(t *rapid.T) *v4.Snapshot {
	snapshot := &v4.Snapshot{Row: rapid.Make[v4.Row]().Draw(t, "row")}
	snapshot.Kind %= 4
	snapshot.Status %= v4.StatusClosed + 1
	snapshot.Height /= 2
	snapshot.BlockHash[0] |= 1
	snapshot.ExtensionHash = v4.Hash{}
	if rapid.Bool().Draw(t, "has no block") {
		snapshot.Row = v4.Row{State: snapshot.State, Chain: snapshot.Chain}
	}
	if rapid.Bool().Draw(t, "has no highest ID") {
		snapshot.HighestID = protocol.OperationID{}
	}
	if rapid.Bool().Draw(t, "has no unpaid bytes") {
		snapshot.UnpaidBytes = v4.HourlyUsage{}
	}
	if rapid.Bool().Draw(t, "has an extension") {
		snapshot.Extension = &v4.Extension{Epoch: 1}
		snapshot.ExtensionHash = snapshot.Extension.ComputeHash()
	}
	return snapshot
}

func TestCopiedPreimagesEqualEncodedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		snapshot := drawSnapshot(t)
		data := codec.Encode(snapshot)
		var encoded v4.EncodedRow
		row := rapid.Make[v4.Row]().Draw(t, "previous content")
		size := encoded.Decode(data, &row)
		require.Positive(t, size)
		require.Equal(t, snapshot.Extension != nil, encoded.HasExtension())
		require.Zero(t, row.ExtensionHash)
		row.ExtensionHash = snapshot.ExtensionHash
		require.Equal(t, snapshot.Row, row)

		require.Equal(t, row.AppendHashPreimage(nil, row.Chain), encoded.AppendHashPreimage(nil, &row))
		checkpoint := row.NewCheckpoint(row.ComputeHash(row.Chain), rapid.Make[v4.UnfinishedRef]().Draw(t, "record"))
		require.Equal(t, checkpoint.AppendLeafPreimage(nil), encoded.AppendLeafPreimage(nil, &row, &checkpoint.StateHash, &checkpoint.Unfinished))
		for length := range size {
			require.Zero(t, encoded.Decode(data[:length:length], &row), "length %d", length)
		}
	})
}

func TestChangedSnapshotIsRejectedOrCanonical(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := codec.Encode(drawSnapshot(t))
		for offset := range original {
			for _, value := range []byte{0, 0x80, original[offset] ^ 0x20, original[offset] ^ 0x40, original[offset] ^ 0x0c} {
				data := append([]byte(nil), original...)
				data[offset] = value
				if snapshot, err := codec.Decode[v4.Snapshot](data); err == nil {
					require.Equal(t, data, codec.Encode(snapshot))
				}
			}
		}
	})
}
