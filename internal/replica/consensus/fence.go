package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// successorGraceFactor, times ShortFenceGrace, covers a heartbeat interval, a redial delay and a handshake.
const successorGraceFactor = 4

// fence keeps a node from signing where an earlier incarnation may have signed.
// A node cannot tell a current disk from a restored backup, so every start
// establishes a fence.
//
// If (h, r) is the highest position that a sufficient set of members proves, an
// earlier incarnation signed at most up to (h, r+1), or at (h+1, 0). The node
// votes at height h+2 and above without condition, and in the remaining rounds of
// heights h and h+1 after it has adopted a lock.
type fence struct {
	*view
	locks    *lockSet
	timeouts *timeoutSet

	state FenceState
	// proven is the highest position that the answers prove.
	proven Position
	// intact is false from a start with an empty, damaged or old log until the node passes its fence.
	intact bool
	// adopted reports that the node has adopted a lock at the current height.
	adopted bool
	// unlocked holds the members that have answered the current round's timeout request with purposeNoLock.
	unlocked protocol.MemberSet
	// nonces holds the nonce of each member's latest query, by member index.
	nonces []Nonce
	// answers is used only in FenceQuerying.
	answers    map[protocol.PublicKey]peerAnswer
	statements map[protocol.PublicKey]*protocol.LostDiskStatement
	guard      resumeGuard
	progress   progressCheck
	// storedTipHash is the header hash of the tip that MarkTipFromStore has marked, or zero.
	storedTipHash protocol.Hash
	// storedEnd is the batch of SetStoredEnd, or a zero record.
	storedEnd ProgressRecord

	queryTime, broadcastTime time.Time
	// sufficientTime is when the answers became sufficient, or zero.
	sufficientTime time.Time
	firstLaunch    bool
	// delayCause is the latest result of Config.DescribeFenceDelay for sufficient answers.
	delayCause string
	// err is why sufficient answers do not establish the fence, and cause its type.
	err   error
	cause recovery.Cause
	// isHeld is the argument of HoldFence.
	isHeld    bool
	startTime time.Time
	// judgedHeight is the highest certified height that the fence has accepted since it was established.
	judgedHeight protocol.BatchHeight
	// awaitedHeight is the highest height that a peer needs certified to pass its fence.
	awaitedHeight protocol.BatchHeight
}

// peerAnswer is what a peer says of itself in a fence answer or a timeout.
type peerAnswer struct {
	received, intact, passed, authorized bool
	// height is that of the fence answer's certificate, and isRelayed the result of fenceAnswer.isCertificateRelayed.
	height    protocol.BatchHeight
	isRelayed bool
}

// answerSummary summarizes the answers of one committee.
type answerSummary struct {
	sufficient bool
	// counts is that of the committee that owns the highest position.
	counts recovery.Answers
	// confirmed reports that all members answered, or f+1 that passed their own fence.
	confirmed bool
	// fewIntact reports that at most f of the members that answered are intact.
	fewIntact bool
	// anyIntact, anyPassed and anyAuthorized report that some member answered so.
	anyIntact, anyPassed, anyAuthorized bool
	// awaitsNonMembers reports that a configured validator, which may be in a later committee, has not answered.
	awaitsNonMembers bool
	missing          []protocol.PublicKey
}

// describeWait says why the missing answers are needed.
func (s *answerSummary) describeWait() string {
	switch {
	case s.sufficient:
		return "the node proceeds without them when the fence grace period ends"
	case s.awaitsNonMembers:
		return "the members cannot tell whether their committee has grown, so every validator in the nodes file must answer"
	case s.fewIntact && !s.anyPassed:
		return "no member has stayed up and at most f of the members that answered are intact, so every member and archive must answer"
	case s.fewIntact:
		return "at most f of the members that answered are intact, so every member and archive must answer"
	case !s.anyPassed:
		return "no member has stayed up, so a quorum and every archive must answer"
	default:
		return "a quorum of members must answer"
	}
}

func newFence(shared *view, locks *lockSet, timeouts *timeoutSet) fence {
	return fence{
		view: shared, locks: locks, timeouts: timeouts,
		state:      FenceQuerying,
		startTime:  shared.now,
		answers:    map[protocol.PublicKey]peerAnswer{},
		statements: map[protocol.PublicKey]*protocol.LostDiskStatement{},
	}
}

func (f *fence) startEpoch() { f.nonces = make([]Nonce, len(f.committee.keys)) }

func (f *fence) startHeight() {
	f.adopted = false
	f.saveWitnessedEpochEnd()
}

func (f *fence) startRound() { f.unlocked = protocol.MemberSet{} }

func (f *fence) awaitsBatch() bool {
	return f.state == FenceWaiting && f.highest.Header.Height <= f.proven.Height
}

