package loadgen

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ownerLookupTimeout bounds the read of the owner of a sender for which the keyring has several keys.
const ownerLookupTimeout = 3 * time.Second

// maxDerivedSample bounds the memory of a workload on a larger network.
const maxDerivedSample = 1 << 23

// networkClient is the part of *client.Client that a Run uses.
type networkClient interface {
	Network() *client.Network
	ListNodes() []client.Node
	OpenStreams(ctx context.Context) error
	SignOperation(operation *client.Operation, signer client.Signer)
	Submit(ctx context.Context, operation *client.Operation, options client.SubmitOptions) (client.Result, error)
	SubmitAsync(ctx context.Context, operation *client.Operation, options client.SubmitOptions, done func(client.Result, error))
	GetChain(ctx context.Context, id client.ChainID, options client.ReadOptions) (*cairnv1.GetChainResponse, error)
	ListChains(ctx context.Context, partition client.PartitionID, options client.ReadOptions, visit func(*cairnv1.ListChainsResponse) error) error
	Close()
}

// TargetOptions configure the connections of a Target.
type TargetOptions struct {
	// ClientCount is the number of clients, each of which submits to one nearby node
	// per partition. The default is 1.
	ClientCount int
	// Verify checks the certificates of every result. It is off because it doubles the
	// generator's CPU, and an audit of the history checks the same facts
	// (journal/load-generator.md). Turn it on to test the client's verification.
	Verify bool
}

// Target is a network with the keys of its senders. It is safe for concurrent use.
type Target struct {
	currency string
	path     string
	clients  []networkClient
	keyring  *netdir.Keyring
	keys     keyCache
}

// OpenTarget returns the Target of the network directory at path. The caller must close it.
func OpenTarget(ctx context.Context, path string, options TargetOptions) (*Target, error) {
	directory, err := netdir.Open(path)
	if err != nil {
		return nil, err
	}
	target := &Target{path: path, currency: directory.Genesis.Currency}
	if target.keyring, err = netdir.OpenKeyring(path); err != nil {
		return nil, err
	}
	target.keys.sharedKeyCount = target.keyring.CountSharedKeys()
	config := netclient.BuildConfig(directory)
	config.TrustNodes = !options.Verify
	for range max(options.ClientCount, 1) {
		network, err := client.New(ctx, config)
		if err != nil {
			target.Close()
			return nil, err
		}
		target.clients = append(target.clients, network)
	}
	return target, nil
}

// OpenStreams connects every client, so that the latency of a Run includes no handshakes.
func (t *Target) OpenStreams(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, network := range t.clients {
		group.Go(func() error { return network.OpenStreams(ctx) })
	}
	return group.Wait()
}

// Close closes the connections.
func (t *Target) Close() {
	for _, network := range t.clients {
		network.Close()
	}
}

// selectClient returns the client that carries all payments of sender.
func (t *Target) selectClient(sender client.ChainID) networkClient {
	return t.clients[uint64(sender)%uint64(len(t.clients))]
}

func (t *Target) findSigner(sender client.ChainID) (client.Signer, error) {
	if key, isCached := t.keys.findKey(sender); isCached {
		return &key, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), ownerLookupTimeout)
	defer cancel()
	key, err := netclient.FindOwnerKey(ctx, t.selectClient(sender), t.keyring, sender)
	if errors.Is(err, netdir.ErrKeyNotFound) {
		return nil, err
	}
	// If the owner cannot be read, the newest key is the likeliest.
	expanded := protocol.ExpandKey(key)
	if !cairnv1.ConvertError(err).GetRetryable() {
		t.keys.addKey(sender, expanded)
	}
	return &expanded, nil
}

// prepareKeys fills the key cache if workload uses a sender more than once, so that its first payments cost no more than its last.
func (t *Target) prepareKeys(workload *Synthetic) {
	if workload.CountPayments() <= len(workload.senders) {
		return
	}
	senders := workload.listShardSenders()
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(senders, len(senders)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for _, sender := range chunk {
				_, _ = t.findSigner(sender) // The sender's payments report a missing key.
			}
		})
	}
	workers.Wait()
}

