package deploy

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// selectCommittee returns the latest known committee: reported or unconfirmed, which may be nil, the trusted
// epoch of directory, or that of genesis. It refuses one that could have a retired key.
func selectCommittee(
	directory string, genesis *protocol.Genesis, entries []netdir.Node, reported, unconfirmed *protocol.EpochRecord,
) (*protocol.EpochRecord, error) {
	const advice = `write the current epoch to ` + netdir.TrustedEpochFile + ` with "cairn committee show --output"`
	trusted, err := netdir.ReadTrustedEpoch(directory)
	if err != nil {
		return nil, err
	}
	committee := cmp.Or(reported, unconfirmed, trusted, &genesis.Committee)
	if !slices.ContainsFunc(entries, func(entry netdir.Node) bool { return !entry.Archive }) {
		if reported == nil && trusted == nil && time.Now().After(genesis.LaunchDeadline.Time()) {
			return nil, fmt.Errorf("the launch window has ended, so keys of the genesis committee may have been retired: %s", advice)
		}
		return committee, nil
	}
	for _, member := range committee.Members {
		if !slices.ContainsFunc(entries, func(entry netdir.Node) bool { return entry.Key == member.Key }) {
			return nil, fmt.Errorf("the key of %q in epoch %d is not in %s and may have been retired: %s, or add the member's entry",
				member.Name, committee.Epoch, netdir.NodesFile, advice)
		}
	}
	for _, entry := range entries {
		if _, isMember := committee.FindMember(entry.Key); !isMember && !entry.Archive && reported == nil {
			return nil, fmt.Errorf("%q in %s is no member of epoch %d and may have joined since: %s, or remove its entry",
				entry.Name, netdir.NodesFile, committee.Epoch, advice)
		}
	}
	return committee, nil
}
