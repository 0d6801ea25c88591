package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// recordSampleCount records are read after each rejoin, and at least minRecordsPerReplica
	// from each partition of each joiner.
	recordSampleCount    = 512
	minRecordsPerReplica = 4
	maxRecordReads       = 8
)

// recordSampler reads generated records from joiners, each byte of them with equal probability.
type recordSampler struct {
	client     *client.Client
	partitions []recordIndex
	// indexErr is set if the accounts file, which lists the records, is unreadable.
	indexErr  error
	readCount atomic.Int64
}

// recordIndex lists the accounts of one partition that have records.
type recordIndex struct {
	accounts []genesis.Account
	// endOffsets holds the running total of their record bytes.
	endOffsets []uint64
	totalBytes uint64
}

func newRecordSampler(network *client.Client, directory *netdir.Directory) *recordSampler {
	r := &recordSampler{client: network, partitions: make([]recordIndex, directory.Genesis.PartitionCount)}
	path := filepath.Join(directory.Path, netdir.AccountsFile)
	if derivation, _ := genesis.ReadDerivation(path); derivation != nil { // The iteration reports an error.
		return r
	}
	for account, err := range genesis.IterateFile(path).IterateAll() {
		if err != nil {
			r.indexErr = fmt.Errorf("choose records: %w", err)
			break
		}
		if account.RecordBytes > 0 {
			index := &r.partitions[directory.Genesis.PartitionOf(account.ID)]
			index.totalBytes += account.RecordBytes
			index.accounts, index.endOffsets = append(index.accounts, account), append(index.endOffsets, index.totalBytes)
		}
	}
	return r
}

// readSamples compares random records of joiners with those of reference, the nodes of another validator.
func (r *recordSampler) readSamples(ctx context.Context, joiners, reference []netdir.Node) error {
	if r.indexErr != nil {
		return r.indexErr
	}
	var failures failureCount
	var reads errgroup.Group
	reads.SetLimit(maxRecordReads)
	for _, joiner := range joiners {
		for _, partition := range joiner.Partitions {
			index := &r.partitions[partition]
			if index.totalBytes == 0 {
				continue
			}
			other := reference[slices.IndexFunc(reference, func(node netdir.Node) bool { return slices.Contains(node.Partitions, partition) })]
			for range max(recordSampleCount/len(joiners)/len(joiner.Partitions), minRecordsPerReplica) {
				reads.Go(func() error {
					r.readCount.Add(1)
					failures.addFailure(r.compareRandomRecord(ctx, index, joiner, other))
					return nil
				})
			}
		}
	}
	_ = reads.Wait() // No read returns an error.
	return failures.buildError("sampled records of the joiners are missing or wrong")
}

func (r *recordSampler) compareRandomRecord(ctx context.Context, index *recordIndex, joiner, other netdir.Node) error {
	accountIndex, _ := slices.BinarySearch(index.endOffsets, 1+rand.Uint64N(index.totalBytes))
	account := &index.accounts[accountIndex]
	name, valueBytes := account.LocateRecord(rand.Uint64N(account.RecordBytes))
	var values [2][]byte
	for nodeIndex, node := range [...]netdir.Node{joiner, other} {
		var err error
		if values[nodeIndex], err = r.readRecord(ctx, node, account.ID, name); err != nil {
			return fmt.Errorf("read %s of chain %d from %s: %w", name, account.ID, node.Name, err)
		}
	}
	if len(values[0]) != valueBytes || !bytes.Equal(values[0], values[1]) {
		return fmt.Errorf("%s has %d bytes for %s of chain %d, expected the %d bytes of %s", joiner.Name, len(values[0]), name, account.ID, valueBytes, other.Name)
	}
	return nil
}

// readRecord forbids node to forward the read. It retries only while the node refuses reads of all chains.
func (r *recordSampler) readRecord(ctx context.Context, node netdir.Node, chain client.ChainID, name []byte) ([]byte, error) {
	request := &cairnv1.GetRecordRequest{Chain: uint64(chain), Key: name, Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL}}
	for {
		response, err := r.client.ConnectNode(netclient.ConvertNode(node)).GetRecord(ctx, request)
		if err == nil {
			return response.Value, nil
		}
		isBusy := slices.ContainsFunc([]error{client.ErrNotReady, client.ErrOverloaded, client.ErrRateLimited}, cairnv1.ConvertError(err).Is)
		if !isBusy || async.Sleep(ctx, statusInterval) != nil {
			return nil, err
		}
	}
}