// Account is an open chain from which a synthetic workload may choose.
type Account struct {
	ID        client.ChainID
	Partition client.PartitionID
	Balance   client.Amount
	IsRelay   bool
	// HasKey reports that the keyring has an owner key for the chain.
	HasKey bool
	// PastReceivedCount is the number of payments that the chain received before genesis.
	PastReceivedCount uint64
}

// ListAccounts returns the open chains in ID order. It reads the genesis accounts
// file if the network directory has one, which loads no chain on any node, and
// otherwise asks the network. Of derived accounts, it returns the relays and an even sample of up to maxDerivedSample others.
func (t *Target) ListAccounts(ctx context.Context) ([]Account, error) {
	path := filepath.Join(t.path, netdir.AccountsFile)
	if derivation, err := genesis.ReadDerivation(path); err != nil {
		return nil, err
	} else if derivation != nil {
		return t.sampleAccounts(derivation, maxDerivedSample), nil
	}
	var accounts []Account
	for account, err := range genesis.IterateFile(path).IterateAll() {
		if errors.Is(err, fs.ErrNotExist) {
			return t.fetchAccounts(ctx)
		} else if err != nil {
			return nil, err
		}
		listed := t.buildAccount(account.ID, account.Balance, account.Kind == client.ChainRelay)
		listed.PastReceivedCount = account.Past.ReceivedCount
		accounts = append(accounts, listed)
	}
	return accounts, nil
}

func (t *Target) sampleAccounts(derivation *genesis.Derivation, maxCount uint64) []Account {
	sampleCount, indexes := min(derivation.Count, maxCount), slices.Clone(derivation.RelayIndexes)
	for rank := range sampleCount {
		indexes = append(indexes, rank*derivation.Count/sampleCount)
	}
	slices.Sort(indexes)
	network, accounts := t.selectClient(0).Network(), make([]Account, 0, len(indexes))
	for _, index := range slices.Compact(indexes) {
		account := derivation.GetAccount(index)
		accounts = append(accounts, Account{
			ID: account.ID, Partition: network.PartitionOf(account.ID), Balance: account.Balance,
			IsRelay: account.Kind == client.ChainRelay, HasKey: t.keyring.OwnerSeed != nil,
		})
	}
	return accounts
}

func (t *Target) fetchAccounts(ctx context.Context) ([]Account, error) {
	network := t.selectClient(0)
	partitions := make([][]Account, network.Network().PartitionCount)
	group, ctx := errgroup.WithContext(ctx)
	for index := range partitions {
		group.Go(func() error {
			return network.ListChains(ctx, client.PartitionID(index), client.ReadOptions{}, func(page *cairnv1.ListChainsResponse) error {
				for _, chain := range page.Chains {
					if isRelay := chain.Kind == cairnv1.ChainKind_CHAIN_KIND_RELAY; isRelay || chain.Kind == cairnv1.ChainKind_CHAIN_KIND_ACCOUNT {
						partitions[index] = append(partitions[index], t.buildAccount(client.ChainID(chain.Id), client.Amount(chain.Balance), isRelay))
					}
				}
				return nil
			})
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("list chains: %w", err)
	}
	accounts := slices.Concat(partitions...)
	slices.SortFunc(accounts, func(a, b Account) int { return cmp.Compare(a.ID, b.ID) })
	return accounts, nil
}

func (t *Target) buildAccount(id client.ChainID, balance client.Amount, isRelay bool) Account {
	return Account{
		ID: id, Partition: t.selectClient(0).Network().PartitionOf(id), Balance: balance,
		IsRelay: isRelay, HasKey: len(t.keyring.ListOwnerKeys(id)) > 0,
	}
}
