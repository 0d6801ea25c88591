package offline

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// importGroupBytes is the amount of the log that is imported at once.
const importGroupBytes = 8 << 20

// importTarget receives one partition of a snapshot file. Without a log, it drops the log tail.
type importTarget struct {
	store *storage.PartitionStore
	log   *storage.Log
	// entries holds the batches of the next log write.
	entries    []storage.Entry
	entryBytes int
}

// VerifySnapshot checks a snapshot file against the trust root. It needs no data directory.
func (n *Node) VerifySnapshot(ctx context.Context, input io.Reader) ([]SnapshotPartition, error) {
	return n.readSnapshot(ctx, input, nil)
}

// ImportSnapshot stores those partitions of a snapshot file that the stopped node
// hosts. It writes nothing unless the whole file verifies, and it can be repeated
// after an interruption. It refuses a partition in which the node has already run.
func (n *Node) ImportSnapshot(ctx context.Context, input io.ReadSeeker) (imported []SnapshotPartition, err error) {
	if n.Config.Archive {
		return nil, errors.New("the node is an archive, which starts from the snapshots in history.store_urls or from genesis")
	}
	if imported, err = n.VerifySnapshot(ctx, input); err != nil {
		return nil, err
	}
	imported = slices.DeleteFunc(imported, func(partition SnapshotPartition) bool { return !slices.Contains(n.Partitions, partition.Partition) })
	if len(imported) == 0 {
		return nil, fmt.Errorf("the snapshot file has none of the hosted partitions %v", n.Partitions)
	}
	if _, err := input.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	if err := n.checkImport(imported); err != nil {
		return nil, err
	}
	directory, err := n.openWritableDirectory()
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeWritableDirectory(directory)) }()
	targets := map[protocol.PartitionID]*importTarget{}
	for _, partition := range imported {
		if targets[partition.Partition], err = openImportTarget(directory, partition.Partition); err != nil {
			return nil, err
		}
	}
	for _, change := range n.Verifier.ListEpochChanges(0) {
		if err := directory.Store.SaveEpochChange(change); err != nil {
			return nil, err
		}
	}
	_, err = n.readSnapshot(ctx, input, targets)
	return imported, err
}

// checkImport refuses a used partition without writing, so the disk reserve stays. It leaves
// a directory that is absent or needs a recovery to openImportTarget, which checks again.
func (n *Node) checkImport(partitions []SnapshotPartition) (err error) {
	reader, _ := n.openDirectory()
	if reader == nil {
		return nil
	}
	defer func() { err = errors.Join(err, reader.Close()) }()
	store, _ := reader.OpenStore()
	for index := 0; store != nil && err == nil && index < len(partitions); index++ {
		if stored, openErr := store.OpenPartition(partitions[index].Partition); openErr == nil {
			err = reader.CheckUnused(stored)
		}
	}
	return err
}

func openImportTarget(directory *storage.Directory, partition protocol.PartitionID) (*importTarget, error) {
	store, log, err := directory.OpenForImport(partition)
	return &importTarget{store: store, log: log}, err
}

// readSnapshot verifies every partition of input, and stores those that have a target.
func (n *Node) readSnapshot(ctx context.Context, input io.Reader, targets map[protocol.PartitionID]*importTarget) ([]SnapshotPartition, error) {
	reader := bufio.NewReaderSize(input, fileBufferBytes)
	header, err := n.readSnapshotHeader(reader)
	if err != nil {
		return nil, err
	}
	var source fileSource
	source.readFrame = func() ([]byte, error) {
		data, err := readFrame(reader)
		return data, cmp.Or(err, ctx.Err())
	}
	source.readBatch = func(protocol.BatchHeight) (certificate, body []byte, err error) {
		certificate, certificateErr := readFrame(reader)
		body, err = readFrame(reader)
		return certificate, body, cmp.Or(certificateErr, err, ctx.Err())
	}
	results := make([]SnapshotPartition, len(header.pivots))
	for index := range header.pivots {
		pivot := &header.pivots[index]
		walker := partitionWalker{n.Verifier, pivot, header.listLinks(pivot), &source}
		if target := targets[pivot.Header.Partition]; target != nil {
			results[index], err = importPartition(ctx, target, walker, source)
		} else {
			results[index], err = walker.verifyPartition(ctx)
		}
		if err != nil {
			return nil, err
		}
		results[index].headerHash = pivot.Header.ComputeHash()
	}
	if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, errors.New("the snapshot file has data after its last partition"))
	}
	return results, nil
}

