package nodepool

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestCallEndsOnlyOnceMoreThanAThirdOfTheValidatorsHaveDenied(t *testing.T) {
	const firstArchiveKey = 5
	for name, test := range map[string]struct {
		// The nodes of denyingKeys answer first. The others answer after a second.
		denyingKeys []byte
		isDenied    bool
	}{
		"one validator and one archive":  {[]byte{1, 5}, false},
		"one validator and two archives": {[]byte{1, 5, 6}, false},
		"two validators":                 {[]byte{1, 2}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := New(nil, nil)
				var nodes []Node
				for key := byte(1); key <= 6; key++ {
					nodes = append(nodes, Node{Key: protocol.PublicKey{key}, Archive: key >= firstArchiveKey})
				}
				pool.SetNodes(nodes)

				_, err := Call(t.Context(), pool.ListCandidates(0), time.Millisecond, func(_ context.Context, endpoint *Endpoint) (int, error) {
					if slices.Contains(test.denyingKeys, endpoint.Key[0]) {
						return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
					}
					time.Sleep(time.Second)
					return 0, nil
				})

				require.Equal(t, test.isDenied, err != nil, "error %v", err)
			})
		})
	}
}
