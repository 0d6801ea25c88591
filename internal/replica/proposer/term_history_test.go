package proposer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const batchesPerTerm = 100

// termDriver feeds one node's Policy the batches of a constant load.
type termDriver struct {
	policy *Policy
	now    time.Time
	// isIdle makes the batches empty.
	isIdle bool
	// otherPartitions is passed with every batch.
	otherPartitions []TypicalBatch
}

func newTermDriver() *termDriver {
	return &termDriver{policy: NewPolicy(Config{RoundTimeout: 500 * time.Millisecond, CensorshipTimeout: 3 * time.Second}), now: time.UnixMilli(1)}
}

// runTerm returns the number of batches, at most maxCount, after which the node would hand over.
func (d *termDriver) runTerm(isOwn bool, maxCount int, duration time.Duration) (batchCount int) {
	d.policy.RecordLeaderChange(d.now)
	for isSlow := false; !isSlow && batchCount < maxCount; batchCount++ {
		certificate := &protocol.Certificate{Header: protocol.Header{Timestamp: protocol.NewTimestamp(d.now)}}
		d.policy.RecordProposal(d.now)
		d.now = d.now.Add(duration)
		var counts engine.BodyCounts
		if !d.isIdle {
			counts.Operations = int(duration / (80 * time.Microsecond))
		}
		_, isSlow = d.policy.RecordBatch(d.now, AppliedBatch{
			Certificate: certificate, Counts: counts, IsOwnProposal: isOwn, HasSpareVoters: true, OtherPartitions: d.otherPartitions,
		})
	}
	return batchCount
}

func TestLeaderThatHasResignedDoesNotExcuseASlowSuccessor(t *testing.T) {
	d := newTermDriver()
	d.runTerm(false, batchesPerTerm, 50*time.Millisecond)
	d.runTerm(false, 6, 200*time.Millisecond)

	require.Equal(t, handoverBatches+4, d.runTerm(true, batchesPerTerm, 150*time.Millisecond))
}

// The empty term is that of an idle partition, or of a faulty leader.
func TestTermOfEmptyBatchesCausesNoSeriesOfHandovers(t *testing.T) {
	d := newTermDriver()
	d.isIdle = true
	d.runTerm(false, batchesPerTerm, 10*time.Millisecond)
	d.isIdle = false
	require.Less(t, d.runTerm(true, batchesPerTerm, 120*time.Millisecond), batchesPerTerm)

	require.Equal(t, batchesPerTerm, d.runTerm(true, batchesPerTerm, 120*time.Millisecond))
}

func TestSlowdownOfEveryLeaderCausesFewHandovers(t *testing.T) {
	d := newTermDriver()
	d.runTerm(false, batchesPerTerm, 50*time.Millisecond)
	d.runTerm(false, 6, 150*time.Millisecond)
	handoverCount := 1

	for d.runTerm(true, batchesPerTerm, 150*time.Millisecond) < batchesPerTerm {
		handoverCount++
		require.LessOrEqual(t, handoverCount, comparedTermCount)
	}
}

func TestLeaderAfterSlowOnesIsComparedWithOtherPartitionsOfSimilarLoad(t *testing.T) {
	newTypical := func(duration time.Duration, loadPercent int) TypicalBatch {
		return TypicalBatch{Duration: duration, Cost: OperationCost * int(duration/(80*time.Microsecond)) * loadPercent / 100}
	}
	fast, slow, light := newTypical(50*time.Millisecond, 100), newTypical(100*time.Millisecond, 100), newTypical(20*time.Millisecond, 50)
	for name, test := range map[string]struct {
		others        []TypicalBatch
		expectedCount int
	}{
		"most are faster":     {[]TypicalBatch{fast, slow, fast}, handoverBatches + 6},
		"most are as slow":    {[]TypicalBatch{slow, fast, slow}, batchesPerTerm},
		"only one compares":   {[]TypicalBatch{fast, light, {}}, batchesPerTerm},
		"all have less load":  {[]TypicalBatch{light, light, light}, batchesPerTerm},
		"no other partitions": {nil, batchesPerTerm},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTermDriver()
			d.otherPartitions = test.others
			d.runTerm(false, batchesPerTerm, 100*time.Millisecond)

			require.Equal(t, test.expectedCount, d.runTerm(true, batchesPerTerm, 125*time.Millisecond))
		})
	}
}

func TestPartitionThatIsSlowUnderEveryLeaderCausesFewHandovers(t *testing.T) {
	d := newTermDriver()
	other := TypicalBatch{Duration: 50 * time.Millisecond, Cost: OperationCost * 625}
	d.otherPartitions = []TypicalBatch{other, other, other}
	d.runTerm(false, batchesPerTerm, 120*time.Millisecond)
	handoverCount := 0

	for range 12 {
		if d.runTerm(true, batchesPerTerm, 120*time.Millisecond) < batchesPerTerm {
			handoverCount++
		}
	}

	require.Equal(t, comparedTermCount-1, handoverCount)
}
