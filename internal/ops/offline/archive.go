package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/genesis"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// saveDuration is the virtual time that a replay gives the saves of each batch.
const saveDuration = time.Minute

// ReplayedPartition describes the verified history of one partition.
type ReplayedPartition struct {
	Partition protocol.PartitionID `json:"partition"`
	// BatchHeight is the last verified batch, and LastBatchHeight the last stored one.
	BatchHeight     protocol.BatchHeight `json:"batch_height"`
	LastBatchHeight protocol.BatchHeight `json:"-"`
	HeaderHash      protocol.Hash        `json:"header_hash"`
	Time            time.Time            `json:"time"`
	BlockCount      int                  `json:"block_count"`
	OperationCount  int                  `json:"operation_count"`
}

// VerifyArchive re-executes every stored batch from the genesis accounts, in a new
// store at scratchPath, and checks every certificate and owner signature. The archive
// may be running. reportProgress is called after each batch, from several goroutines.
func (n *Node) VerifyArchive(
	ctx context.Context, scratchPath string, reportProgress func(ReplayedPartition),
) (results []ReplayedPartition, err error) {
	directory, err := n.openDirectory()
	if err != nil {
		return nil, err
	}
	engine, err := storage.OpenPebbleEngine(vfs.Default, scratchPath, slog.Default())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, engine.Close(), directory.Close()) }()
	results = make([]ReplayedPartition, len(n.Partitions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, partition := range n.Partitions {
		group.Go(func() error {
			replay, err := n.startReplay(directory, storage.NewStore(engine, nil), partition)
			for err == nil && replay.BatchHeight < replay.LastBatchHeight {
				if err = cmp.Or(ctx.Err(), replay.applyNextBatch()); err != nil {
					err = fmt.Errorf("batch %d: %w", replay.BatchHeight+1, err)
				}
				reportProgress(replay.ReplayedPartition)
			}
			if replay != nil && errors.Is(err, storage.ErrCorrupt) {
				err = errors.Join(err, checkLogComplete(replay.log))
			}
			if err != nil {
				return fmt.Errorf("partition %d: %w", partition, err)
			}
			results[index] = replay.ReplayedPartition
			return nil
		})
	}
	return results, group.Wait()
}

// checkLogComplete returns an error that names every missing batch of log.
func checkLogComplete(log *storage.Log) error {
	integrity, err := log.ScrubUnverified()
	if err == nil && len(integrity.Missing) > 0 {
		err = fmt.Errorf("batches %s are damaged or absent; the running archive refills them from its peers", integrity.Missing)
	}
	return err
}

// partitionReplay executes the log of one partition on the calling goroutine.
type partitionReplay struct {
	ReplayedPartition
	log   *storage.Log
	store *storage.PartitionStore
	// verifier starts at genesis, whatever the node's trust root.
	verifier  *protocol.Verifier
	scheduler *eventloop.Scheduler
	ledger    *ledger.Ledger
	parent    *protocol.Header
}

func (n *Node) startReplay(directory *storage.ReadOnlyDirectory, scratch *storage.Store, partition protocol.PartitionID) (*partitionReplay, error) {
	log, _, err := directory.OpenLog(partition)
	if err != nil {
		return nil, err
	}
	first, last := log.Bounds()
	if first != 1 {
		return nil, fmt.Errorf("the log starts at batch %d, expected 1", first)
	}
	r := &partitionReplay{log: log, scheduler: eventloop.NewScheduler(0, time.Now()), parent: &n.Genesis.Certificate(partition).Header}
	r.Partition, r.LastBatchHeight = partition, last
	if r.verifier, err = protocol.NewVerifier(n.Genesis, n.Verifier.Scheme(), nil); err != nil {
		return nil, err
	}
	store, err := scratch.OpenPartition(partition)
	if err != nil {
		return nil, err
	}
	if err := genesis.ImportPartition(n.Genesis, partition, genesis.IterateFile(n.Config.AccountsFile), store); err != nil {
		return nil, err
	}
	r.store = store
	r.ledger, err = ledger.Open(ledger.Config{
		Options: ledger.DefaultOptions(), Network: r.verifier.Network(), Verifier: r.verifier, Partition: partition,
		Loop: r.scheduler.NewLoop(), Store: store, Logger: slog.Default(),
		ReadBatch: func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			return readVerifiedBatch(r.verifier, log.ReadBatch, height, nil)
		},
		FetchSnapshot: func(_ protocol.ChainID, _ protocol.ManifestEntry, _ *protocol.ManifestEntry, done func(error)) {
			done(storage.ErrNotFound)
		},
	}, store.ListSavepoints()[0])
	return r, err
}

func (r *partitionReplay) applyNextBatch() error {
	batch, err := readVerifiedBatch(r.verifier, r.log.ReadBatch, r.BatchHeight+1, r.parent)
	if err != nil {
		return err
	}
	header := &batch.Certificate.Header
	execution, err := r.ledger.Execute(header, batch.Body, batch.Summary)
	if err != nil {
		return err
	}
	// The ledger takes a chain that it cannot load on trust, which a verification must not.
	if unavailable := r.ledger.ListUnavailable(); len(unavailable) > 0 {
		return fmt.Errorf("chain %d was not executed: %w", unavailable[0].Chain, unavailable[0].Cause)
	}
	if err := cmp.Or(r.verifySignatures(header.Epoch, execution.Authorizations), r.ledger.Commit(execution, batch.Certificate)); err != nil {
		return err
	}
	if change := batch.Body.EpochChange; change != nil {
		if err := addEpochChange(r.verifier, change); err != nil {
			return err
		}
	}
	r.parent, r.BatchHeight, r.HeaderHash, r.Time = header, header.Height, header.ComputeHash(), header.Timestamp.Time()
	r.BlockCount += len(batch.Body.Blocks) + len(batch.Body.Checkpoints)
	r.OperationCount += len(execution.Authorizations)
	return r.saveState()
}

// saveState completes the ledger's saves, and deletes the versions that its latest savepoint does not need.
func (r *partitionReplay) saveState() error {
	r.scheduler.RunFor(saveDuration)
	if err := r.ledger.Err(); err != nil || len(r.store.ListSavepoints()) == 1 {
		return err
	}
	return r.store.CollectGarbage(r.ledger.Status().SavepointHeight)
}

// verifySignatures skips committee changes, which addEpochChange verifies.
func (r *partitionReplay) verifySignatures(epoch protocol.Epoch, requests []chain.Request) error {
	requests = slices.DeleteFunc(slices.Clone(requests), func(request chain.Request) bool {
		return request.Operation.Kind == protocol.OperationChangeCommittee
	})
	checks := make([]protocol.SignatureCheck, len(requests))
	for index, request := range requests {
		checks[index] = protocol.SignatureCheck{Key: request.Key, Digest: request.Digest, Signature: request.Operation.Signature}
	}
	scheme := r.verifier.Scheme()
	if record, known := r.verifier.FindEpoch(epoch); known {
		scheme = record.SelectScheme(scheme)
	}
	if allValid, isValid := scheme.VerifyBatch(checks); len(checks) > 0 && !allValid {
		return fmt.Errorf("operation %s has an invalid signature", requests[slices.Index(isValid, false)].Operation.ID)
	}
	return nil
}
