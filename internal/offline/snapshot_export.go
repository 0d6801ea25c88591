package offline

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// SnapshotPartition describes one verified partition of a snapshot file.
type SnapshotPartition struct {
	Partition protocol.PartitionID `json:"partition"`
	Epoch     protocol.Epoch       `json:"epoch"`
	SavepointInspection
	UnfinishedMessages uint64 `json:"unfinished_messages"`
}

// verifyPartition reads everything that a node needs to continue from pivot,
// and checks it as a restore from peers does.
func (n *Node) verifyPartition(pivot *protocol.Certificate, walker stateWalker, readBatch batchReader) (result SnapshotPartition, err error) {
	header := &pivot.Header
	result = SnapshotPartition{Partition: header.Partition, Epoch: header.Epoch, SavepointInspection: describeSavepoint(header)}
	if latest := n.Verifier.LatestEpoch().Epoch; header.Epoch+1 < latest {
		err = fmt.Errorf("the committee of epoch %d is retired; the latest epoch is %d", header.Epoch, latest)
	} else if err = n.Verifier.VerifyCertificate(pivot); err == nil {
		result.UnfinishedMessages, err = walker.walkState(header.ManifestRoot)
	}
	if err == nil {
		err = n.verifyTail(header, readBatch)
	}
	if err != nil {
		return result, fmt.Errorf("partition %d at batch %d: %w", header.Partition, header.Height, err)
	}
	return result, nil
}

// verifyTail checks that the batches from pivot.ReplayFrom lead to pivot.
func (n *Node) verifyTail(pivot *protocol.Header, readBatch batchReader) error {
	var parent *protocol.Header
	for height := pivot.ReplayFrom; height <= pivot.Height; height++ {
		batch, err := readVerifiedBatch(n.Verifier, readBatch, height, parent)
		if err != nil {
			return fmt.Errorf("batch %d: %w", height, err)
		}
		parent = &batch.Certificate.Header
	}
	if parent != nil && *parent != *pivot {
		return fmt.Errorf("the log tail ends in header %s, expected %s", parent.ComputeHash(), pivot.ComputeHash())
	}
	return nil
}

// ExportSnapshot verifies the latest complete savepoint of each partition of a
// stopped node, and writes it to output with its log tail.
func (n *Node) ExportSnapshot(ctx context.Context, output io.Writer) (exported []SnapshotPartition, err error) {
	writer := bufio.NewWriterSize(output, fileBufferBytes)
	err = n.readPartitions(func(partitions []storedPartition) error {
		header, err := n.buildSnapshotHeader(partitions)
		if err != nil {
			return err
		}
		_, err = writer.WriteString(snapshotMagic)
		err = cmp.Or(err, writeFrame(writer, codec.Encode(header)))
		exported = make([]SnapshotPartition, len(partitions))
		for index := 0; err == nil && index < len(partitions); index++ {
			exported[index], err = n.exportPartition(ctx, &partitions[index], &header.pivots[index], writer)
		}
		return cmp.Or(err, writer.Flush())
	})
	return exported, err
}

func (n *Node) buildSnapshotHeader(partitions []storedPartition) (*snapshotHeader, error) {
	header := &snapshotHeader{network: n.Verifier.Network().ID}
	for _, change := range n.Verifier.ListEpochChanges(0) {
		header.epochChanges = append(header.epochChanges, *change)
	}
	for _, partition := range partitions {
		pivot, err := partition.findCompleteSavepoint()
		if err != nil {
			return nil, err
		}
		header.pivots = append(header.pivots, *pivot)
	}
	return header, nil
}

func (p *storedPartition) findCompleteSavepoint() (*protocol.Certificate, error) {
	first, last := p.log.Bounds()
	for _, savepoint := range slices.Backward(p.store.ListSavepoints()) {
		if len(savepoint.Unsaved) == 0 && first <= savepoint.Certificate.Header.ReplayFrom && savepoint.Height() <= last {
			return savepoint.Certificate, nil
		}
	}
	return nil, fmt.Errorf("partition %d has no savepoint with every chain and its log tail; run the node until it is ready", p.id)
}

func (n *Node) exportPartition(
	ctx context.Context, partition *storedPartition, pivot *protocol.Certificate, writer *bufio.Writer,
) (SnapshotPartition, error) {
	copyItem := func(_ itemClass, key storage.Key) ([]byte, error) {
		data, err := partition.store.Read(key)
		return data, cmp.Or(err, writeFrame(writer, data), ctx.Err())
	}
	copyBatch := func(height protocol.BatchHeight) (certificate, body []byte, err error) {
		certificate, body, err = partition.log.ReadBatch(height)
		return certificate, body, cmp.Or(err, writeFrame(writer, certificate), writeFrame(writer, body), ctx.Err())
	}
	return n.verifyPartition(pivot, stateWalker{partition.store, copyItem}, copyBatch)
}
