package v4

import (
	"cmp"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// inboxSurveyInterval is the time between two surveys, and the least age of a message that one reports.
const inboxSurveyInterval = time.Second

// inboxSurvey finds the chains whose parked messages are overdue. It reads the inbox's pages outside the loop.
type inboxSurvey struct {
	startTime time.Time
	isRunning bool
	overdue   []engine.ParkedChain
}

// DescribeInbox implements engine.StreamReader.
func (r *reader) DescribeInbox() engine.InboxStatus {
	if r.state.partition == nil || r.state.partition.Inbox().Count() == 0 {
		r.survey.overdue = nil
		return engine.InboxStatus{}
	}
	r.survey.startIfDue(r.state)
	return engine.InboxStatus{ParkedMessages: r.state.partition.Inbox().Count(), Overdue: r.survey.overdue}
}

func (s *inboxSurvey) startIfDue(state *chainState) {
	loop, parked := state.config.Loop, state.partition.Inbox()
	if s.isRunning || state.isClosed || loop.Now().Sub(s.startTime) < inboxSurveyInterval {
		return
	}
	s.startTime = loop.Now()
	latest := protocol.NewTimestamp(s.startTime.Add(-inboxSurveyInterval))
	// The local time counts while no batch is certified, and the certified time while that is ahead.
	latest = max(latest, state.certificate.Header.Timestamp.Add(-inboxSurveyInterval))
	ids := parked.ListWaitingSince(latest)
	chains := make([]engine.ParkedChain, min(len(ids), engine.MaxOverdueChains))
	for index := range chains {
		chains[index] = engine.ParkedChain{Chain: ids[index], MessageCount: parked.CountMessages(ids[index])}
	}
	if len(chains) == 0 {
		s.overdue = nil
		return
	}
	messages := parked.Map()
	var err error
	s.isRunning = true
	loop.Offload(func() { chains, err = selectOverdue(messages, chains, latest) }, func() {
		s.isRunning = false
		if err == nil { // A later save may have deleted a page. An execution reports a damaged one.
			s.overdue = chains
		}
	})
}

// selectOverdue returns, oldest first, those of chains that have a message that was parked no later than latest.
func selectOverdue(messages merkle.Map, chains []engine.ParkedChain, latest protocol.Timestamp) (overdue []engine.ParkedChain, _ error) {
	for _, chain := range chains {
		oldest, found, err := inbox.ReadOldest(messages, chain.Chain, nil)
		if err != nil {
			return nil, err
		}
		if found && oldest.ParkTime <= latest {
			chain.OldestTime, chain.OldestSender = oldest.ParkTime, oldest.Sender
			overdue = append(overdue, chain)
		}
	}
	slices.SortStableFunc(overdue, func(a, b engine.ParkedChain) int { return cmp.Compare(a.OldestTime, b.OldestTime) })
	return overdue, nil
}
