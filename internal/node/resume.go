package node

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// surveyTimeout is the wait for another node's status.
	surveyTimeout = 5 * time.Second
	// submissionGrace delays a rollback, so that the admin listener can answer the submissions to all nodes of a validator.
	submissionGrace = time.Second
)

// errRollbackNeeded restarts the services. They remove the discarded batches from the disk when they start.
var errRollbackNeeded = errors.New("a recovery has discarded batches of this node")

// submittedStatements holds what operators have given to this process. It outlasts a restart of the services.
type submittedStatements struct {
	// startTime is that of the process.
	startTime protocol.Timestamp
	// inherited is the latest resume statement that the process had at its first start of the services, or nil.
	inherited     *protocol.ResumeStatement
	inheritedOnce sync.Once

	mutex      sync.Mutex
	lostDisk   map[protocol.PublicKey]*protocol.LostDiskStatement
	resume     *protocol.ResumeStatement
	resumeTime time.Time
}

func (s *submittedStatements) addLostDisk(statement *protocol.LostDiskStatement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostDisk[statement.Member] = statement
}

// listLostDisks returns the statements that have not expired.
func (s *submittedStatements) listLostDisks(now time.Time) []*protocol.LostDiskStatement {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(s.lostDisk)), func(statement *protocol.LostDiskStatement) bool {
		return protocol.NewTimestamp(now) > statement.NotAfter
	})
}

func (s *submittedStatements) setResume(statement *protocol.ResumeStatement) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resume, s.resumeTime = statement, time.Now()
}

// setResumeIfAbsent reports whether it has set statement. It does not replace a submission.
func (s *submittedStatements) setResumeIfAbsent(statement *protocol.ResumeStatement) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.resume != nil {
		return false
	}
	s.resume = statement
	return true
}

// restartGrace restarts the submissionGrace for a statement that another node has supplied.
func (s *submittedStatements) restartGrace() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resumeTime = time.Now()
}

func (s *submittedStatements) getResume() (statement *protocol.ResumeStatement, age time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.resume, time.Since(s.resumeTime)
}

// acceptResumeStatement checks statement against the batches of every partition, and makes it durable.
// Every check precedes that, because the other nodes then learn the statement and discard batches.
func (n *node) acceptResumeStatement(statement *protocol.ResumeStatement) error {
	if err := n.verifier.VerifyResumeStatement(statement, protocol.NewTimestamp(n.clock.Now())); err != nil {
		return err
	}
	// A process that has started since the proposal cannot know what has happened to the other members meanwhile.
	isUnchecked := !n.verifier.HasResumeStatement(statement) || n.submitted.startTime > statement.NotBefore
	if isUnchecked {
		if err := n.checkResumeCut(context.Background(), statement); err != nil {
			return err
		}
	}
	err := n.callStartedPartitions(func(hosted hostedPartition, done func(error)) { hosted.replica.CheckResumeStatement(statement, done) })
	if err != nil {
		return err
	}
	// applyResumeStatements may not have saved a statement that a peer has just supplied.
	if err := n.replicas.Load().directory.SaveResumeStatement(statement); err != nil {
		return err
	}
	n.submitted.setResume(statement)
	n.verifier.AcceptResumeStatement(statement)
	return nil
}

// isStatementMissing reports whether governance has signed statement, and a partition's generation depends on it. It may have expired.
func (n *node) isStatementMissing(statement *protocol.ResumeStatement) bool {
	return statement.NotBefore != 0 && slices.ContainsFunc(n.listPartitions(), func(hosted hostedPartition) bool {
		applied := hosted.replica.Status().Applied
		return applied != nil && n.verifier.FindMissingGeneration(&applied.Header) == statement.Generation()
	}) && n.verifier.VerifyPastResumeStatement(statement) == nil
}

// restoreStatement saves and accepts a statement that isStatementMissing.
func (n *node) restoreStatement(statement *protocol.ResumeStatement) error {
	err := n.replicas.Load().directory.SaveResumeStatement(statement)
	if err == nil {
		n.verifier.AcceptResumeStatement(statement)
	}
	return err
}

func (n *node) checkResumeCut(ctx context.Context, statement *protocol.ResumeStatement) error {
	ctx, cancel := context.WithTimeout(ctx, netstatus.ResumeTimeout)
	defer cancel()
	network, err := client.New(ctx, client.Config{
		Genesis: n.genesis, TrustedEpoch: n.verifier.GetTrustRoot(), Nodes: n.listPoolNodes(), DisableDiscovery: true, TLS: n.credentials.TLS,
	})
	if err != nil {
		return err
	}
	defer network.Close()
	survey, err := netstatus.CollectSurvey(ctx, network, surveyTimeout)
	if err != nil {
		return err
	}
	if survey.Committee, err = network.SyncEpochs(ctx, uint64(survey.Committee.Epoch)); err != nil {
		return err
	}
	logs := netstatus.CollectResumeSurvey(ctx, network, survey)
	if err := logs.CheckStatement(ctx, statement); err != nil {
		return err
	}
	return logs.CheckRecipient(n.signer.PublicKey(), statement)
}

