package delivery_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderVerifiesTheVotesThatASubstituteProvides(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		c := newCluster(t)
		c.destination.isIsolated = true
		c.submitPayment()
		c.RunFor(withoutRetry)
		payload, leader := bytes.Clone(c.destination.listDeliveries()[0]), c.destination.services[0]
		for _, batch := range c.source.log {
			if index := bytes.Index(payload, batch.Certificate.Votes[0].Signature[:]); index >= 0 && isForged {
				payload[index]++
			}
		}

		err := leader.HandleMessage(c.keys[1], leader.OpenSubstitute(c.source.id, c.keys[1])(payload))

		require.Equal(t, isForged, err != nil, "error %v", err)
		require.Equal(t, !isForged, leader.HasMessages())
	}
}
