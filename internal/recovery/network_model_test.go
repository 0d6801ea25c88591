package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// This model explores every interleaving of batches, crashes, rollbacks, late starts and recoveries of two partitions, and asks the real
// Decide before each batch. The model of one partition shows that it can be settled on any batch that it has ever had, or report any
// other State, so each start chooses freely among those. The supply is computed from balances. See journal/recovery-rule.md.

const (
	maxModelBatches, maxModelCrashes = 4, 2
	// noBatch is the index of the empty history.
	noBatch = 0
)

// modelBatch sends one payment, whose amount is 1 << its index. Sets of payments are therefore sums, and so are accumulators.
type modelBatch struct {
	partition, parent, generation int8
	// consumedCount and ackedCount are lengths of streams. consumedAmount is the sum of the consumed payments.
	consumedCount, ackedCount int8
	consumedAmount            int16
}

type modelPhase int8

const (
	phaseDown modelPhase = iota
	phaseQuerying
	phaseInDoubt
	phaseRefused
	phaseSettled
	phaseRunning
)

var phaseStates = map[modelPhase]State{phaseInDoubt: StateInDoubt, phaseRefused: StateRefused, phaseSettled: StateSettled, phaseRunning: StatePassed}

type modelWorld struct {
	// batches starts with noBatch.
	batches                            [maxModelBatches + 1]modelBatch
	batchCount, crashCount, generation int8
	tips                               [2]int8
	phases                             [2]modelPhase
}

// listPayments returns the amounts that the history which ends with tip has sent, in order.
func (w *modelWorld) listPayments(tip int8) (amounts []int16) {
	for ; tip != noBatch; tip = w.batches[tip].parent {
		amounts = append(amounts, 1<<tip)
	}
	slices.Reverse(amounts)
	return amounts
}

func sumAmounts(amounts []int16) (sum int16) {
	for _, amount := range amounts {
		sum += amount
	}
	return sum
}

// computeSupplyChange returns, for each stream, the change of the sum of all balances once each partition has consumed what the other still offers.
func (w *modelWorld) computeSupplyChange(tips [2]int8) (changes [2]int16) {
	for source, tip := range tips {
		payments, destination := w.listPayments(tip), w.batches[tips[1-source]]
		offered := payments[min(len(payments), int(max(destination.consumedCount, w.batches[tip].ackedCount))):]
		changes[source] = destination.consumedAmount + sumAmounts(offered) - sumAmounts(payments)
	}
	return changes
}

func (w *modelWorld) isSupplyConserved() bool { return w.computeSupplyChange(w.tips) == [2]int16{} }

// modelRule is the rule under test. Its fields weaken it, to show that the model finds the errors that it should.
type modelRule struct {
	skipsCut, ignoresAccumulators, expiresWaits bool
	// deliversLostBatches lets a partition consume a payment of a lost batch also after its source has passed the cut check.
	deliversLostBatches bool
}

func (r modelRule) buildTip(w *modelWorld, id int) *Tip {
	buildPrefix := func(length int, amount int16) Prefix {
		if r.ignoresAccumulators {
			amount = 0
		}
		return Prefix{uint64(length), protocol.Hash{byte(amount)}}
	}
	batch, payments := w.batches[w.tips[id]], w.listPayments(w.tips[id])
	tip := &Tip{Outgoing: make([]Outgoing, 2), Consumed: make([]Prefix, 2)}
	tip.IsFinal = w.phases[id] == phaseSettled
	outgoing := &tip.Outgoing[1-id]
	for length := range len(payments) + 1 {
		outgoing.Proven = append(outgoing.Proven, buildPrefix(length, sumAmounts(payments[:length])))
	}
	outgoing.Acknowledged, outgoing.Sent = outgoing.Proven[batch.ackedCount], outgoing.Proven[len(payments)]
	tip.Consumed[1-id] = buildPrefix(int(batch.consumedCount), batch.consumedAmount)
	return tip
}