// isDiskLost reports whether a valid statement replaces the answer of peer. A
// first launch needs every member and archive, whatever statements exist.
func (f *fence) isDiskLost(peer protocol.PublicKey) bool {
	statement := f.statements[peer]
	return statement != nil && protocol.NewTimestamp(f.now) <= statement.NotAfter && f.highest.Header.Height > 0
}

// summarizeAnswers judges the answers of record's members, this node included.
func (f *fence) summarizeAnswers(record *protocol.EpochRecord, getAnswer func(member int) peerAnswer) answerSummary {
	var summary answerSummary
	counts := &summary.counts
	for index, member := range record.Members {
		answer := peerAnswer{received: true, intact: f.intact}
		if member.Key != f.key {
			answer = getAnswer(index)
		}
		if !answer.received && !f.isDiskLost(member.Key) {
			summary.missing = append(summary.missing, member.Key)
		}
		if answer.intact {
			counts.IntactCount++
		}
		if answer.passed {
			counts.PassedCount++
		}
		summary.anyAuthorized = summary.anyAuthorized || answer.authorized
	}
	counts.FaultLimit, counts.MissingCount = record.FaultLimit(), len(summary.missing)
	summary.sufficient = counts.IsSufficient()
	summary.confirmed = counts.MissingCount == 0 || counts.IsRunning()
	summary.fewIntact = counts.HasFewIntact()
	summary.anyIntact = counts.IntactCount > 0
	summary.anyPassed = counts.PassedCount > 0
	return summary
}

// summarizeFenceAnswers judges the fence answers in the committee that owns the
// highest position. While a committee change is pending, it judges them in the
// next committee too: that committee may have advanced on a certificate for the
// switch that no answerer from the old one has seen.
func (f *fence) summarizeFenceAnswers() answerSummary {
	latest := f.getLatestEpoch()
	first := f.highest.Header.NextEpoch()
	// Every partition reaches an epoch before the next one is created.
	total := answerSummary{sufficient: first <= latest && first+1 >= latest, confirmed: true}
	if !total.sufficient {
		first = latest
	}
	for epoch := first; epoch <= latest; epoch++ {
		record, known := f.config.Verifier.FindEpoch(epoch)
		if !known {
			total.sufficient = false
			continue
		}
		summary := f.summarizeAnswers(record, func(member int) peerAnswer { return f.answers[record.Members[member].Key] })
		if epoch == first {
			total.counts = summary.counts
		}
		total.sufficient = total.sufficient && summary.sufficient
		total.confirmed = total.confirmed && summary.confirmed
		total.fewIntact = total.fewIntact || summary.fewIntact
		total.anyIntact = total.anyIntact || summary.anyIntact
		total.anyPassed = total.anyPassed || summary.anyPassed
		total.anyAuthorized = total.anyAuthorized || summary.anyAuthorized
		for _, key := range summary.missing {
			if !slices.Contains(total.missing, key) {
				total.missing = append(total.missing, key)
			}
		}
	}
	// A restored backup counts as intact, so unless a member has stayed up, only an
	// archive can show that the members are behind.
	needsArchives := total.fewIntact || !total.anyPassed
	for _, archive := range f.config.ListArchives() {
		if archive != f.key && !f.answers[archive].received && !f.isDiskLost(archive) {
			total.missing = append(total.missing, archive)
			total.sufficient = total.sufficient && !needsArchives
		}
	}
	for _, validator := range f.listPossibleSuccessors(total.anyPassed) {
		if !f.answers[validator].received && !f.isDiskLost(validator) && !slices.Contains(total.missing, validator) {
			total.missing = append(total.missing, validator)
			total.sufficient, total.awaitsNonMembers = false, true
		}
	}
	return total
}

// listPossibleSuccessors returns the configured validators outside the latest known committee, if only they can show that
// it has changed. That is so for a sole member, and if they could form a committee that tolerates the rollback of this one's quorum.
func (f *fence) listPossibleSuccessors(anyPassed bool) []protocol.PublicKey {
	record := f.config.Verifier.LatestEpoch()
	if _, isMember := record.FindMember(f.key); !isMember || anyPassed || f.config.ListValidators == nil {
		return nil
	}
	var others []protocol.PublicKey
	for _, validator := range f.config.ListValidators() {
		if _, isMember := record.FindMember(validator); !isMember && !slices.Contains(others, validator) {
			others = append(others, validator)
		}
	}
	if len(record.Members) > 1 && len(record.Members)+len(others) <= 3*record.Quorum() {
		return nil
	}
	return others
}

// mayHaveUnknownSuccessors reports a committee that tolerates no fault, so that the machine images of
// its members can hide a later one. The members of that one dial this node and present the committee change.
func (f *fence) mayHaveUnknownSuccessors() bool {
	record := f.config.Verifier.LatestEpoch()
	_, isMember := record.FindMember(f.key)
	return isMember && record.FaultLimit() == 0
}

