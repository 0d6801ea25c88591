package consensus

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random schedules")
	seedCount = flag.Uint64("seed-count", 12, "number of random schedules per committee size and fault profile")
)

const (
	faultsPerSchedule = 25
	// recoveryTimeout covers the long fence grace and several maximum round timeouts.
	recoveryTimeout = 3 * time.Minute
)

// faultProfile selects the faults that a schedule draws besides message loss,
// delay, duplication, network cuts, pauses, crashes and clock skew.
type faultProfile string

const (
	// profileDiskLoss has up to f wiped or rolled-back members, and epoch switches.
	profileDiskLoss faultProfile = "disk-loss"
	// profileByzantine has one Byzantine member, and up to f-1 members with disk loss.
	profileByzantine faultProfile = "byzantine"
	// profileMassWipe wipes one member less than a quorum, which needs no margin.
	profileMassWipe faultProfile = "mass-wipe"
)

// schedule draws faults within the fault model of its profile.
type schedule struct {
	*cluster
	profile faultProfile
	backups map[*node]disk
	// recovering has the nodes that lost data and have not passed their fence since.
	recovering []*node
	counters   Counters
}

func newSchedule(seed uint64, memberCount int, profile faultProfile) *schedule {
	observerCount := 0
	if profile == profileDiskLoss {
		observerCount = 2
	}
	s := &schedule{cluster: newCluster(seed, memberCount, observerCount), profile: profile, backups: map[*node]disk{}}
	s.timing.LongFenceGrace = time.Second
	s.changeEpochs(func(record *protocol.EpochRecord) { record.LeaderTerm = 2 * time.Second })
	s.proposalOptions.ForcesTree, s.proposalOptions.SplitSpareVoters = seed%2 == 1, int(seed/2%2)
	s.batchInterval, s.duplicateProbability = 200*time.Millisecond, 0.02
	for _, n := range s.nodes {
		n.clockOffset = s.drawDuration(400 * time.Millisecond)
	}
	return s
}

func (s *schedule) runSchedule() error {
	s.startStoppedNodes()
	if err := s.runUntilVoting(recoveryTimeout); err != nil {
		return err
	}
	if s.profile == profileByzantine {
		s.corruptMember(s.drawNode())
	}
	faults := []func(){
		s.changeNetwork, s.cutNetwork, s.healNetwork, s.healNetwork, s.pauseNode, s.killNodes,
		s.startStoppedNodes, s.startStoppedNodes, s.loseDisks, s.loseDisks, s.hideCertificate, s.switchEpoch,
		s.hideBareQuorumCertificate, s.loseDisksInStalledRound,
	}
	for range faultsPerSchedule {
		if n := s.drawNode(); !slices.Contains(s.recovering, n) {
			s.backups[n] = n.disk.createBackup()
		}
		faults[s.random.IntN(len(faults))]()
		s.runFor(s.drawDuration(time.Second))
		s.addCounters()
	}
	s.healNetwork()
	s.startStoppedNodes()
	return s.runUntilVoting(recoveryTimeout)
}

func (s *schedule) drawNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

// addCounters keeps the highest value that any Machine has reached.
func (s *schedule) addCounters() {
	for _, n := range s.nodes {
		if n.machine != nil {
			s.counters.LockAdoptions = max(s.counters.LockAdoptions, n.machine.counters.LockAdoptions)
			s.counters.Reproposals = max(s.counters.Reproposals, n.machine.counters.Reproposals)
			s.counters.BodyRequests = max(s.counters.BodyRequests, n.machine.counters.BodyRequests)
		}
	}
}

// corruptMember runs two processes with the member's key, so that it equivocates.
// Both ignore their fence, claim to be intact and forget their lock in each round.
func (s *schedule) corruptMember(member *node) {
	member.byzantine = true
	twin := &node{cluster: s.cluster, index: len(s.nodes), signer: member.signer, byzantine: true}
	s.nodes, s.recovering = append(s.nodes, twin), []*node{member}
	s.afterInput = func(n *node) {
		m := n.machine
		if n.byzantine {
			m.fence.passFence()
			if m.locks.lock != nil && m.locks.lock.Round < m.position.Round {
				m.locks.lock = nil
				clear(m.locks.offered)
			}
		}
	}
	twin.startProcess()
}

func (s *schedule) changeNetwork() {
	s.lossProbability, s.maxDelay = s.random.Float64()*0.4, s.drawDuration(150*time.Millisecond)
}

func (s *schedule) cutNetwork() {
	for _, n := range s.nodes {
		n.side = s.random.IntN(4) / 3
	}
}

func (s *schedule) healNetwork() {
	s.lossProbability, s.maxDelay = 0, 4*time.Millisecond
	for _, n := range s.nodes {
		n.side = 0
	}
}

func (s *schedule) pauseNode() { s.drawNode().pausedUntil = s.now.Add(s.drawDuration(2 * time.Second)) }

func (s *schedule) killNodes() {
	for range 1 + s.random.IntN(2)*s.random.IntN(2*len(s.nodes)) {
		s.drawNode().killProcess()
	}
}

// loseDisks wipes or rolls back as many nodes as the profile allows.
func (s *schedule) loseDisks() {
	s.recovering = slices.DeleteFunc(s.recovering, func(n *node) bool {
		return !n.byzantine && n.machine != nil && n.machine.Fence() == FencePassed &&
			n.disk.getHeight() > n.machine.fence.proven.Height+1
	})
	limit := s.records[0].FaultLimit()
	if s.profile == profileMassWipe {
		limit = s.records[0].Quorum() - 1
	}
	for _, index := range s.random.Perm(len(s.nodes))[:limit] {
		n := s.nodes[index]
		if !slices.Contains(s.recovering, n) && !n.byzantine {
			if len(s.recovering) == limit {
				continue
			}
			s.recovering = append(s.recovering, n)
		}
		replacement := disk{}
		backup := s.backups[n]
		if s.profile != profileMassWipe && s.random.IntN(2) == 0 {
			replacement = backup.createBackup()
		}
		n.restartWithDisk(replacement)
	}
}