// listDecisions returns the decisions of members of self that hear their own validator's other node, f+1 members, both, or neither.
// The first has all the evidence.
func (r modelRule) listDecisions(w *modelWorld, self int) (decisions []Decision) {
	var tips [2]*Tip
	for id, phase := range w.phases {
		if phase >= phaseSettled {
			tips[id] = r.buildTip(w, id)
		}
	}
	for _, hears := range []struct{ own, members bool }{{true, true}, {false, true}, {true, false}, {false, false}} {
		state := phaseStates[w.phases[1-self]]
		if state == StateUnknown && r.expiresWaits {
			return []Decision{{Cause: CauseSettled}}
		}
		evidence := Evidence{
			Self: protocol.PartitionID(self), IsRunning: w.phases[self] == phaseRunning, FaultLimit: modelFaultLimit,
			Partitions: make([]Partition, 2), ChecksCut: !r.skipsCut,
		}
		evidence.Partitions[self] = Partition{Own: StateSettled, Tip: tips[self]}
		other := &evidence.Partitions[1-self]
		other.Members.Add(StatePassed) // A faulty member always says so.
		other.CheckedCount = 1
		if hears.own {
			other.Own, other.Tip = state, tips[1-self]
		}
		if hears.members && state != StateUnknown {
			other.Members[state] += modelFaultLimit + 1
		}
		if hears.members && !hears.own && decisions[0].GetAction() == Continue && tips[1-self] != nil {
			other.CheckedCount += modelFaultLimit + 1
		}
		decisions = append(decisions, Decide(&evidence))
	}
	return decisions
}

// appendBatch returns w after a batch of partition id, which consumes the payments and the ack of the other partition's batch source.
func (w modelWorld) appendBatch(id int, source int8) modelWorld {
	batch, remote := w.batches[w.tips[id]], w.batches[source]
	// As in version 4, a range must extend the consumed prefix, and an ack must match the own one.
	if offered := w.listPayments(source); int(batch.consumedCount) <= len(offered) && sumAmounts(offered[:batch.consumedCount]) == batch.consumedAmount {
		batch.consumedCount, batch.consumedAmount = int8(len(offered)), sumAmounts(offered)
	}
	if own := w.listPayments(w.tips[id]); int(remote.consumedCount) <= len(own) && sumAmounts(own[:remote.consumedCount]) == remote.consumedAmount {
		batch.ackedCount = max(batch.ackedCount, remote.consumedCount)
	}
	batch.partition, batch.parent, batch.generation = int8(id), w.tips[id], w.generation
	w.batchCount++
	w.batches[w.batchCount], w.tips[id], w.phases[id] = batch, w.batchCount, phaseRunning
	return w
}

// listBatches returns the batches of partition id that no recovery has discarded.
func (w *modelWorld) listBatches(id int) []int8 {
	batches := []int8{noBatch}
	for index := int8(1); index <= w.batchCount; index++ {
		if batch := w.batches[index]; int(batch.partition) == id && batch.generation == w.generation {
			batches = append(batches, index)
		}
	}
	return batches
}

// applyRecovery returns w at the latest cut that Decide accepts, in a new generation.
func (r modelRule) applyRecovery(w modelWorld) modelWorld {
	w.phases = [2]modelPhase{phaseSettled, phaseSettled}
	for decision := r.listDecisions(&w, 0)[0]; decision.GetAction() != Continue; decision = r.listDecisions(&w, 0)[0] {
		shortened := 1 - decision.Partition
		w.tips[shortened] = w.batches[w.tips[shortened]].parent
	}
	w.generation++
	for _, tip := range w.tips {
		for ; tip != noBatch; tip = w.batches[tip].parent {
			w.batches[tip].generation = w.generation
		}
	}
	return w
}