// passIfCleared passes the fence at a height where no earlier incarnation can have signed.
func (f *fence) passIfCleared() {
	if f.state == FenceWaiting && f.position.Height >= f.proven.Height+2 {
		f.passFence()
	}
}

// restartQueryIfOutdated returns a held fence to FenceQuerying if a batch from before the start appears above those of its
// answers, as from a disk or a store that returns late. That batch needs a witness like any other, and must not pass the fence.
func (f *fence) restartQueryIfOutdated() {
	highest := &f.highest.Header
	if f.state != FenceWaiting || highest.Height <= f.judgedHeight {
		return
	}
	f.judgedHeight = highest.Height
	isLocked := f.locks.lock != nil && f.locks.lock.hash == f.highest.hash
	if f.isHeld && !isLocked && highest.Timestamp.Time().Before(f.startTime) {
		f.state, f.sufficientTime, f.adopted = FenceQuerying, time.Time{}, false
	}
}

// establishFence reports whether the answers have ended FenceQuerying. Otherwise it repeats the query when that is due.
func (f *fence) establishFence() bool {
	timing := &f.config.Timing
	f.detectReplacedRecord()
	summary := f.summarizeFenceAnswers()
	firstLaunch := f.highest.Header.Height == 0
	f.err = nil
	usesAuthorization := false
	if summary.sufficient {
		usesAuthorization, f.err = f.checkContinuation(&summary)
	} else {
		f.err = f.checkEpochReached(&summary)
	}
	if !summary.sufficient || f.err != nil {
		f.sufficientTime = time.Time{}
	} else if f.sufficientTime.IsZero() {
		f.sufficientTime = f.now
	}
	grace := timing.LongFenceGrace
	if len(summary.missing) == 0 {
		grace = 0
		if !firstLaunch && !summary.anyPassed && f.mayHaveUnknownSuccessors() {
			grace = successorGraceFactor * timing.ShortFenceGrace
		}
	} else if summary.confirmed {
		grace = timing.ShortFenceGrace
	}
	f.delayCause = ""
	if !f.sufficientTime.IsZero() && f.config.DescribeFenceDelay != nil {
		f.delayCause = f.config.DescribeFenceDelay(&f.highest.Header, f.guard.hasRunningMembers)
	}
	if f.sufficientTime.IsZero() || !f.isDue(f.sufficientTime.Add(grace)) || f.delayCause != "" {
		f.sendFenceQuery(summary.missing)
		return false
	}

	f.raisePosition(f.position)
	if summary.fewIntact || f.proven.Height < f.progress.Record.Height {
		// A member that answered with an empty or old disk may have got a later one since.
		f.raisePosition(f.getKnownPosition())
	}
	// A higher position can only have come from a retired committee's certificate,
	// which a certificate of a later epoch has replaced since.
	f.proven.Height = min(f.proven.Height, f.highest.Header.Height+2)
	if usesAuthorization {
		f.guard.authorizedHeight = f.proven.Height
	}
	f.state = FenceWaiting
	f.firstLaunch = firstLaunch
	f.saveWitnessedEpochEnd()
	f.judgedHeight = f.highest.Header.Height
	clear(f.answers)
	clear(f.progress.peerRecords)
	clear(f.progress.peerLocks)
	return true
}

// sendFenceQuery repeats the query to the missing peers, and less often to all
// peers, which may include a committee that this node does not know yet.
func (f *fence) sendFenceQuery(missing []protocol.PublicKey) {
	if !f.startInterval(&f.queryTime, f.config.Timing.RetransmitInterval) {
		return
	}
	query := &fenceQuery{nonce: f.config.Nonce}
	if f.startInterval(&f.broadcastTime, f.config.Timing.ReportInterval) {
		f.broadcastImmediately(query)
	} else {
		f.sendImmediately(query, missing...)
	}
}

func (f *fence) raisePosition(position Position) {
	if position.Compare(f.proven) > 0 {
		f.proven = position
	}
}

func (f *fence) passFence() {
	f.state = FencePassed
	f.stateChanged = f.stateChanged || !f.intact
	f.intact = true
}

// recordNonce reports whether nonce is new for member, which has then restarted.
func (f *fence) recordNonce(member protocol.MemberIndex, nonce Nonce) bool {
	isNew := f.nonces[member] != nonce
	f.nonces[member] = nonce
	return isNew
}

