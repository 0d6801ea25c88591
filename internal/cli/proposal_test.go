package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestSignerSeesTheLeaderTerm(t *testing.T) {
	var output strings.Builder
	printEpochRecord(&output, &protocol.EpochRecord{ProtocolVersion: protocol.Version2, LeaderTerm: time.Hour})
	require.Contains(t, output.String(), "leader term\t1h0m0s\n")
}
