package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	goldenPartitionCount = 2
	// Genesis opens the chains below goldenChainCount. Every third one is a relay.
	goldenChainCount = 12
)

// queueLoop is an eventloop.Loop that runs its tasks in runTasks, and no timers.
type queueLoop struct{ tasks []func() }

func (q *queueLoop) Now() time.Time                        { return time.Time{} }
func (q *queueLoop) Post(task func())                      { q.tasks = append(q.tasks, task) }
func (q *queueLoop) Schedule(time.Duration, func()) func() { return func() {} }
func (q *queueLoop) Offload(work, done func())             { q.tasks = append(q.tasks, work, done) }

func (q *queueLoop) RunParallel(count int, work func(int)) {
	for index := range count {
		work(index)
	}
}

func (q *queueLoop) runTasks() {
	for index := 0; index < len(q.tasks); index++ {
		q.tasks[index]()
	}
	q.tasks = nil
}

// goldenPartition is one partition on one node, which both builds and verifies each batch.
type goldenPartition struct {
	*ledger.Ledger
	store *storage.PartitionStore
	tip   *protocol.Certificate
	// committee certifies the next batch.
	committee *protocoltest.Committee
	next      ledger.Input
}

// goldenNetwork runs protocol version 3, and hashes everything that nodes certify, exchange or store.
type goldenNetwork struct {
	t          *testing.T
	random     *rand.Rand
	loop       queueLoop
	network    *protocol.Network
	verifier   *protocol.Verifier
	committees []*protocoltest.Committee
	partitions [goldenPartitionCount]*goldenPartition
	// signers holds the owner and registrar keys.
	signers map[protocol.PublicKey]protocol.Signer
	now     protocol.Timestamp
	digests map[string]hash.Hash
	// features holds the names of the rules that the history has exercised.
	features map[string]bool
}

func newGoldenNetwork(t *testing.T, seed uint64) *goldenNetwork {
	committee := protocoltest.NewCommittee(4, goldenPartitionCount)
	committee.Record.ProtocolVersion = protocol.Version3
	genesis := committee.Genesis
	genesis.Committee = committee.Record
	genesis.Parameters = protocol.Parameters{
		PartitionCount: goldenPartitionCount, OperationTTL: time.Minute, OutcomeRetention: 5 * time.Minute, EpochGrace: 2 * time.Minute,
		CheckpointInterval: 30 * time.Second, SavepointInterval: 5 * time.Second, MaxClockSkew: 5 * time.Second,
	}
	n := &goldenNetwork{
		t: t, random: rand.New(rand.NewPCG(seed, 3)), committees: []*protocoltest.Committee{committee}, now: genesis.Timestamp,
		signers: map[protocol.PublicKey]protocol.Signer{}, digests: map[string]hash.Hash{}, features: map[string]bool{},
	}
	n.addSigner("registrar-0")
	for index := range protocol.PartitionID(goldenPartitionCount) {
		n.partitions[index] = &goldenPartition{committee: committee, store: n.importGenesis(genesis, index)}
	}
	n.verifier = committee.NewVerifier(t)
	n.network = n.verifier.Network()
	committee.Network = n.network
	for index, partition := range n.partitions {
		partition.tip = genesis.Certificate(protocol.PartitionID(index))
		savepoint := &storage.Savepoint{Certificate: partition.tip}
		require.NoError(t, partition.store.CommitRestore(savepoint, nil))
		var err error
		partition.Ledger, err = ledger.Open(ledger.Config{
			Options: ledger.DefaultOptions(), Network: n.network, Verifier: n.verifier, Partition: protocol.PartitionID(index),
			Loop: &n.loop, Store: partition.store, Logger: slog.New(slog.DiscardHandler),
		}, savepoint)
		require.NoError(t, err)
	}
	return n
}

func (n *goldenNetwork) addSigner(name string) protocol.PublicKey {
	signer := protocoltest.NewSigner(name)
	n.signers[signer.PublicKey()] = signer
	return signer.PublicKey()
}