// loseDisksInStalledRound keeps a round open after its prepare votes, so that nodes
// return to a position at which they have signed.
func (s *schedule) loseDisksInStalledRound() {
	s.restoreProgress()
	previous := s.filter
	s.filter = func(from, to *node, sent message) bool {
		return sent.getKind() != kindLock && sent.getKind() != kindTimeout && (previous == nil || previous(from, to, sent))
	}
	s.runFor(2 * s.batchInterval)
	s.loseDisks()
	s.runFor(time.Second)
	s.filter = previous
}

func (s *schedule) restoreProgress() {
	s.healNetwork()
	s.startStoppedNodes()
	s.runBatches(3, 5*time.Second)
}

// hideCertificate isolates a leader as it releases a certificate, and then loses disks.
func (s *schedule) hideCertificate() {
	s.isolateNextCertificate()
	s.loseDisks()
	s.runFor(s.drawDuration(2 * time.Second))
}

// hideBareQuorumCertificate does the same while f members are cut off, so that they
// hold no lock, and then reconnects them.
func (s *schedule) hideBareQuorumCertificate() {
	s.restoreProgress()
	for _, index := range s.random.Perm(len(s.nodes))[:s.records[0].FaultLimit()] {
		s.nodes[index].side = 1
	}
	s.isolateNextCertificate()
	s.loseDisks()
	s.healNetwork()
	s.startStoppedNodes()
}

// isolateNextCertificate runs until a leader forms a commit certificate, which
// reaches nobody, and kills that leader before the certificate is durable.
func (c *cluster) isolateNextCertificate() (leader *node, certificate *protocol.Certificate) {
	previous, height := c.filter, c.certifiedHeight
	c.filter = func(from, to *node, sent message) bool {
		if commit, ok := sent.(*commitMessage); ok && commit.Header.Height > height {
			leader, certificate = from, &commit.Certificate
			return false
		}
		return previous == nil || previous(from, to, sent)
	}
	if c.runUntil(2*time.Second, func() bool { return leader != nil }) {
		leader.killProcess()
	}
	c.filter = previous
	return leader, certificate
}

// switchEpoch creates the next epoch once the current one has certified a batch.
func (s *schedule) switchEpoch() {
	if s.certified[s.certifiedHeight].Header.Epoch == s.targetEpoch && int(s.targetEpoch)+1 < len(s.records) {
		s.targetEpoch++
	}
}

func TestRandomSchedulesAreSafeAndLive(t *testing.T) {
	t.Parallel()
	for _, profile := range []faultProfile{profileDiskLoss, profileByzantine, profileMassWipe} {
		for _, memberCount := range []int{4, 5, 7} {
			t.Run(fmt.Sprintf("%s/%d", profile, memberCount), func(t *testing.T) {
				t.Parallel()
				var counters Counters
				for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
					s := newSchedule(seed, memberCount, profile)
					s.counters = counters
					require.NoError(t, s.runSchedule(), "seed %d", seed)
					counters = s.counters
				}
				require.Positive(t, counters.LockAdoptions)
				require.Positive(t, counters.Reproposals)
				require.Positive(t, counters.BodyRequests)
			})
		}
	}
}

func TestRandomSchedulesAreReproducible(t *testing.T) {
	t.Parallel()
	first, second := newSchedule(1, 7, profileDiskLoss), newSchedule(1, 7, profileDiskLoss)
	require.NoError(t, errors.Join(first.runSchedule(), second.runSchedule()))
	require.Equal(t, first.votes, second.votes)
	require.Equal(t, first.events.nextSequence, second.events.nextSequence)
}

func TestRandomSchedulesDetectRemovedRules(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		profile    faultProfile
		removeRule func(*cluster)
		expected   error
	}{
		"no signing fence": {profileDiskLoss, removeSigningFence, errDoubleVote},
		"no read fence":    {profileDiskLoss, removeReadFence, errBackwardRead},
		"no lock adoption": {profileMassWipe, removeLockAdoption, errFork},
		"no locking rule":  {profileDiskLoss, removeLockingRule, errLockBroken},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				s := newSchedule(seed, 4, test.profile)
				test.removeRule(s.cluster)
				if errors.Is(s.runSchedule(), test.expected) {
					t.Logf("detected by seed %d", seed)
					return
				}
			}
			require.Failf(t, "violation not detected", "expected %v", test.expected)
		})
	}
}

func removeSigningFence(c *cluster) {
	c.afterInput = func(n *node) {
		if n.machine.Fence() == FenceWaiting {
			n.machine.fence.passFence()
		}
	}
}

func removeReadFence(c *cluster) {
	c.afterInput = func(n *node) { c.checkRead(n, n.disk.getHeight()) }
}

// removeLockAdoption removes the lock from every timeout, so that there is none to adopt.
func removeLockAdoption(c *cluster) {
	c.filter = func(_, _ *node, sent message) bool {
		if timeout, ok := sent.(*timeoutMessage); ok {
			timeout.lock = nil
		}
		return true
	}
}

func removeLockingRule(c *cluster) {
	c.afterInput = func(n *node) {
		if m := n.machine; m.round.vote != nil && m.round.vote.phase == protocol.PhaseCommit {
			m.locks.lock = nil
			clear(m.locks.offered)
		}
	}
}
