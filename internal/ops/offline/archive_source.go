package offline

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// uploadMargin, with two checkpoint intervals, is the time by which a working store can be behind the latest batch.
const uploadMargin = 5 * time.Second

// archivedPartition is the history of one partition in an archive's log and stores.
type archivedPartition struct {
	id protocol.PartitionID
	// log is nil without a data directory.
	log    *storage.Log
	stores []*historystore.Store
	// storedHeights holds the last batch of each store, and lastHeight that of all copies.
	storedHeights []protocol.BatchHeight
	lastHeight    protocol.BatchHeight
}

// openHistoryStores gives the stored committee changes to the verifier.
func (n *Node) openHistoryStores(ctx context.Context) ([]*historystore.Store, error) {
	stores, err := historystore.OpenStores(n.Config.History.StoreURLs, n.Verifier)
	if err != nil {
		return nil, err
	}
	return stores, historystore.LoadEpochChanges(ctx, stores)
}

// listKnownResumeStatements returns the statements of the verifier, and those of the data directory if that exists.
func (n *Node) listKnownResumeStatements() ([]*protocol.ResumeStatement, error) {
	var saved []*protocol.ResumeStatement
	directory, err := n.openDirectory()
	if err == nil {
		defer directory.Close()
		saved, err = directory.ReadResumeStatements()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return append(saved, n.Verifier.ListResumeStatements()...), nil
}

func (n *Node) openArchivedPartition(ctx context.Context, stores []*historystore.Store, id protocol.PartitionID) (*archivedPartition, error) {
	p := &archivedPartition{id: id, stores: stores, storedHeights: make([]protocol.BatchHeight, len(stores))}
	statements, err := n.listKnownResumeStatements()
	if err != nil {
		return nil, err
	}
	for index := range stores {
		segment, err := historystore.FindLastSegment(ctx, stores[index:index+1], id)
		if err != nil {
			return nil, err
		}
		var lastHeader protocol.Header
		if segment != nil {
			lastHeader = *segment.GetHeader(segment.Heights.Last)
			p.storedHeights[index], p.lastHeight = segment.Heights.Last, max(p.lastHeight, segment.Heights.Last)
		}
		if err := stores[index].VerifyEpochChanges(ctx, lastHeader.Epoch); err != nil {
			return nil, err
		}
		if err := stores[index].VerifyResumeStatements(ctx, statements, lastHeader.Timestamp); err != nil {
			return nil, err
		}
	}
	directory, err := n.openDirectory()
	if err == nil {
		defer directory.Close()
		p.log, _, err = directory.OpenLog(id)
	}
	if errors.Is(err, fs.ErrNotExist) && p.lastHeight > 0 {
		p.updateStoredHeights(ctx)
		return p, nil
	} else if err != nil {
		return nil, err
	}
	first, last := p.log.Bounds()
	p.lastHeight = max(p.lastHeight, last)
	if storedHeight := p.updateStoredHeights(ctx); first > storedHeight+1 {
		return nil, fmt.Errorf("the log starts at batch %d, expected %d", first, storedHeight+1)
	}
	return p, nil
}

// updateStoredHeights adds the batches up to lastHeight that a running archive has uploaded since each store was listed,
// and returns the highest of storedHeights. A store that fails keeps its earlier height, which can only fail a check.
func (p *archivedPartition) updateStoredHeights(ctx context.Context) (highest protocol.BatchHeight) {
	for index, storedHeight := range p.storedHeights {
		if storedHeight < p.lastHeight {
			if segment, _ := historystore.FindLastSegment(ctx, p.stores[index:index+1], p.id); segment != nil {
				p.storedHeights[index] = max(storedHeight, min(segment.Heights.Last, p.lastHeight))
			}
		}
		highest = max(highest, p.storedHeights[index])
	}
	return highest
}

// checkCoverage returns an error unless the history, and each store by itself, extends over the period of options.
// Without options.To, a store may lack the latest batches, which an archive is about to upload.
func (p *archivedPartition) checkCoverage(ctx context.Context, verifier *protocol.Verifier, options VerifyOptions) error {
	if len(p.stores) == 0 && options.From.IsZero() && options.To.IsZero() {
		return nil
	}
	readBatch := p.newBatchReader(ctx, verifier)
	lastTime, err := readBatchTime(readBatch, p.lastHeight)
	if err != nil {
		return err
	}
	if expected := cmp.Or(options.To, options.From); lastTime.Before(expected) {
		return fmt.Errorf("the history ends with batch %d at %s, expected a batch at or after %s", p.lastHeight, lastTime.UTC(), expected.UTC())
	}
	end := cmp.Or(options.To, lastTime.Add(-2*verifier.Network().CheckpointInterval-uploadMargin))
	for index, storedHeight := range p.storedHeights {
		if storedHeight == p.lastHeight {
			continue
		}
		firstAbsentTime, readErr := readBatchTime(readBatch, storedHeight+1)
		if readErr != nil {
			return readErr
		}
		if firstAbsentTime.Before(end) {
			err = errors.Join(err, fmt.Errorf("history store %s lacks batch %d of %s and all later ones, expected every batch before %s",
				p.stores[index].FormatURL(""), storedHeight+1, firstAbsentTime.UTC(), end.UTC()))
		}
	}
	return err
}

// readBatchTime returns the timestamp of the batch at height, or the zero time for height 0.
func readBatchTime(readBatch batchReader, height protocol.BatchHeight) (time.Time, error) {
	if height == 0 {
		return time.Time{}, nil
	}
	var certificate *protocol.Certificate
	encoded, _, err := readBatch(height)
	if err == nil {
		certificate, err = codec.Decode[protocol.Certificate](encoded)
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("batch %d: %w", height, err)
	}
	return certificate.Header.Timestamp.Time(), nil
}

// newBatchReader returns a reader that requires a valid and equal copy in each store that has reached
// the batch. It reads later batches from the log. The caller verifies the certificate that it gets.
func (p *archivedPartition) newBatchReader(ctx context.Context, verifier *protocol.Verifier) batchReader {
	readers := make([]*historystore.Reader, len(p.stores))
	for index := range readers {
		readers[index] = historystore.NewReader(p.stores[index:index+1], p.id)
	}
	return func(height protocol.BatchHeight) (certificate, body []byte, err error) {
		for index, reader := range readers {
			if height > p.storedHeights[index] {
				continue
			}
			batches, err := reader.ReadBatches(ctx, height, 1, 0)
			if err == nil && certificate != nil && !bytes.Equal(certificate, batches[0].Certificate) {
				err = compareCertificates(verifier, certificate, batches[0].Certificate)
			}
			if err != nil {
				return nil, nil, err
			}
			if certificate == nil {
				certificate, body = batches[0].Certificate, batches[0].Body
			}
		}
		if certificate != nil {
			return certificate, body, nil
		}
		if certificate, body, err = p.log.ReadBatch(height); err != nil && len(readers) > 0 {
			// A running archive may have uploaded and deleted the batch since the start.
			if batches, storeErr := readers[0].ReadBatches(ctx, height, 1, 0); storeErr == nil {
				return batches[0].Certificate, batches[0].Body, nil
			}
		}
		return certificate, body, err
	}
}

// compareCertificates checks that other is valid and has the header of encoded.
func compareCertificates(verifier *protocol.Verifier, encoded, other []byte) error {
	first, firstErr := codec.Decode[protocol.Certificate](encoded)
	second, secondErr := codec.Decode[protocol.Certificate](other)
	if err := errors.Join(firstErr, secondErr); err != nil {
		return err
	}
	if first.Header != second.Header {
		return errors.New("the history stores hold different batches")
	}
	return verifier.VerifyOldCertificate(second)
}

// checkLogComplete returns an error that names every missing batch of log.
func checkLogComplete(log *storage.Log) error {
	integrity, err := log.ScrubUnverified()
	if err == nil && len(integrity.Missing) > 0 {
		err = fmt.Errorf("batches %s are damaged or absent; the running archive refills them from its peers", integrity.Missing)
	}
	return err
}