func (n *goldenNetwork) importGenesis(genesis *protocol.Genesis, partition protocol.PartitionID) *storage.PartitionStore {
	faults := fault.NewInjector(1)
	store, err := storage.NewStore(storage.NewMemoryEngine(faults), faults).OpenPartition(partition)
	require.NoError(n.t, err)
	var entries merkle.Batch
	var items []storage.Item
	for id := range protocol.ChainID(goldenChainCount) {
		if genesis.PartitionOf(id) != partition {
			continue
		}
		account := chain.Account{ID: id, Owner: n.addSigner(fmt.Sprint("owner-", id)), Kind: protocol.ChainAccount, Balance: 1_000_000}
		if id%3 == 0 {
			account.Kind = protocol.ChainRelay
		}
		version, block := chain.NewGenesis(account, merkle.Ref{}, nil)
		head, err := version.EncodeHead(block)
		require.NoError(n.t, err)
		items = append(items, storage.Item{Key: store.LocateHead(id, 0), Data: head})
		entries.Set(protocol.EncodeManifestKey(id), codec.Encode(new(protocol.NewManifestEntry(block, version.BlockHash(), 0))))
	}
	manifest, err := merkle.OpenMap(protocol.ManifestLayout, merkle.Ref{}, nil).Apply(&entries)
	require.NoError(n.t, err)
	pages, _, err := merkle.Diff(merkle.Map{}, manifest)
	require.NoError(n.t, err)
	for _, page := range pages {
		items = append(items, storage.Item{Key: store.LocateManifestPage(page.Ref), Data: page.Data})
	}
	genesis.ManifestRoots[partition] = manifest.Root()
	require.NoError(n.t, store.Import(items))
	return store
}

func (n *goldenNetwork) findPartition(id protocol.ChainID) *goldenPartition {
	return n.partitions[n.network.PartitionOf(id)]
}

// hashBytes adds data to the digest with the given name.
func (n *goldenNetwork) hashBytes(name string, data []byte) {
	if n.digests[name] == nil {
		n.digests[name] = sha256.New()
	}
	n.digests[name].Write(codec.AppendBytes(nil, data))
}

func (n *goldenNetwork) formatDigests() map[string]string {
	formatted := map[string]string{}
	for name, digest := range n.digests {
		formatted[name] = fmt.Sprintf("%x", digest.Sum(nil)[:16])
	}
	return formatted
}

// submitOperation signs operation with the key that its chain requires now, and gives it an ID if it has none.
func (n *goldenNetwork) submitOperation(operation protocol.Operation) {
	if operation.ID == (protocol.OperationID{}) {
		operation.ID = protocol.ComposeOperationID(n.now, protocol.DrawNonce(n.random))
	}
	partition := n.findPartition(operation.Chain)
	version, err := partition.ReadChainOrPlaceholder(operation.Chain)
	require.NoError(n.t, err)
	request := chain.Request{Operation: &operation, Digest: operation.ComputeDigest(n.network.ID)}
	request.Key, _ = version.FindSigningKey(&operation, &partition.committee.Record)
	if signer, exists := n.signers[request.Key]; exists {
		operation.Signature = signer.Sign(request.Digest)
	}
	partition.next.Operations = append(partition.next.Operations, request)
}

// proposeCommittee submits the change to the next epoch, with the deadline notAfter.
func (n *goldenNetwork) proposeCommittee(notAfter protocol.Timestamp) *protocoltest.Committee {
	current := n.committees[len(n.committees)-1]
	next, change := current.ProposeSuccessor()
	next.Record.ProtocolVersion, next.Record.NotAfter = protocol.Version3, notAfter
	change.Record, change.GovernanceSignatures = next.Record, current.ApproveDigest(next.Record.ComputeDigest(n.network.ID))
	n.addSigner(fmt.Sprint("registrar-", next.Record.Epoch))
	n.submitOperation(protocol.Operation{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: change})
	return next
}

// certifyBatch builds, verifies and commits the next batch of partition, and delivers its bundles.
func (n *goldenNetwork) certifyBatch(partition *goldenPartition) *protocol.CertifiedBatch {
	input, parent := partition.next, &partition.tip.Header
	input.Timestamp, input.Epoch = n.now, &partition.committee.Record
	partition.next = ledger.Input{}
	built, err := partition.Build(input)
	require.NoError(n.t, err)
	header := protocol.Header{
		Partition: parent.Partition, Height: parent.Height + 1, Parent: parent.ComputeHash(), Timestamp: n.now,
		ManifestRoot: built.ManifestRoot, ReplayFrom: built.ReplayFrom, EpochStart: parent.EpochStart, Nonce: protocol.DrawNonce(n.random),
		SplitsChecks: parent.Height%2 == 0,
		Leadership:   protocol.Leadership{Leader: 1, TermStart: n.now - 1, Active: protocol.MemberSet{15}, PastLeaders: protocol.MemberSet{3}},
	}
	if input.EpochChange != nil {
		header.EpochStart = n.now
	}
	certificate := partition.committee.CertifyBatch(header, built.Body).Certificate
	require.NoError(n.t, n.verifier.VerifyCertificate(certificate))
	batch, err := protocol.DecodeCertifiedBatch(n.network, parent.Partition, certificate, built.Summary.Encoded)
	require.NoError(n.t, err)
	execution, err := partition.Execute(&certificate.Header, batch.Body, batch.Summary)
	require.NoError(n.t, err)
	require.NoError(n.t, partition.Commit(execution, certificate))
	n.loop.runTasks()
	partition.tip, partition.committee = certificate, n.committees[certificate.Header.NextEpoch()]
	n.hashBytes("certificates", codec.Encode(certificate))
	n.hashBytes("bodies", batch.Summary.Encoded)
	n.hashReceipts(batch)
	n.deliverBundles(batch)
	return batch
}

