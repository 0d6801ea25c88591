package offline

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

// ExportSnapshot verifies the latest complete savepoint of each partition of a
// stopped node, and writes it to output with its log tail.
func (n *Node) ExportSnapshot(ctx context.Context, output io.Writer) (exported []SnapshotPartition, err error) {
	err = n.readPartitions(func(partitions []storedPartition) error {
		header, err := n.buildSnapshotHeader(partitions)
		if err != nil {
			return err
		}
		exported, err = n.writeSnapshot(ctx, output, header, partitions)
		return err
	})
	return exported, err
}

// writeSnapshot verifies and writes the savepoint of each pivot of header, from the partition at the same index.
func (n *Node) writeSnapshot(ctx context.Context, output io.Writer, header *snapshotHeader, partitions []storedPartition) ([]SnapshotPartition, error) {
	writer := bufio.NewWriterSize(output, fileBufferBytes)
	_, err := writer.WriteString(snapshotMagic)
	err = cmp.Or(err, writeFrame(writer, codec.Encode(header)))
	exported := make([]SnapshotPartition, len(partitions))
	for index := 0; err == nil && index < len(partitions); index++ {
		source := &exportSource{partition: &partitions[index], output: writer}
		walker := partitionWalker{n.Verifier, &header.pivots[index], header.listLinks(&header.pivots[index]), source}
		exported[index], err = walker.verifyPartition(ctx)
	}
	return exported, cmp.Or(err, writer.Flush())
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
		if epoch := pivot.Header.Epoch; epoch+1 < n.Verifier.LatestEpoch().Epoch || n.Verifier.IsBeforeTrustRoot(epoch) {
			links, err := partition.readLinks(pivot.Header.Height)
			if err != nil {
				return nil, fmt.Errorf("partition %d: link batch %d of epoch %d to a current committee: %w", partition.id, pivot.Header.Height, epoch, err)
			}
			header.links = append(header.links, links...)
		}
	}
	return header, nil
}

func (p *storedPartition) findCompleteSavepoint() (*protocol.Certificate, error) {
	first, last := p.log.Bounds()
	for _, savepoint := range slices.Backward(versions.ListSavepoints(p.store)) {
		if len(savepoint.Unsaved) == 0 && first <= savepoint.Header.ReplayFrom && savepoint.Header.Height <= last {
			return savepoint.Certificate, nil
		}
	}
	return nil, fmt.Errorf("partition %d has no savepoint with every chain and its log tail; run the node until it is ready", p.id)
}

// readLinks returns snapshotHeader.links for the pivot at pivotHeight. They end at the last batch of the log.
func (p *storedPartition) readLinks(pivotHeight protocol.BatchHeight) (links []protocol.Certificate, _ error) {
	_, last := p.log.Bounds()
	for height := pivotHeight + 1; height <= last; height++ {
		batches, err := p.log.ReadBatches(height, 1, 0)
		if err != nil {
			return nil, err
		}
		link, err := codec.Decode[protocol.Certificate](slices.Clone(batches[0].Certificate))
		if err != nil {
			return nil, err
		}
		if height < last {
			link.Votes = nil
		}
		links = append(links, *link)
	}
	return links, nil
}
