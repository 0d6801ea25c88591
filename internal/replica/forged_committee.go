package replica

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// comparison is what a committeeCheck knows of one configured validator.
type comparison uint8

const (
	// comparisonRequested follows a request for the latest change alone.
	comparisonRequested comparison = iota + 1
	comparisonEqual
	comparisonDifferent
)

// committeeCheck detects committee changes that retired governance keys have forged. Their signatures are as valid as those
// of the real ones, so only the validators of the nodes file can choose. It ends once two thirds of those have the node's committee.
type committeeCheck struct {
	config *Config
	// comparisons holds the results for the epoch record latest.
	latest      *protocol.EpochRecord
	comparisons map[protocol.PublicKey]comparison
	// verifier follows the changes of source from the trust root, so that no other source can mislead it. It may be nil.
	verifier      *protocol.Verifier
	source        protocol.PublicKey
	intervalCount int
	// err reports that the configured validators have another sequence of committees.
	err error
}

func (c *committeeCheck) countValidators(isCounted func(protocol.PublicKey) bool) (count int) {
	for _, key := range c.config.ListValidators() {
		if isCounted(key) {
			count++
		}
	}
	return count
}

func (c *committeeCheck) countConfiguredMembers(record *protocol.EpochRecord) int {
	return c.countValidators(func(key protocol.PublicKey) bool {
		_, isMember := record.FindMember(key)
		return isMember
	})
}

// exceedsThird reports whether more than a third of the configured validators have one of results.
func (c *committeeCheck) exceedsThird(results ...comparison) bool {
	count := c.countValidators(func(key protocol.PublicKey) bool { return slices.Contains(results, c.comparisons[key]) })
	return 3*count > len(c.config.ListValidators())
}

// isCommitteeSuspect reports that the nodes file may list only faulty members of the latest committee.
func (c *committeeCheck) isCommitteeSuspect() bool {
	return c.countConfiguredMembers(c.latest) <= c.latest.FaultLimit()
}

// pollValidators runs once per maintenance interval.
func (c *committeeCheck) pollValidators() {
	own := c.config.Verifier
	if c.err != nil || c.config.ListValidators == nil || own.LatestEpoch() == own.GetTrustRoot() {
		return
	}
	if c.latest != own.LatestEpoch() {
		*c = committeeCheck{config: c.config, latest: own.LatestEpoch()}
		c.comparisons = map[protocol.PublicKey]comparison{c.config.Signer.PublicKey(): comparisonEqual}
	}
	if c.intervalCount++; c.intervalCount%earlierEpochPollIntervals != 1 {
		return
	}
	undecided := slices.DeleteFunc(slices.Clone(c.config.ListValidators()), func(key protocol.PublicKey) bool { return c.comparisons[key] > comparisonRequested })
	if c.verifier = nil; len(undecided) == 0 || !c.exceedsThird(0, comparisonRequested, comparisonDifferent) && !c.isCommitteeSuspect() {
		return
	}
	c.source = undecided[c.config.Rand.IntN(len(undecided))]
	after := c.latest.Epoch - 1
	if c.comparisons[c.source] == comparisonRequested || c.isCommitteeSuspect() {
		c.verifier, _ = protocol.NewVerifier(c.config.Genesis, own.Scheme(), own.GetTrustRoot()) // That root has been validated.
		after = own.GetTrustRoot().Epoch
	}
	c.comparisons[c.source] = comparisonRequested
	c.requestChanges(after)
}

func (c *committeeCheck) requestChanges(after protocol.Epoch) {
	request := &epochRequest{after: after, replyPartition: c.config.Partition}
	c.config.Sender.Send(c.source, c.config.Partition, peer.LaneReplica, encodeMessage(kindEpochRequest, request))
}

// compareChanges sets c.err, and reports so, if valid changes contradict the node's. More than a third of the configured validators must
// have sent such changes. One suffices if they lead from a suspect committee to one of which a quorum is configured.
// The node keeps its disk, because retired keys and an outdated nodes file could otherwise make it give up the real history.
func (c *committeeCheck) compareChanges(from protocol.PublicKey, changes []protocol.EpochChange) bool {
	own := c.config.Verifier
	if c.err != nil || c.latest != own.LatestEpoch() || from != c.source {
		return false
	}
	for index := range changes {
		if change := changes[index].Block.FindCommitteeChange(); change != nil && change.Record.ComputeFingerprint() == c.latest.ComputeFingerprint() {
			c.comparisons[from] = comparisonEqual
			return false
		}
	}
	if c.verifier == nil {
		return false
	}
	previous := c.verifier.LatestEpoch()
	for index := range changes {
		header := &changes[index].Certificate.Header
		if header.Epoch != c.verifier.LatestEpoch().Epoch || own.CheckBatchRetained(header) != nil || c.verifier.AddEpochChange(&changes[index]) != nil {
			break
		}
	}
	other := c.verifier.LatestEpoch()
	if other == previous {
		return false
	}
	for epoch := own.GetTrustRoot().Epoch + 1; epoch <= min(other.Epoch, c.latest.Epoch); epoch++ {
		ownRecord, _ := own.FindEpoch(epoch)
		otherRecord, _ := c.verifier.FindEpoch(epoch)
		if ownRecord.ComputeFingerprint() == otherRecord.ComputeFingerprint() {
			continue
		}
		c.comparisons[from] = comparisonDifferent
		if c.exceedsThird(comparisonDifferent) || c.isCommitteeSuspect() && c.countConfiguredMembers(other) >= other.Quorum() {
			c.err = fmt.Errorf("the validators of nodes_file have another committee for epoch %d than this node, so retired keys have forged one: "+
				"if nodes_file is current, replace this node's data directory and progress records, and set trusted_epoch_file", epoch)
			c.config.Logger.Error("refusing reads", "error", c.err)
			return true
		}
	}
	c.requestChanges(other.Epoch)
	return false
}
