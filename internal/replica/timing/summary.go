package timing

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// recentSeconds is the period that Recent describes. It needs durations from minRecentSeconds of those seconds.
	recentSeconds    = 8
	minRecentSeconds = 5
)

// Step is the interval between two events of one node.
type Step struct {
	Name     string
	From, To Kind
}

// Steps lists the steps that a node can time without another node's clock.
var Steps = [...]Step{
	{"build", BuildStarted, Proposed},
	{"prepare_votes", Proposed, Locked},
	{"commit_votes", Locked, Certified},
	{"queue", ProposalReceived, ExecutionStarted},
	{"execute", ExecutionStarted, Executed},
	{"signatures", Executed, Validated},
	{"log", Certified, Logged},
	{"apply", Logged, Applied},
}

// Totals counts durations since the start of a Recorder.
type Totals struct {
	// LogWrites includes the fsync of each write.
	LogWrites Histogram
	// VoteDelays runs from the arrival of a proposal until the prepare vote is sent.
	VoteDelays Histogram
	// Steps has the indexes of the variable Steps.
	Steps [len(Steps)]Histogram
	// AwaitedVotes counts, by member, the locks and certificates of this node for which its vote was the last.
	AwaitedVotes map[protocol.PublicKey]uint64
}

func (t *Totals) add(other *Totals) {
	t.LogWrites.add(&other.LogWrites)
	t.VoteDelays.add(&other.VoteDelays)
	for index := range t.Steps {
		t.Steps[index].add(&other.Steps[index])
	}
	for member, count := range other.AwaitedVotes {
		t.addAwaitedVotes(member, count)
	}
}

func (t *Totals) addAwaitedVotes(member protocol.PublicKey, count uint64) {
	if t.AwaitedVotes == nil {
		t.AwaitedVotes = map[protocol.PublicKey]uint64{}
	}
	if !member.IsZero() {
		t.AwaitedVotes[member] += count
	}
}

func (t *Totals) addBatch(batch *Batch) {
	t.VoteDelays.addInterval(batch, ProposalReceived, PrepareSent)
	for index, step := range Steps {
		t.Steps[index].addInterval(batch, step.From, step.To)
	}
	t.addAwaitedVotes(batch.LastPrepareVoter, 1)
	t.addAwaitedVotes(batch.LastCommitVoter, 1)
}

// Recent holds typical durations of the last seconds. Each is 0 if there were too few.
type Recent struct {
	LogWrite time.Duration
	// Computation is the time in which the node executes, checks and applies a batch of another leader.
	Computation time.Duration
}

// recentMeans has the mean duration of each recent second, indexed by that second modulo recentSeconds.
type recentMeans [recentSeconds]struct {
	second     int64
	sum, count time.Duration
}

func (m *recentMeans) addDuration(now time.Time, duration time.Duration) {
	mean := &m[uint64(now.Unix())%recentSeconds]
	if mean.second != now.Unix() {
		mean.second = now.Unix()
		mean.sum, mean.count = 0, 0
	}
	mean.sum += duration
	mean.count++
}

// computeMedian weighs all seconds equally. A slow second has fewer batches, and one pause must not count for long.
func (m *recentMeans) computeMedian(now time.Time) time.Duration {
	var means []time.Duration
	for _, mean := range m {
		if mean.count > 0 && now.Unix()-mean.second < recentSeconds {
			means = append(means, mean.sum/mean.count)
		}
	}
	if len(means) < minRecentSeconds {
		return 0
	}
	slices.Sort(means)
	return means[(len(means)-1)/2]
}