// listSuccessors returns an error if w violates a property.
func (r modelRule) listSuccessors(w modelWorld) (successors []modelWorld, _ error) {
	areBothSettled, needsGovernance := min(w.phases[0], w.phases[1]) >= phaseSettled, false
	for id, phase := range w.phases {
		next := w
		if next.phases[id] = phaseDown; phase != phaseDown && w.crashCount < maxModelCrashes {
			next.crashCount++
			successors = append(successors, next)
		}
		for next = w; phase < phaseSettled && next.phases[id] < phaseSettled; {
			next.phases[id]++
			for _, next.tips[id] = range w.listBatches(id) {
				successors = append(successors, next)
			}
		}
		if phase < phaseSettled {
			continue
		}
		decisions := r.listDecisions(&w, id)
		mayVote := slices.ContainsFunc(decisions, func(d Decision) bool { return d.GetAction() == Continue })
		switch action := decisions[0].GetAction(); {
		case phase == phaseSettled && mayVote && (!areBothSettled || !w.isSupplyConserved()):
			return nil, fmt.Errorf("cold partition %d votes in %+v", id, w)
		case areBothSettled && w.isSupplyConserved() && (action != Continue || phase == phaseSettled && decisions[1].GetAction() != Continue):
			return nil, fmt.Errorf("partition %d does not resume unattended in %+v", id, w)
		case w.phases[1-id] <= phaseQuerying && action == NeedsGovernance:
			return nil, fmt.Errorf("partition %d demands governance because of missing answers in %+v", id, w)
		case phaseStates[w.phases[1-id]].IsUnsettled() && action == Continue:
			return nil, fmt.Errorf("partition %d is not suspended in %+v", id, w)
		case action == NeedsGovernance:
			needsGovernance = true
		}
		if !mayVote || w.batchCount == maxModelBatches {
			continue
		}
		sources := []int8{noBatch} // Delivery can be slow.
		// A member rejects the earlier headers of a cold partition before it gives that partition its tip.
		if r.deliversLostBatches || w.phases[1-id] != phaseRunning {
			sources = w.listBatches(1 - id)
		} else {
			sources = append(sources, w.tips[1-id])
		}
		for _, source := range sources {
			successors = append(successors, w.appendBatch(id, source))
		}
	}
	if w.phases == [2]modelPhase{phaseRunning, phaseRunning} && !w.isSupplyConserved() && !needsGovernance {
		return nil, fmt.Errorf("the supply has changed unnoticed in %+v", w)
	}
	if needsGovernance {
		recovered := r.applyRecovery(w)
		if !recovered.isSupplyConserved() {
			return nil, fmt.Errorf("a recovery changes the supply in %+v", recovered)
		}
		if w.generation == 0 {
			successors = append(successors, recovered)
		}
	}
	return successors, nil
}

func (r modelRule) exploreWorlds() (worldCount int, _ error) {
	queue := []modelWorld{{phases: [2]modelPhase{phaseRunning, phaseRunning}}}
	isSeen := map[modelWorld]bool{queue[0]: true}
	for ; len(queue) > 0; queue = queue[1:] {
		successors, err := r.listSuccessors(queue[0])
		if err != nil {
			return len(isSeen), err
		}
		for _, successor := range successors {
			if !isSeen[successor] {
				isSeen[successor] = true
				queue = append(queue, successor)
			}
		}
	}
	return len(isSeen), nil
}

func TestNoMixOfRollbacksAndLateStartsChangesTheSupply(t *testing.T) {
	t.Parallel()
	worldCount, err := modelRule{}.exploreWorlds()
	require.NoError(t, err)
	t.Logf("%d states", worldCount)
}

func TestModelFindsTheErrorOfEachWeakerRule(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]modelRule{
		"no cut check":      {skipsCut: true},
		"lengths only":      {ignoresAccumulators: true},
		"waits that expire": {expiresWaits: true},
		"late proofs":       {deliversLostBatches: true},
	} {
		_, err := rule.exploreWorlds()
		require.Error(t, err, name)
	}
}