// repeatSubmissions gives the replicas the statements that they had before a rollback.
func (n *node) repeatSubmissions() {
	ignoreResult := func(error) {} // The node's status shows a statement that is still needed.
	for _, hosted := range n.listPartitions() {
		for _, statement := range n.submitted.listLostDisks(n.clock.Now()) {
			hosted.replica.AddLostDiskStatement(statement, ignoreResult)
		}
		if statement, _ := n.submitted.getResume(); statement != nil {
			hosted.replica.AddResumeStatement(statement, ignoreResult)
		}
	}
}

// applyResumeStatements saves the statements that peers and history stores have supplied. It
// returns errRollbackNeeded if one of them discards something that a replica knows.
func (n *node) applyResumeStatements() error {
	set := n.replicas.Load()
	// After a failed write, a restart of the services would resume a stopped chain (P3).
	if set == nil || len(n.verifier.ListResumeStatements()) == 0 || set.directory.HasFailedWrite() {
		return nil
	}
	// The flag is read first, so that the statement which has set it is among those saved.
	isNeeded := n.hasDiscardedBatch.Load()
	for _, statement := range n.verifier.ListResumeStatements()[n.savedStatementCount:] {
		if err := errors.Join(set.directory.SaveResumeStatement(statement), set.directory.Store.DeleteDiscardedEpochChanges(n.verifier)); err != nil {
			n.logger.Error("cannot save a resume statement", "error", err)
			return nil
		}
		n.savedStatementCount++
		n.submitted.restartGrace()
	}
	for _, hosted := range n.listPartitions() {
		hosted.replica.ReportDiscardedState(n.savedStatementCount, func() { n.hasDiscardedBatch.Store(true) })
	}
	if _, age := n.submitted.getResume(); !isNeeded || age < submissionGrace {
		return nil
	}
	n.logger.Warn("restarting to remove the batches that a recovery has discarded")
	return errRollbackNeeded
}

// describeRecoveryLog returns what a recovery must know of a hosted partition, apart from its status and its batches.
func (n *node) describeRecoveryLog(ctx context.Context, partition protocol.PartitionID) (*cairnv1.GetRecoveryLogResponse, error) {
	response, hosted := &cairnv1.GetRecoveryLogResponse{}, n.replicas.Load().partitions[partition].replica
	response.LockedBatchHeight = uint64(hosted.Status().Consensus.LockedHeight)
	response.DataDirectoryTimeMs = int64(n.directoryTime)
	response.SavepointRecords = hosted.ListSavepointRecords()
	if response.LockedBatchHeight != 0 {
		locked, err := hosted.ReadLockedBatch(ctx)
		if err != nil {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "read the locked batch: %v", err)
		} else if locked != nil {
			response.Lock, response.LockedBody = codec.Encode(locked.Certificate), locked.Body.Encoded()
		}
	}
	if height, hasState := hosted.FindEarliestStateHeight(); hasState {
		response.EarliestStateHeight = new(uint64(height))
	}
	if h := n.history; h != nil {
		log, maxHeight := h.partitions[partition].log, protocol.BatchHeight(math.MaxInt64)
		segment, err := offline.FindContinuation(ctx, h.stores, partition, log)
		if err == nil && segment == nil {
			_, maxHeight = log.Bounds() // Any later batch is of a discarded history.
			segment, err = historystore.FindLastSegment(ctx, h.stores, partition)
		}
		// An intact log has every batch that this archive has stored.
		for index := 0; index < len(h.stores) && err == nil && !hosted.Status().Consensus.Intact; index++ {
			err = offline.CheckStoreUsed(ctx, h.stores[index], n.genesis.PartitionCount)
		}
		if err != nil {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "find the end of the history stores: %v", err)
		}
		if segment != nil {
			response.StoredBatchHeight = uint64(min(segment.Heights.Last, maxHeight))
		}
	}
	for _, statement := range n.verifier.ListResumeStatements() {
		response.ResumeStatements = append(response.ResumeStatements, codec.Encode(statement))
	}
	for _, statement := range n.submitted.listLostDisks(n.clock.Now()) {
		response.LostDiskKeys = append(response.LostDiskKeys, statement.Member.String())
	}
	return response, nil
}
