package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestSearchEndsEarlyOnlyIfTwoThirdsHoldTheNewestPivot(t *testing.T) {
	const peerCount = 39
	attempt := new(restore)
	addOffers := func(firstPeer, endPeer byte, height protocol.BatchHeight) {
		for index := firstPeer; index < endPeer; index++ {
			attempt.responders = append(attempt.responders, protocol.PublicKey{index})
			attempt.addCandidate(protocol.PublicKey{index}, &protocol.Certificate{Header: protocol.Header{ProtocolVersion: protocol.Version4, Height: height}})
		}
	}
	require.False(t, attempt.hasEnoughOffers(peerCount))
	addOffers(0, 26, 10)
	require.False(t, attempt.hasEnoughOffers(peerCount))
	addOffers(26, 27, 10)
	require.True(t, attempt.hasEnoughOffers(peerCount))
	addOffers(27, 38, 20)
	require.False(t, attempt.hasEnoughOffers(peerCount))
	addOffers(38, 39, 20)
	require.True(t, attempt.hasEnoughOffers(peerCount))
}
