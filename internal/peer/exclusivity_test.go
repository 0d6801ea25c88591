package peer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestOwnKeyIsADuplicateOnlyOnTheReportsOfMoreThanFValidators(t *testing.T) {
	verifier := protocoltest.NewCommittee(4, 1).NewVerifier(t)
	original, duplicate := startMember(t, verifier, "member-0-0"), startMember(t, verifier, "member-0-0")
	for index, name := range []string{"archive", "member-0-1", "member-0-2"} {
		reporter := startMember(t, verifier, name)
		reporter.entry.Archive = name == "archive"
		original.SetNodes([]Node{reporter.entry})
		duplicate.SetNodes([]Node{reporter.entry})
		sendUntilReceived(t, original, reporter)
		failureCount := duplicate.Status().DialFailures
		duplicate.Send(reporter.entry.Key, 0, LaneConsensus, nil)
		waitUntil(t, func() bool { return duplicate.Status().DialFailures > failureCount })
		require.Equal(t, index == 2, len(duplicate.Status().DuplicateKeys) > 0, fmt.Sprint("after the report of ", name))
	}
}
