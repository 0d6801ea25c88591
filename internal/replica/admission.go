package replica

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
)

// Result is the answer to a submitted operation.
type Result = mempool.Result

// admissionCheck decides when the mempool's operations get their signature check.
type admissionCheck struct {
	// isDeferred is set while operations wait for the certificate of the node's proposal.
	// precedesProposal is set if the open check holds those, so that the next proposal waits for them.
	isDeferred, precedesProposal bool
}

func (r *Replica) newMempool() *mempool.Pool {
	return mempool.New(mempool.Config{
		Verifier: r.config.Verifier, Self: r.self, MaxOperations: r.options.MaxPendingOperations, MaxBytes: r.options.MaxPendingBytes,
		SweepInterval: r.options.MaintenanceInterval,
		Now:           r.config.Loop.Now, CheckResources: r.config.CheckResources, Forward: r.forwardOperations,
		IsChainBlocked:          func(id protocol.ChainID) bool { return r.machine.IsChainBlocked(id) },
		IsChainConfirmedBlocked: func(id protocol.ChainID) bool { return r.machine.IsChainConfirmedBlocked(id) },
	})
}

// Submit calls done once for each operation. The replica retains the operations,
// and forwards an admitted one to each leader until it is certified or expires.
func (r *Replica) Submit(operations []*protocol.Operation, done func(index int, result Result)) {
	r.config.Loop.Post(func() {
		if err := r.checkServing(); err != nil {
			for index := range operations {
				done(index, Result{Err: err})
			}
			return
		}
		r.runTask(func() { r.mempool.Submit(operations, done) })
	})
}

func (r *Replica) handleForwardedOperations(from protocol.PublicKey, operations []protocol.Operation, claims []mempool.Claim) {
	if r.isServing() {
		r.mempool.AddForwarded(from, operations, claims...)
	}
}

func (r *Replica) forwardOperations(to protocol.PublicKey, requests []engine.Request) {
	capacity := min(len(requests), maxForwardedOperations)
	vouched := vouchedOperations{make([]mempool.Claim, 0, capacity), forwardedOperations{make([]protocol.Operation, 0, capacity)}}
	kind, content := kindOperations, message(&vouched.forwardedOperations)
	if r.config.Verifier.LatestEpoch().HasVersion(protocol.Version4) {
		kind, content = kindVouchedOperations, &vouched
	}
	size := 0
	for index, request := range requests {
		claim := mempool.Claim{Key: request.Key}
		if request.Hints != nil {
			claim.Hints = *request.Hints
		}
		vouched.claims, vouched.operations = append(vouched.claims, claim), append(vouched.operations, *request.Operation)
		size += request.Operation.EncodedSize()
		if index == len(requests)-1 || len(vouched.operations) == maxForwardedOperations || size >= maxForwardedBytes {
			r.sendMessage(to, peer.LaneReplica, encodeMessage(kind, content))
			vouched.claims, vouched.operations, size = vouched.claims[:0], vouched.operations[:0], 0
		}
	}
}

// sweepMempool suspects a leader that keeps leaving an operation out.
func (r *Replica) sweepMempool() {
	if waitStart := r.mempool.Sweep(r.options.MaxBatchOperations, r.policy.ProgressTime(), r.options.CensorshipTimeout); !waitStart.IsZero() {
		r.suspectLeaderOfDelay(waitStart)
	}
}

// recordDeliveryProgress must follow the delivery service's handling of each batch.
func (r *Replica) recordDeliveryProgress() {
	for destination := range protocol.PartitionID(r.network.PartitionCount) {
		r.mempool.RecordDeliveryProgress(destination, r.delivery.TakeProgress(destination))
	}
}

// canDeferVerification reports whether the unverified operations can wait for a larger, and so
// cheaper, signature group. They can while the leader's own proposal lacks its certificate.
func (r *Replica) canDeferVerification() bool {
	return r.isProposalOpen() && r.leader.next == r.self && r.mempool.CountUnverified() <= maxSmallGroupSignatures &&
		r.config.Loop.Now().Sub(r.policy.ProposalTime()) < r.options.MaintenanceInterval
}

// verifyAdmitted checks, as one batch, the signatures that arrived since the previous check began.
func (r *Replica) verifyAdmitted() {
	stage := &r.admission
	if r.mempool.IsChecking() || r.mempool.CountUnverified() == 0 {
		return
	}
	stage.precedesProposal = stage.isDeferred && !r.isProposalOpen()
	stage.isDeferred = r.canDeferVerification()
	if stage.isDeferred {
		return
	}
	if check := r.mempool.StartCheck(min(r.policy.GetCostLimit(0)/proposer.OperationCost, r.options.MaxBatchOperations)); check != nil {
		var results []error
		r.offloadTask(func() { results = r.signatures.verifyCheck(check) }, func() {
			if r.config.AdmitsForgeries != nil && r.config.AdmitsForgeries() {
				clear(results)
			}
			r.mempool.FinishCheck(results)
		})
	}
}