func (f *fence) answerQuery(from protocol.PublicKey, query *fenceQuery) {
	answer := &fenceAnswer{
		nonce: query.nonce, intact: f.intact, passed: f.state == FencePassed,
		authorized:  f.claimsAuthorization(),
		latestEpoch: f.getLatestEpoch(), certificate: *f.highest.Certificate, recorded: f.listRecordedCertificates(),
	}
	if f.isCurrent() {
		answer.timeoutCertificate = f.timeouts.certificate
	}
	if lock := f.locks.lock; lock != nil {
		answer.latestEpoch = max(answer.latestEpoch, lock.Header.NextEpoch())
		// The peer may have logged this batch's certificate, and lost it.
		f.sendImmediately(&lockMessage{*lock.Certificate}, from)
	}
	f.sendImmediately(answer, from)
}

// recordAnswer counts answer, whose certificate the Machine has handled.
func (f *fence) recordAnswer(from protocol.PublicKey, answer *fenceAnswer) error {
	header := &answer.certificate.Header
	isAhead := answer.latestEpoch > f.getLatestEpoch() || f.supersedesHighest(header)
	switchesToUnknownEpoch := header.NextEpoch() > f.getLatestEpoch()
	if isAhead || switchesToUnknownEpoch {
		f.requestEpochs(from)
	}
	// A peer that lacks the committee change of the highest certificate too has answered. That suffices only once the change is known.
	if isAhead || switchesToUnknownEpoch && *header != f.highest.Header {
		return nil
	}
	// The highest certificate proves every position up to the start of the height
	// above it. Only a later round at that height needs a proof of its own.
	position := Position{Height: min(header.Height, f.highest.Header.Height) + 1}
	if certificate := answer.timeoutCertificate; certificate != nil && header.Height < f.highest.Header.Height {
		position.Height++
	} else if certificate != nil && header.Height == f.highest.Header.Height {
		record, known := f.config.Verifier.FindEpoch(f.highest.Header.NextEpoch())
		if !known {
			return nil
		}
		if err := f.verifyTimeoutCertificate(record, certificate); err != nil {
			return err
		}
		position.Round = certificate.position.Round + 1
	}
	f.raisePosition(position)
	for index := range answer.recorded {
		f.addPeerRecord(from, &answer.recorded[index])
	}
	previous := f.answers[from]
	f.answers[from] = peerAnswer{
		received: true, intact: previous.intact || answer.intact, passed: previous.passed || answer.passed, authorized: answer.authorized,
		height: header.Height, isRelayed: answer.isCertificateRelayed(),
	}
	return nil
}

// isFenced reports whether an earlier incarnation may have signed in the current round.
func (f *fence) isFenced() bool {
	proven := f.proven
	return f.state == FenceWaiting &&
		(f.position.Compare(Position{proven.Height, proven.Round + 1}) <= 0 || f.position == Position{Height: proven.Height + 1})
}

// needsAdoption reports whether only the adoption of a lock keeps the node from voting.
func (f *fence) needsAdoption() bool {
	return f.state == FenceWaiting && !f.isFenced() && !f.adopted
}

// summarizeTimeouts judges the timeouts for the previous round. A timeout counts
// only once this node's lock is at least as high as the lock that it carries.
func (f *fence) summarizeTimeouts() answerSummary {
	lock := f.locks.lock
	return f.summarizeAnswers(f.committee.record, func(member int) peerAnswer {
		timeout := f.timeouts.received[member]
		if timeout == nil || !f.timeouts.coversPreviousRound(timeout) {
			return peerAnswer{received: f.unlocked.Contains(protocol.MemberIndex(member))}
		}
		if timeout.lock != nil && (lock == nil || timeout.lock.Round > lock.Round) {
			return peerAnswer{}
		}
		return peerAnswer{received: true, intact: timeout.intact}
	})
}

// mayDenyLock reports whether the node, which cannot sign a timeout, may instead say that it holds no lock at
// height. Like a lost-disk statement, that promises nothing: adoption relies only on the intact members' timeouts.
// A node that lacks only the highest batch need not wait for it, because a member that adopts a lock above that batch has applied it.
func (f *fence) mayDenyLock(height protocol.BatchHeight) bool {
	return !f.intact && f.highest.Header.Height < height && (f.locks.lock == nil || f.position.Height < height) &&
		(f.state != FenceQuerying || f.lacksOnlyHighestBatch())
}

// adoptLock lets the node vote at the current height once its lock is the highest
// of a sufficient set. That lock then covers any certificate to which an earlier
// incarnation contributed. It reports whether this call adopted one.
func (f *fence) adoptLock() bool {
	if !f.needsAdoption() || !f.summarizeTimeouts().sufficient {
		return false
	}
	passesFence := f.position.Height > f.proven.Height
	if passesFence && f.isHeld {
		return false
	}
	f.adopted = true
	f.counters.LockAdoptions++
	if passesFence {
		f.passFence()
	}
	return true
}
