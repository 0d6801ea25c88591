package genesis

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// pastBatchMilliseconds is the time that one generated segment of the outcome log covers.
const pastBatchMilliseconds = 50

// RowWriter receives the state of a partition of protocol version 4 at height 0: the chains
// in ascending order, each after its pages, and then the segments of the outcome log in order.
type RowWriter interface {
	// WriteRecordPage and WriteSegment may retain the data. WriteSnapshot must not.
	WriteRecordPage(chain protocol.ChainID, page merkle.Page) error
	WriteSnapshot(snapshot *v4.Snapshot, leaf v4.Hash) error
	WriteSegment(index uint64, segment []byte) error
}

type discardRowWriter struct{}

func (discardRowWriter) WriteRecordPage(protocol.ChainID, merkle.Page) error { return nil }
func (discardRowWriter) WriteSnapshot(*v4.Snapshot, v4.Hash) error           { return nil }
func (discardRowWriter) WriteSegment(uint64, []byte) error                   { return nil }

// RowSavepoint is what the savepoint of height 0 needs beside the data that a RowWriter has received.
type RowSavepoint struct {
	Manifest *manifest.Tree
	// Record is the argument of partition.NewRestorer.
	Record []byte
	roots  protocol.StateRoots
}

// CommitRows is CommitAccounts for protocol version 4. It also sets StateRoots.
func CommitRows(document *protocol.Genesis, accounts Accounts) error {
	document.StateRoots = make([]protocol.StateRoots, min(max(document.PartitionCount, 0), protocol.MaxPartitions))
	return commitPartitions(document, accounts, func(id protocol.PartitionID) (merkle.Ref, error) {
		built, err := buildRows(document, id, accounts, discardRowWriter{})
		if err != nil {
			return merkle.Ref{}, err
		}
		document.StateRoots[id] = built.roots
		return built.Manifest.Root(), nil
	})
}

// WriteRows passes the state of one partition of a valid document to writer. It fails unless accounts match document.
func WriteRows(document *protocol.Genesis, id protocol.PartitionID, accounts Accounts, writer RowWriter) (*RowSavepoint, error) {
	built, err := buildRows(document, id, accounts, writer)
	if err != nil {
		return nil, err
	}
	if root := built.Manifest.Root(); root != document.ManifestRoots[id] || built.roots != document.StateRoots[id] {
		return nil, fmt.Errorf("the accounts file does not belong to this genesis: partition %d has manifest root %s and state hash %s, "+
			"expected %s and %s", id, root.Hash, built.roots.State, document.ManifestRoots[id].Hash, document.StateRoots[id].State)
	}
	return built, nil
}

func buildRows(document *protocol.Genesis, id protocol.PartitionID, accounts Accounts, writer RowWriter) (*RowSavepoint, error) {
	var leaves []manifest.Leaf
	var past []v4.OutcomeKey
	var ids []protocol.OperationID
	var account Account // It escapes to the heap, unlike the loop's variable.
	for candidate, err := range accounts.IteratePartition(&document.Parameters, id) {
		if err != nil {
			return nil, err
		}
		account = candidate
		if len(leaves) > 0 && account.ID <= leaves[len(leaves)-1].Chain {
			return nil, fmt.Errorf("chain %d follows chain %d, expected distinct IDs in ascending order", account.ID, leaves[len(leaves)-1].Chain)
		}
		if err := account.Validate(protocol.Version4); err != nil {
			return nil, err
		}
		ids = account.AppendPastIDs(ids[:0], &document.Parameters)
		leaf, err := writeRow(&account, ids, writer)
		if err != nil {
			return nil, fmt.Errorf("build genesis chain %d: %w", account.ID, err)
		}
		leaves = append(leaves, manifest.Leaf{Chain: account.ID, Hash: leaf})
		for _, pastID := range ids {
			past = append(past, v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: account.ID, ID: pastID})
		}
	}
	log, err := writePastOutcomes(past, writer)
	if err != nil {
		return nil, err
	}
	built := &RowSavepoint{Manifest: manifest.Build(leaves)}
	built.roots, built.Record = partition.DescribeGenesis(&document.Parameters, id, log)
	return built, nil
}

// AppendPastIDs appends, in ascending order, the IDs of a's past payments that still have outcomes. The last is the HighestID of its row.
func (a *Account) AppendPastIDs(ids []protocol.OperationID, parameters *protocol.Parameters) []protocol.OperationID {
	if a.Past == (Traffic{}) {
		return ids
	}
	return appendOperationIDs(ids, a, parameters.OutcomeRetention)
}

func writeRow(account *Account, pastIDs []protocol.OperationID, writer RowWriter) (leaf v4.Hash, err error) {
	snapshot := v4.Snapshot{Row: v4.Row{Chain: account.ID, State: v4.State{Owner: account.Owner, Kind: account.Kind, Balance: account.Balance}}}
	if len(pastIDs) > 0 {
		snapshot.HighestID = pastIDs[len(pastIDs)-1]
	}
	records, err := buildRecords(account, func(page merkle.Page) error { return writer.WriteRecordPage(account.ID, page) })
	if err != nil {
		return v4.Hash{}, err
	}
	if !records.IsZero() {
		snapshot.Extension = &v4.Extension{Records: records, Quota: computeInitialQuota(records)}
		snapshot.ExtensionHash = snapshot.Extension.ComputeHash()
	}
	leaf = new(snapshot.ComputeCheckpoint()).ComputeLeaf()
	return leaf, writer.WriteSnapshot(&snapshot, leaf)
}

// writePastOutcomes gives each key an outcome of the usual size, in a segment of its ID's time. No block has those payments.
func writePastOutcomes(keys []v4.OutcomeKey, writer RowWriter) (*outcomes.Log, error) {
	slices.SortStableFunc(keys, func(a, b v4.OutcomeKey) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	log := outcomes.NewLog()
	var update outcomes.Update
	outcome := v4.Outcome{Result: protocol.ResultApplied, Targets: make([]v4.Target, 1)}
	for len(keys) > 0 {
		start := keys[0].ID.Timestamp()
		update.Start(log, v4.SegmentHeader{Timestamp: start}, 0)
		for ; len(keys) > 0 && keys[0].ID.Timestamp() < start+pastBatchMilliseconds; keys = keys[1:] {
			digest := merkle.ComputeHash(keys[0].ID[:])
			outcome.OutcomeKey, outcome.ShortDigest = keys[0], [v4.ShortDigestBytes]byte(digest[:])
			outcome.Targets[0] = v4.Target{Recipient: keys[0].Payer, First: protocol.Sequence(binary.BigEndian.Uint32(digest[:])), Count: 1}
			update.AddOutcome(&outcome)
		}
		index := update.Finish().Segments.Length - 1
		if err := writer.WriteSegment(index, log.Commit(&update)); err != nil {
			return nil, err
		}
	}
	return log, nil
}
