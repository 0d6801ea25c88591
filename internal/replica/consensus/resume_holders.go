package consensus

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A node must know every resume statement that has been used, or an old disk can bring back what that has discarded. After a mass
// wipe at most f members have one, so the others take it from a majority of the nodes from which they restore their data.
// That is only for the statements that no generation certifies, as before protocol version 4.

// pendingStatement is a signed resume statement with the keys of its senders.
type pendingStatement struct {
	statement         *protocol.ResumeStatement
	members, archives map[protocol.PublicKey]bool
}

// addPendingStatement returns the element of g.pending for statement, which it creates if necessary.
func (g *resumeGuard) addPendingStatement(statement *protocol.ResumeStatement) *pendingStatement {
	for _, pending := range g.pending {
		if pending.statement.HasEqualContent(statement) {
			return pending
		}
	}
	pending := &pendingStatement{statement: statement, members: map[protocol.PublicKey]bool{}, archives: map[protocol.PublicKey]bool{}}
	g.pending = append(g.pending, pending)
	return pending
}

// listDataHolders returns the intact members and the archives, this node included, if every member and archive has answered and at
// most f members are intact. Otherwise it returns nil. f faulty members cannot produce those answers unless more than f have lost their logs.
func (f *fence) listDataHolders() (holders []protocol.PublicKey) {
	if summary := f.summarizeFenceAnswers(); !summary.sufficient || !summary.fewIntact {
		return nil
	}
	for _, member := range f.config.Verifier.LatestEpoch().Members {
		if member.Key == f.key && f.intact || f.answers[member.Key].intact {
			holders = append(holders, member.Key)
		}
	}
	// An archive whose log is not intact may still have the history in a store.
	for _, archive := range f.config.ListArchives() {
		if !f.isDiskLost(archive) && !slices.Contains(holders, archive) {
			holders = append(holders, archive)
		}
	}
	return holders
}

// acceptStatementsOfDataHolders accepts each pending statement that more than half of the data holders have sent, so one node
// suffices only if it is the only one. It also removes the accepted statements from guard.pending.
func (f *fence) acceptStatementsOfDataHolders() {
	guard, verifier := &f.guard, f.config.Verifier
	switch f.state {
	case FenceQuerying:
		guard.dataHolders = f.listDataHolders()
	case FencePassed:
		guard.dataHolders = nil
	case FenceWaiting: // A statement can arrive after the fence answer of its sender.
	}
	guard.pending = slices.DeleteFunc(guard.pending, func(pending *pendingStatement) bool {
		senderCount := 0
		for _, holder := range guard.dataHolders {
			if pending.members[holder] || pending.archives[holder] {
				senderCount++
			}
		}
		if 2*senderCount > len(guard.dataHolders) && f.isHighestResumedFrom(pending.statement) {
			verifier.AcceptResumeStatement(pending.statement)
		}
		return verifier.HasResumeStatement(pending.statement)
	})
}

// isHighestResumedFrom reports whether the highest known batch is later than statement, and depends on no
// committee change that statement discards. Accepting statement then gives up neither that batch nor its committee.
func (f *fence) isHighestResumedFrom(statement *protocol.ResumeStatement) bool {
	highest := &f.highest.Header
	return highest.Timestamp >= statement.NotBefore && !slices.ContainsFunc(f.config.Verifier.ListEpochChanges(0), func(change *protocol.EpochChange) bool {
		header := &change.Certificate.Header
		return header.Epoch < highest.NextEpoch() && statement.DiscardsBatch(protocol.NewKnownBatch(header))
	})
}
