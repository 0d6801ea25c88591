package worker

import (
	"cmp"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// TailCheckpoints holds the batch heights of the pivot's checkpoints that lie
// within its log tail. It is immutable, so a decoder can use it outside the loop.
type TailCheckpoints map[protocol.ChainID]protocol.BatchHeight

// ListTailCheckpoints must be called before the first Commit.
func (l *Ledger) ListTailCheckpoints() (TailCheckpoints, error) {
	checkpoints := TailCheckpoints{}
	var decodeErr error
	err := l.manifest.Iterate(nil, func(key, value []byte) bool {
		var entry protocol.ManifestEntry
		if entry, decodeErr = decodeManifestEntry(value); entry.BatchHeight >= l.pivot.ReplayFrom {
			checkpoints[protocol.DecodeManifestKey(key)] = entry.BatchHeight
		}
		return decodeErr == nil
	})
	return checkpoints, cmp.Or(err, decodeErr)
}
