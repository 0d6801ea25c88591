package apitls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// See journal/bugs/validator-reserves-with-a-received-token.md.
func TestKnownBugReceivedTokenOfAnEarlierReleaseOrAPlainClientAuthorizesAnyReservation(t *testing.T) {
	victim, request := protocol.PublicKey{1}, []byte("reservation")
	require.False(t, IsRequestAuthentic(DeriveBearerToken(SigningTokenPrefix+"secret"), "", victim, request))

	for _, receivedToken := range []string{"cairn_secret", SigningTokenPrefix + "secret"} {
		require.True(t, IsRequestAuthentic(receivedToken, "", victim, request), "the bug is fixed: require a refusal of %s", receivedToken)
	}
}