// readSnapshotHeader also gives the file's committee changes to the verifier.
func (n *Node) readSnapshotHeader(reader *bufio.Reader) (*snapshotHeader, error) {
	magic := make([]byte, len(snapshotMagic))
	count, _ := io.ReadFull(reader, magic)
	if string(magic) != snapshotMagic {
		return nil, fmt.Errorf("not a snapshot file of this version: it starts with %q, expected %q", magic[:count], snapshotMagic)
	}
	encoded, err := readFrame(reader)
	if err != nil {
		return nil, err
	}
	header, err := codec.Decode[snapshotHeader](encoded)
	if err != nil {
		return nil, fmt.Errorf("header of the snapshot file: %w", err)
	}
	if expected := n.Verifier.Network().ID; header.network != expected {
		return nil, fmt.Errorf("the snapshot file belongs to network %s, expected %s", header.network, expected)
	}
	for index := range header.epochChanges {
		change := &header.epochChanges[index]
		if err := cmp.Or(n.checkEpochIsProven(change.Certificate), addEpochChange(n.Verifier, change)); err != nil {
			return nil, err
		}
	}
	for index := range header.pivots {
		if err := n.checkEpochIsProven(&header.pivots[index]); err != nil {
			return nil, err
		}
	}
	return header, nil
}

// checkEpochIsProven fails for a file whose source had a later trust root than n.
func (n *Node) checkEpochIsProven(certificate *protocol.Certificate) error {
	if epoch, known := certificate.Header.Epoch, n.Verifier.LatestEpoch().Epoch; epoch > known {
		return fmt.Errorf("the snapshot file lacks the committee changes from epoch %d to %d: "+
			"set trusted_epoch_file to a current record, or export from an archive", known, epoch)
	}
	return nil
}

// importPartition is verifyPartition that also replaces the data of target.
func importPartition(ctx context.Context, target *importTarget, walker partitionWalker, source fileSource) (result SnapshotPartition, err error) {
	pivot := walker.pivot
	if err = target.store.DeleteAll(); err == nil && target.log != nil {
		err = target.log.ResetInEpoch(pivot.Header.ReplayFrom, walker.verifier.LatestEpoch().Epoch)
	}
	if err != nil {
		return result, err
	}
	copyBatch := func(height protocol.BatchHeight) (certificate, body []byte, err error) {
		if certificate, body, err = source.readBatch(height); err == nil && target.log != nil {
			err = target.appendBatch(certificate, body)
		}
		return certificate, body, err
	}
	copying := &fileSource{readFrame: source.readFrame, readBatch: copyBatch, store: target.store}
	walker.source = copying
	if result, err = walker.verifyPartition(ctx); err == nil {
		err = target.flushEntries()
	}
	if err != nil {
		return result, err
	}
	return result, copying.imported.Commit()
}

func (t *importTarget) appendBatch(encodedCertificate, body []byte) error {
	certificate, err := codec.Decode[protocol.Certificate](encodedCertificate)
	if err != nil {
		return err
	}
	height, hash := certificate.Header.Height, certificate.Header.ComputeHash()
	t.entries = append(t.entries,
		storage.Entry{Kind: storage.EntryBody, Height: height, HeaderHash: hash, Data: body},
		storage.Entry{Kind: storage.EntryCertificate, Height: height, HeaderHash: hash, Data: encodedCertificate})
	if t.entryBytes += len(body) + len(encodedCertificate); t.entryBytes < importGroupBytes {
		return nil
	}
	return t.flushEntries()
}

func (t *importTarget) flushEntries() error {
	entries := t.entries
	t.entries, t.entryBytes = nil, 0
	if len(entries) == 0 {
		return nil
	}
	return t.log.Append(entries)
}
