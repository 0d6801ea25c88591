package replica

import (
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// View is the certified, durable state of a partition. It is valid only during
// the callback that receives it; the chain versions that it returns stay valid
// until they give engine.ErrVersionExpired.
type View struct {
	engine.ChainReader
	replica *Replica
}

// Certificate returns the certificate of the latest applied batch.
func (v *View) Certificate() *protocol.Certificate { return v.replica.follower.applied }

// MayHaveCommittedNext is false only if the replica has sent no commit vote for a batch after that of Certificate.
func (v *View) MayHaveCommittedNext() bool {
	return v.replica.machine.MayHaveCommittedAbove(v.Certificate().Header.Height)
}

// Read calls read with a view, or with ErrNotReady or ErrStopped.
func (r *Replica) Read(read func(view *View, err error)) {
	r.config.Loop.Post(func() {
		if r.config.Store.Err() != nil {
			r.runTask(func() {}) // It stops the partition.
		}
		if err := r.checkServing(); err != nil {
			read(nil, err)
			return
		}
		read(&View{r.ledger, r}, nil)
	})
}

// PeekChain returns, without waiting for the loop, the view of a handle taken
// within Read. If it reports false, only Read can give the answer or the refusal.
func (r *Replica) PeekChain(id protocol.ChainID, needsProof bool) (view engine.ChainView, ok bool) {
	if ledger := r.servingLedger.Load(); ledger != nil && r.config.Store.Err() == nil {
		return (*ledger).PeekChain(id, needsProof)
	}
	return view, false
}

// PeekAccounts is engine.AccountPeeker.PeekAccounts. If it returns nil, only Read can give the answer or the refusal.
func (r *Replica) PeekAccounts(ids []protocol.ChainID, heads []engine.AccountHead) *protocol.Certificate {
	if ledger := r.servingLedger.Load(); ledger != nil && r.config.Store.Err() == nil {
		if peeker, canPeek := (*ledger).(engine.AccountPeeker); canPeek {
			return peeker.PeekAccounts(ids, heads)
		}
	}
	return nil
}

// ScrubChains is engine.Saver.ScrubChains. It does nothing unless the replica serves reads.
func (r *Replica) ScrubChains(waitForRead func(byteCount int) error) error {
	scrubbed := r.servingLedger.Load()
	if scrubbed == nil {
		return nil
	}
	return (*scrubbed).ScrubChains(waitForRead)
}

// publishLedger makes PeekChain agree with checkServing (P3, P5).
func (r *Replica) publishLedger() {
	switch published := r.servingLedger.Load(); {
	case r.failure != nil || r.findVotingFailure() != nil || !r.isServing():
		r.servingLedger.Store(nil)
	case published == nil || *published != r.ledger:
		r.servingLedger.Store(new(r.ledger))
	}
}

type subscriber struct {
	notify     func(*engine.Batch)
	isCanceled atomic.Bool
}

// Subscribe calls notify with each batch that is applied while the replica
// serves. Heights ascend, and skip only across a restore.
func (r *Replica) Subscribe(notify func(*engine.Batch)) (cancel func()) {
	added := &subscriber{notify: notify}
	r.config.Loop.Post(func() { r.subscribers = append(r.subscribers, added) })
	return func() { added.isCanceled.Store(true) }
}

// OffloadWork runs work outside the loop. After the last queued task it runs on that task's thread, which saves a subscriber waking another.
func (r *Replica) OffloadWork(work func()) { r.gate.Loop.Offload(work, func() {}) }

func (r *Replica) notifySubscribers(batch *engine.Batch) {
	r.subscribers = slices.DeleteFunc(r.subscribers, func(each *subscriber) bool { return each.isCanceled.Load() })
	for _, each := range r.subscribers {
		each.notify(batch)
	}
}
