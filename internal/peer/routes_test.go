package peer

import (
	"errors"
	"testing"
)

func TestNodeWithoutAddressReceivesEveryLaneOnItsOwnConnection(t *testing.T) {
	known, unlisted := startNode(t, "test", 'a', 0), startNode(t, "test", 'b', 0, func(config *Config) { config.Address = "" })
	unlisted.SetNodes([]Node{known.entry})
	sendUntilReceived(t, unlisted, known)
	for _, lane := range []Lane{LaneBatches, LaneConsensus} {
		known.Send(unlisted.entry.Key, 0, lane, nil)
		waitUntil(t, func() bool { return len(unlisted.messages) > 0 && (<-unlisted.messages).lane == lane })
	}
}

func TestFailedDialKeepsTheRouteOfAnOpenConnection(t *testing.T) {
	for name, hasStaleEntry := range map[string]bool{"no configured address": false, "stale configured address": true} {
		t.Run(name, func(t *testing.T) {
			observer, moved := startNode(t, "test", 'a', 0), startNode(t, "test", 'b', 0)
			if hasStaleEntry {
				other := startNode(t, "test", 'c', 0)
				observer.SetNodes([]Node{{moved.entry.Info, moved.entry.Partitions, other.entry.Address}})
			}
			moved.SetNodes([]Node{observer.entry})
			sendUntilReceived(t, moved, observer)

			observer.findRemote(route{moved.entry.Key, 0}).bulk.handleDialFailure(errors.New("dial timeout"))
			sendUntilReceived(t, observer, moved)
		})
	}
}

func TestUnreachableAnnouncedAddressFallsBackToTheConfiguredOne(t *testing.T) {
	observer, other := startNode(t, "test", 'a', 0), startNode(t, "test", 'c', 0)
	translated := startNode(t, "test", 'b', 0, func(config *Config) { config.Address = other.entry.Address })
	observer.SetNodes([]Node{translated.entry})
	translated.SetNodes([]Node{observer.entry})
	sendUntilReceived(t, translated, observer)
	waitUntil(t, func() bool {
		observer.Send(translated.entry.Key, 0, LaneBatches, nil)
		return len(translated.messages) > 0
	})
}

func TestStaleConfiguredAddressIsReplacedByWhatPeersKnow(t *testing.T) {
	informed, original := startPair(t)
	original.Close()
	moved := startNode(t, "test", 'b', 0)
	moved.SetNodes([]Node{informed.entry})
	sendUntilReceived(t, moved, informed)

	restarted := startNode(t, "test", 'c', 0)
	restarted.SetNodes([]Node{informed.entry, original.entry})
	sendUntilReceived(t, restarted, informed)
	sendUntilReceived(t, restarted, moved)
}
