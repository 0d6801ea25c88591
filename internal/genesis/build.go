package genesis

import (
	"fmt"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// stateWriter receives the stored form of a partition at height 0, chain by chain
// in ascending ID order. It may retain the data.
type stateWriter interface {
	writeHead(id protocol.ChainID, head []byte) error
	writePage(id protocol.ChainID, kind chain.MapKind, page merkle.Page) error
	writeManifestPage(page merkle.Page) error
}

type discardWriter struct{}

func (discardWriter) writeHead(protocol.ChainID, []byte) error                     { return nil }
func (discardWriter) writePage(protocol.ChainID, chain.MapKind, merkle.Page) error { return nil }
func (discardWriter) writeManifestPage(merkle.Page) error                          { return nil }

// CommitAccounts validates accounts and sets the fields of document that depend
// on them: Supply, ChainCount and ManifestRoots. It then validates document.
func CommitAccounts(document *protocol.Genesis, accounts Accounts) error {
	return commitPartitions(document, accounts, func(partition protocol.PartitionID) (merkle.Ref, error) {
		return buildPartition(document, partition, accounts, discardWriter{})
	})
}

// commitPartitions calls computeRoot for several partitions at once.
func commitPartitions(document *protocol.Genesis, accounts Accounts, computeRoot func(protocol.PartitionID) (merkle.Ref, error)) (err error) {
	if err := document.Parameters.Validate(); err != nil {
		return err
	}
	if document.ChainCount, document.Supply, err = sumAccounts(accounts); err != nil {
		return err
	}
	document.ManifestRoots = make([]merkle.Ref, document.PartitionCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range document.ManifestRoots {
		group.Go(func() (err error) {
			document.ManifestRoots[index], err = computeRoot(protocol.PartitionID(index))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return document.Validate()
}

func sumAccounts(accounts Accounts) (count uint64, supply protocol.Amount, err error) {
	var previousID protocol.ChainID
	for account, err := range accounts.IterateAll() {
		switch {
		case err != nil:
			return 0, 0, err
		case count > 0 && account.ID <= previousID:
			return 0, 0, fmt.Errorf("chain %d follows chain %d, expected distinct IDs in ascending order", account.ID, previousID)
		case account.Balance > math.MaxUint64-supply:
			return 0, 0, fmt.Errorf("the supply exceeds 64 bits at chain %d", account.ID)
		}
		count, supply, previousID = count+1, supply+account.Balance, account.ID
	}
	return count, supply, nil
}

// buildPartition passes the state of partition to writer and returns its manifest root.
func buildPartition(
	document *protocol.Genesis, partition protocol.PartitionID, accounts Accounts, writer stateWriter,
) (merkle.Ref, error) {
	pastChannels, err := LoadPastChannels(accounts)
	if err != nil {
		return merkle.Ref{}, err
	}
	builder := chainBuilder{document: document, writer: writer, pastChannels: pastChannels}
	manifest := merkle.NewBuilder(protocol.ManifestLayout, writer.writeManifestPage)
	for account, err := range accounts.IteratePartition(&document.Parameters, partition) {
		if err != nil {
			return merkle.Ref{}, err
		}
		entry, err := builder.buildChain(&account)
		if err == nil {
			err = manifest.Add(protocol.EncodeManifestKey(account.ID), codec.Encode(&entry))
		}
		if err != nil {
			return merkle.Ref{}, fmt.Errorf("build genesis chain %d: %w", account.ID, err)
		}
	}
	return manifest.Finish()
}

// chainBuilder builds the chains of one partition.
type chainBuilder struct {
	document     *protocol.Genesis
	writer       stateWriter
	pastChannels PastChannels
	past         chain.Past // scratch
}

func (b *chainBuilder) buildChain(account *Account) (protocol.ManifestEntry, error) {
	if err := account.Validate(b.document.Committee.ProtocolVersion); err != nil {
		return protocol.ManifestEntry{}, err
	}
	recordsRoot, err := buildRecords(account, func(page merkle.Page) error { return b.writer.writePage(account.ID, chain.MapRecords, page) })
	if err != nil {
		return protocol.ManifestEntry{}, err
	}
	opened := chain.Account{ID: account.ID, Owner: account.Owner, Kind: account.Kind, Balance: account.Balance}
	if b.document.Committee.HasVersion(protocol.Version2) {
		opened.Quota = computeInitialQuota(recordsRoot)
	}
	initial, checkpoint := chain.NewGenesis(opened, recordsRoot, nil)
	aged := initial
	if account.Past != (Traffic{}) {
		b.pastChannels.generatePast(&b.past, account, &b.document.Parameters)
		if aged, checkpoint, err = initial.AddPast(&b.past); err != nil {
			return protocol.ManifestEntry{}, err
		}
	}
	snapshot, err := aged.Export(checkpoint, initial)
	if err != nil {
		return protocol.ManifestEntry{}, err
	}
	for _, page := range snapshot.Added {
		if err := b.writer.writePage(account.ID, page.Kind, merkle.Page{Ref: page.Ref, Data: page.Data}); err != nil {
			return protocol.ManifestEntry{}, err
		}
	}
	return protocol.NewManifestEntry(checkpoint, aged.BlockHash(), 0), b.writer.writeHead(account.ID, snapshot.Head)
}

// computeInitialQuota leaves a chain with many generated records room for more.
func computeInitialQuota(records merkle.Ref) protocol.Quota {
	if records.Bytes <= protocol.DefaultRecordBytes/2 {
		return protocol.Quota{}
	}
	return protocol.Quota{RecordBytes: records.Bytes + protocol.DefaultRecordBytes}
}
