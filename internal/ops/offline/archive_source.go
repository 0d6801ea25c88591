package offline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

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

func (n *Node) openArchivedPartition(ctx context.Context, stores []*historystore.Store, id protocol.PartitionID) (*archivedPartition, error) {
	p := &archivedPartition{id: id, stores: stores, storedHeights: make([]protocol.BatchHeight, len(stores))}
	for index := range stores {
		segment, err := historystore.FindLastSegment(ctx, stores[index:index+1], id)
		if err != nil {
			return nil, err
		}
		if segment != nil {
			p.storedHeights[index], p.lastHeight = segment.Heights.Last, max(p.lastHeight, segment.Heights.Last)
		}
	}
	directory, err := n.openDirectory()
	if err == nil {
		defer directory.Close()
		p.log, _, err = directory.OpenLog(id)
	}
	if errors.Is(err, fs.ErrNotExist) && p.lastHeight > 0 {
		return p, nil
	} else if err != nil {
		return nil, err
	}
	first, last := p.log.Bounds()
	if first > p.lastHeight+1 {
		return nil, fmt.Errorf("the log starts at batch %d, expected %d", first, p.lastHeight+1)
	}
	p.lastHeight = max(p.lastHeight, last)
	return p, nil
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