func (n *goldenNetwork) hashReceipts(batch *protocol.CertifiedBatch) {
	prover := protocol.NewEntryProver(batch)
	for _, block := range batch.Body.Blocks {
		for _, messages := range [][]protocol.Message{block.Consumed, block.Outgoing} {
			for _, message := range messages[:min(len(messages), 3)] {
				if proof := prover.ProveEntry(block.Chain, protocol.LegID{Payer: message.Payer, OperationID: message.OperationID, Index: message.Leg}); proof != nil {
					n.hashBytes("receipts", codec.Encode(proof))
				}
			}
		}
	}
}

// deliverBundles loses one bundle in eight, so that checkpoints have unfinished records.
func (n *goldenNetwork) deliverBundles(batch *protocol.CertifiedBatch) {
	for index, bundle := range batch.Summary.Bundles {
		if n.random.IntN(8) > 0 {
			n.openDelivery("bundle proofs", bundle.Destination, &delivery.Delivery{
				Certificate: *batch.Certificate, Bundles: []protocol.Bundle{bundle},
				Path: merkle.ProveRange(batch.Summary.BundleHashes, index, index+1),
			})
		}
	}
}

// deliverUnfinished delivers every unfinished record of partition with a checkpoint proof.
func (n *goldenNetwork) deliverUnfinished(partition *goldenPartition) {
	for _, id := range partition.ListSenders() {
		version, block, err := partition.ReadCheckpoint(id)
		if err != nil || version.OutboxCount() == 0 {
			continue
		}
		sender := delivery.SenderProof{Block: *block, Last: protocol.EncodeOutboxKey(protocol.AdminChain, 0)}
		sender.Unfinished, err = version.ProveOutbox(sender.First[:], sender.Last[:])
		require.NoError(n.t, err)
		proof := &delivery.CheckpointProof{Senders: []delivery.SenderProof{sender}}
		proof.Manifest, err = partition.Manifest().ProveRange(protocol.EncodeManifestKey(id), protocol.EncodeManifestKey(id))
		require.NoError(n.t, err)
		for destination := range protocol.PartitionID(goldenPartitionCount) {
			n.openDelivery("checkpoint proofs", destination, &delivery.Delivery{Certificate: *partition.tip, Checkpoint: proof})
		}
	}
}

func (n *goldenNetwork) openDelivery(name string, destination protocol.PartitionID, proof *delivery.Delivery) {
	encoded := codec.Encode(proof)
	n.hashBytes(name, encoded)
	decoded, err := codec.Decode[delivery.Delivery](encoded)
	require.NoError(n.t, err)
	content, err := decoded.Open(n.network, destination)
	require.NoError(n.t, err)
	next := &n.partitions[destination].next
	next.Messages, next.Acks = append(next.Messages, content.Messages...), append(next.Acks, content.Acks...)
}

// hashSnapshot covers the manifest pages, and the head and pages of each chain, as peers and stores hold them.
func (n *goldenNetwork) hashSnapshot(partition *goldenPartition) {
	pages, _, err := merkle.Diff(merkle.Map{}, partition.Manifest())
	require.NoError(n.t, err)
	for _, page := range pages {
		n.hashBytes("snapshots", page.Data)
	}
	require.NoError(n.t, partition.Manifest().Iterate(protocol.EncodeManifestKey(0), func(key, _ []byte) bool {
		version, block, err := partition.ReadCheckpoint(protocol.DecodeManifestKey(key))
		require.NoError(n.t, err)
		snapshot, err := version.Export(block, nil)
		require.NoError(n.t, err)
		n.hashBytes("snapshots", snapshot.Head)
		for _, page := range snapshot.Added {
			n.features[fmt.Sprint("page of ", page.Kind)] = true
			n.hashBytes("snapshots", page.Data)
		}
		return true
	}))
}
