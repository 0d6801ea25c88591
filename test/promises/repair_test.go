package promises

import (
	"bytes"
	"encoding/json"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

var (
	// A store returns the error of a failed write from its later reads too.
	injectedErrorPattern = regexp.MustCompile(`no space left on device|input/output error|injected`)
	failurePattern       = regexp.MustCompile(`(?m)(^panic|^fatal error|DATA RACE|corrupt (checkpoint )?store).*`)
)

// limitCaches makes every second validator, from its next start, evict chains, release
// pages, repair in many steps and restore from late pivots. The audit compares them with the others.
func (s *faultScheduler) limitCaches() (limited []localnet.Node) {
	limited = slices.DeleteFunc(s.ListValidatorNodes(), func(node localnet.Node) bool { return node.Index%2 == 0 })
	for _, node := range limited {
		path, settings := node.GetPath(testnet.ConfigFile), config.DefaultNode()
		require.NoError(s.t, config.ReadTOML(path, &settings))
		settings.Tuning.Set("replica.ledger.cache_bytes", "65536")
		settings.Testing.InternalOptions.Set("replica.ledger.repair_step_batches", "8")
		settings.Testing.InternalOptions.Set("replica.state_sync.chunk_bytes", "262144")
		settings.Testing.InternalOptions.Set("replica.state_sync.min_late_pivot_bytes", "1")
		settings.Testing.InternalOptions.Set("replica.state_sync.max_late_pivot_cores", strconv.Itoa(runtime.NumCPU()))
		require.NoError(s.t, settings.Save(path))
	}
	return limited
}

// stopMerchant fails the saves of a merchant on f validators while the others checkpoint it,
// and then on one more, so that it has no quorum. After a restart, they repair it from their logs.
func (s *faultScheduler) stopMerchant() {
	id, indexes, faultLimit := merchants[s.random.IntN(len(merchants))].id, s.random.Perm(s.Spec.Validators), s.committee.FaultLimit()
	s.t.Logf("  chain %d, validators %v", id, indexes[:faultLimit+1])
	stopChain := func(nodes []localnet.Node) {
		s.setFaults(nodes, fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &id}, AppliedFraction: 0.5})
		_, _ = s.client.CheckpointChain(s.NewContext(), id) // This only makes the save fail earlier.
		s.waitForChainError(nodes, id, client.ErrStopped)
	}
	stopChain(s.ListValidatorNodes(indexes[:faultLimit]...))
	running := s.connectValidator(indexes[faultLimit+1])
	if !s.isPreviousBuild {
		s.checkRefundByStoppedChain(id, s.connectValidator(indexes[0]), running)
	}
	for end := time.Now().Add(s.drawDuration()); time.Now().Before(end); time.Sleep(pollInterval) {
		_, err := s.client.CheckpointChain(s.NewContext(), id)
		require.True(s.t, err == nil || cairnv1.ConvertError(err).Retryable, "checkpoint of chain %d: %v", id, err)
	}

	stopChain(s.ListValidatorNodes(indexes[faultLimit]))
	if !s.isPreviousBuild {
		require.Eventually(s.t, func() bool {
			_, err := running.CheckpointChain(s.NewContext(), &cairnv1.CheckpointChainRequest{Chain: uint64(id), Routing: cairnv1.Routing_ROUTING_VALIDATOR})
			return cairnv1.ConvertError(err).Is(client.ErrOverloaded)
		}, harness.Timeout, pollInterval, "a checkpoint request for chain %d, which has no quorum, must end in OVERLOADED", id)
	}

	stopped := s.ListValidatorNodes(indexes[:faultLimit+1]...)
	s.setFaults(stopped, fault.Settings{})
	s.restartNodes(stopped)
}

func (s *faultScheduler) connectValidator(index int) cairnv1.CairnServiceClient {
	nodes, key := s.client.ListNodes(), s.ListValidatorNodes(index)[0].Key
	return s.client.ConnectNode(nodes[slices.IndexFunc(nodes, func(node client.Node) bool { return node.Key == key })])
}

// checkRefundByStoppedChain pays via chain id, which refunds because it is no relay. The validator on
// which that chain is stopped can learn this only from another one's block, or must name a node that answers.
func (s *faultScheduler) checkRefundByStoppedChain(id client.ChainID, stopped, running cairnv1.CairnServiceClient) {
	var query *cairnv1.CreditQuery
	for ctx := s.NewContext(); query == nil; {
		transfer := s.SignAsOwner(client.NewTransfer(refundedChain, client.Leg{Recipient: 0, Amount: 1, HasVia: true, Via: id}))
		if result, err := s.client.Submit(ctx, transfer, client.SubmitOptions{SkipRecipientCheck: true}); result.Status != client.StatusExpired {
			require.NoError(s.t, err)
			query = apiconv.BuildCreditQuery(transfer, 0, result.BatchHeight)
			s.refundedIDs[id] = append(s.refundedIDs[id], transfer.ID.String())
		}
	}
	query.Retry = true
	request := &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}}
	waitForRefund := func(service cairnv1.CairnServiceClient, followsOtherNodes bool) {
		var result *cairnv1.CreditResult
		require.EventuallyWithT(s.t, func(c *assert.CollectT) {
			response, err := service.WaitCredits(s.NewContext(), request)
			require.NoError(c, err)
			result = response.Results[0]
			for _, other := range result.Error.GetOtherNodes() {
				if !followsOtherNodes || result.Error == nil {
					break
				}
				if response, err := s.client.ConnectNode(client.Node{Address: other.Address}).WaitCredits(s.NewContext(), request); err == nil {
					result = response.Results[0]
				}
			}
			require.Nil(c, result.Error, "refund by chain %d", id)
		}, harness.Timeout, pollInterval)
		require.Equal(s.t, cairnv1.Status_STATUS_REFUNDED, result.Status, "refund by chain %d", id)
	}
	waitForRefund(running, false)
	waitForRefund(stopped, true)
}

// checkLocalRecovery checks that no node has lost its own data, which a fetch from peers would hide.
// Only one chain's snapshots are ever corrupted.
func (s *faultScheduler) checkLocalRecovery() {
	preliminaryPassCount := 0
	for _, node := range s.ListNodes() {
		if node.Key == s.damagedStoreKey {
			continue
		}
		content, err := os.ReadFile(node.GetPath(s.Spec.Config.Testing.TraceFile))
		require.NoError(s.t, err)
		for line := range bytes.Lines(content) {
			var record trace.Record
			if json.Unmarshal(line, &record) != nil || record.ChainState == nil || record.Time < s.upgradeTime.UnixMicro() {
				continue
			}
			if change := record.ChainState; change.State == "refused" && change.Chain != getCorruptedChain() {
				require.Regexp(s.t, injectedErrorPattern, change.Cause, "%s refused a chain although its store is intact: %s", node, line)
			}
		}
		log := s.readLog(node)
		require.Empty(s.t, failurePattern.FindString(log), "log of %s", node)
		preliminaryPassCount += strings.Count(log, "downloading records and cold channels")
	}
	s.t.Logf("%d restores began under a preliminary pivot", preliminaryPassCount)
}
