package audit

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	executor "github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// convertedNetwork is a streamNetwork whose first batches the ledger of versions 1 to 3 has built.
// Partition i converts after batch firstConvertedHeight+i.
type convertedNetwork struct {
	*streamNetwork
	committee            *protocoltest.Committee
	scheduler            *eventloop.Scheduler
	earlier              []*earlierPartition
	firstConvertedHeight int
}

type earlierPartition struct {
	*ledger.Ledger
	store *storage.PartitionStore
	last  protocol.Header
	input ledger.Input
}

// idleChain has no block before the conversion.
const idleChain = 1000

func newConvertedNetwork(t *testing.T, seed uint64, accounts []genesis.Account) *convertedNetwork {
	const chainCount = 30
	random := rand.New(rand.NewPCG(seed, 0))
	n := startEarlierNetwork(t, 1+int(seed%3), append(accounts, genesis.Account{ID: idleChain, Owner: ownerKey, Kind: protocol.ChainAccount}))
	for version := uint32(protocol.Version1); version <= protocol.Version3; version++ {
		n.committee.Record.ProtocolVersion = version
		for range 10 {
			n.now = n.now.Add(time.Duration(random.IntN(1+int(seed%4)*5)) * time.Second)
			for range random.IntN(20) {
				n.submitRandomOperation(random, chainCount)
			}
			n.runMixedRound(-1)
		}
	}
	for slices.ContainsFunc(n.earlier, (*earlierPartition).hasWork) {
		n.runMixedRound(-1)
	}
	n.firstConvertedHeight = n.getLastHeight() + 1
	for id := range n.partitions {
		for payer := range protocol.ChainID(8) {
			if n.partitions[n.genesis.PartitionOf(payer)].Partition != nil {
				n.submitTransfer(payer, protocol.Leg{Recipient: payer + 1, Amount: 1})
			}
		}
		n.runMixedRound(id)
	}
	n.submitEarlier = nil
	n.runRandomRounds(random, 20, chainCount)
	for range 2 {
		n.runRound(nil)
	}
	return n
}

func startEarlierNetwork(t *testing.T, partitionCount int, accounts []genesis.Account) *convertedNetwork {
	n := &convertedNetwork{committee: protocoltest.NewCommittee(4, partitionCount), scheduler: eventloop.NewScheduler(0, time.Unix(0, 0))}
	document := n.committee.Genesis
	document.Committee.ProtocolVersion, document.OutcomeRetention = protocol.Version1, 70*time.Second
	require.NoError(t, genesis.CommitAccounts(document, genesis.IterateSlice(accounts)))
	n.committee.Network, n.committee.Record = document.Network(), document.Committee
	n.streamNetwork = &streamNetwork{t: t, genesis: document, epoch: document.Committee, accounts: accounts, now: document.Timestamp}
	n.epoch.ProtocolVersion, n.submitEarlier = protocol.Version4, n.offerToLedger
	for id := range protocol.PartitionID(partitionCount) {
		store, err := storage.NewStore(storage.NewMemoryEngine(nil), nil).OpenPartition(id)
		require.NoError(t, err)
		require.NoError(t, genesis.ImportPartition(document, id, genesis.IterateSlice(accounts), store))
		p := &earlierPartition{store: store, last: document.Certificate(id).Header}
		p.Ledger, err = ledger.Open(ledger.Config{
			Options: ledger.DefaultOptions(), Network: n.committee.Network, Verifier: n.committee.NewVerifier(t), Partition: id,
			Loop: n.scheduler.NewLoop(), Store: store, Logger: slog.New(slog.DiscardHandler),
		}, store.ListSavepoints()[0])
		require.NoError(t, err)
		n.earlier = append(n.earlier, p)
		n.partitions = append(n.partitions, &streamPartition{chains: map[protocol.ChainID]bool{}, trees: make([]accumulator.Tree, partitionCount)})
	}
	return n
}

func (p *earlierPartition) hasWork() bool {
	return len(p.input.Messages)+len(p.input.Acks) > 0 || p.last.ReplayFrom <= p.last.Height
}

// offerToLedger reports false if the partition of the request is converted.
func (n *convertedNetwork) offerToLedger(request executor.Request) bool {
	operation, id := request.Operation, n.genesis.PartitionOf(request.Operation.Chain)
	if n.partitions[id].Partition != nil {
		return false
	}
	version, err := n.earlier[id].ReadChain(operation.Chain)
	if err != nil {
		version = chain.NewPlaceholder(operation.Chain, nil)
	}
	request.Key, _ = version.FindSigningKey(operation, &n.committee.Record)
	n.earlier[id].input.Operations = append(n.earlier[id].input.Operations, request)
	return true
}

// runMixedRound certifies a batch in each partition, and then converts the one with convertedID.
func (n *convertedNetwork) runMixedRound(convertedID int) {
	n.now += 400
	inputs := make([]ledger.Input, len(n.earlier))
	for id, p := range n.earlier {
		inputs[id], p.input = p.input, ledger.Input{}
	}
	for id, p := range n.partitions {
		if p.Partition != nil {
			n.certifyBatch(p, n.newInput(protocol.PartitionID(id)))
		} else {
			n.certifyEarlierBatch(id, inputs[id], id == convertedID)
		}
	}
	n.scheduler.RunFor(time.Minute)
	if convertedID < 0 {
		return
	}
	store, err := durable.Open(n.earlier[convertedID].store)
	require.NoError(n.t, err)
	config := executor.Config{Network: n.committee.Network, Partition: protocol.PartitionID(convertedID), Pages: store}
	state, err := store.LoadLatest(config, n.scheduler.NewLoop().RunParallel)
	require.NoError(n.t, err)
	n.partitions[convertedID].Partition, err = state.Restorer.Finish()
	require.NoError(n.t, err)
}

func (n *convertedNetwork) certifyEarlierBatch(id int, input ledger.Input, converts bool) {
	p, served := n.earlier[id], n.partitions[id]
	input.Timestamp, input.Epoch = n.now, &n.committee.Record
	if len(input.Operations) == 0 {
		input.Checkpoints = p.ListUncovered()
	}
	execution, err := p.Build(input)
	require.NoError(n.t, err)
	header := protocol.Header{
		Network: p.last.Network, Partition: p.last.Partition, Height: p.last.Height + 1, Parent: p.last.ComputeHash(), Timestamp: n.now,
		BodyHash: execution.Summary.BodyHash, ManifestRoot: execution.ManifestRoot, ReplayFrom: execution.ReplayFrom,
	}
	if converts {
		header.Converts, header.SwitchesEpoch, header.DrainedSince = true, true, n.now
	}
	header.SetVersionFields(input.Epoch, execution.Body, protocol.Salt{})
	body, summary, err := protocol.DecodeBody(n.committee.Network, header.Partition, slices.Clone(execution.Summary.Encoded))
	require.NoError(n.t, err)
	certificate := &protocol.Certificate{Header: header}
	require.NoError(n.t, p.Commit(execution, certificate))
	p.last, served.batches = header, append(served.batches, &protocol.CertifiedBatch{Certificate: certificate, Body: body, Summary: summary})
	for _, block := range body.Blocks {
		for _, message := range block.Outgoing {
			destination := &n.earlier[n.genesis.PartitionOf(message.Recipient)].input
			destination.Messages = append(destination.Messages, message)
		}
	}
	for _, ack := range body.EmittedAcks {
		source := &n.earlier[n.genesis.PartitionOf(ack.Sender)].input
		source.Acks = append(source.Acks, ack)
	}
	ids, err := p.ListChains(0, 1000)
	require.NoError(n.t, err)
	var recorded listing
	for _, id := range ids {
		version, err := p.ReadChain(id)
		require.NoError(n.t, err)
		served.chains[id], recorded.chains = true, append(recorded.chains, &cairnv1.Chain{
			Id: uint64(id), Height: uint64(version.Height()), Balance: uint64(version.State().Balance),
			StateHash: version.ComputeStateHash().String(), OutboxMessages: version.OutboxCount(),
		})
	}
	served.listings = append(served.listings, recorded)
}

func requireNoLimitation(t *testing.T, report *Report, check Check) {
	require.Equal(t, StatusPassed, findStatus(report, check), "%+v", report.Checks)
}

func TestModelOfTheConversionAgreesWithTheNodeFromEveryStart(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newConvertedNetwork(t, seed, listAccounts(20))
			expected, converted := n.runAudit(Options{}), n.firstConvertedHeight
			requireChecksPassed(t, expected)

			// A closing of format 2 has no accounts. Each later one is between the conversions of two partitions, or after all.
			for height := converted - 5; height <= converted+len(n.partitions); height++ {
				report := n.runAudit(Options{SincePath: n.saveClosing("", height)})
				require.NoError(t, report.Err(), "closing after batch %d", height)
				require.Equal(t, expected.Ledger.Balances, report.Ledger.Balances)
				requireNoLimitation(t, report, CheckEqualHashes)
				require.Equal(t, height > converted, findStatus(report, CheckLedgerRules) == StatusPassed)
			}
			continued := n.saveClosing(n.saveClosing("", 15), converted+10)
			require.NoError(t, n.runAudit(Options{SincePath: continued}).Err())
			require.Equal(t, readFile(t, n.saveClosing("", converted+10)), readFile(t, n.saveClosing(n.saveClosing("", converted+1), converted+10)))

			n.statusHeight, n.listHeight = converted+8, converted+9
			require.NoError(t, n.runAudit(Options{StateOnly: true}).Err())
		})
	}
}

func TestConversionWithRecordsAndAPastOrWithoutAccounts(t *testing.T) {
	accounts := listAccounts(20)
	for index := range accounts {
		accounts[index].RecordBytes = uint64(index % 2 * 3000)
		accounts[index].Past = genesis.Traffic{SentCount: 500, Start: protocoltest.GenesisTime.Add(-time.Hour), End: protocoltest.GenesisTime}
	}
	n := newConvertedNetwork(t, 4, accounts)
	requireChecksPassed(t, n.runAudit(Options{}))
	n.accounts = nil
	report := n.runAudit(Options{})
	require.NoError(t, report.Err())
	require.Equal(t, StatusPartial, findStatus(report, CheckLedgerRules))
	require.Equal(t, StatusPartial, findStatus(report, CheckEqualHashes))
}

func TestAuditThatResumesBeforeTheConversionKeepsItsAccounts(t *testing.T) {
	n := newConvertedNetwork(t, 1, listAccounts(20))
	path, last := filepath.Join(t.TempDir(), "day.closing"), n.firstConvertedHeight+10
	options := Options{SavePath: path, At: n.getTimeAfter(last), saveInterval: time.Nanosecond}
	n.lastStreamedHeight = 20
	_, err := n.tryAudit(options)
	require.Error(t, err)
	n.lastStreamedHeight = 0
	report := n.runAudit(options)
	requireChecksPassed(t, report)
	require.False(t, report.Since.IsZero())
	require.Equal(t, readFile(t, n.saveClosing("", last)), readFile(t, path))
}

func TestOnlyTheConversionChangesTheStateHashOfABlock(t *testing.T) {
	n := newConvertedNetwork(t, 0, listAccounts(20))
	converted := n.firstConvertedHeight
	readIdleChain := func(height int) loadhistory.Record { return n.recordRead(idleChain, height, height) }
	runWithReads := func(options Options, reads ...loadhistory.Record) *Report {
		options.HistoryFiles = []string{writeFile(t, encodeLines(t, reads))}
		return n.runAudit(options)
	}
	laterClosing := n.saveClosing("", converted+5)
	for _, options := range []Options{{}, {SincePath: laterClosing}} {
		require.NoError(t, runWithReads(options, readIdleChain(converted), readIdleChain(converted+1)).Err())
		stale := n.recordRead(idleChain, converted, converted+7)
		requireViolation(t, runWithReads(options, readIdleChain(converted+6), stale), CheckEqualHashes, "has state hash")
		stale = n.recordRead(idleChain, converted, converted+1)
		requireViolation(t, runWithReads(options, stale, readIdleChain(converted+2)), CheckEqualHashes, "state hash")
	}

	n.prunedHeight = protocol.BatchHeight(converted + 1)
	report := runWithReads(Options{SincePath: laterClosing}, readIdleChain(converted), readIdleChain(converted+1))
	require.NoError(t, report.Err())
	require.Equal(t, StatusPartial, findStatus(report, CheckEqualHashes))
	stale := n.recordRead(idleChain, converted, converted+2)
	requireViolation(t, runWithReads(Options{SincePath: laterClosing}, stale, readIdleChain(converted+3)), CheckEqualHashes, "state hash")
}

func TestDetectsAWrongConversion(t *testing.T) {
	n := newConvertedNetwork(t, 0, listAccounts(20))
	n.accounts[len(n.accounts)-1].Owner = protocoltest.DeriveKey(2)
	requireViolation(t, n.runAudit(Options{}), CheckEqualHashes, "manifest root")

	n = newConvertedNetwork(t, 0, listAccounts(20))
	n.getHeader(n.firstConvertedHeight + 1).StateHash[0]++
	requireViolation(t, n.runAudit(Options{}), CheckEqualHashes, "inbox, refunds and outcomes")
}

func TestAuditFromStateRefusesToCrossTheConversion(t *testing.T) {
	n := newConvertedNetwork(t, 0, listAccounts(20))
	n.statusHeight, n.listHeight, n.positionVersion = n.firstConvertedHeight-1, n.firstConvertedHeight+1, protocol.Version3
	_, err := n.tryAudit(Options{StateOnly: true})
	require.ErrorIs(t, err, errUpgradeInProgress)
}

// recordRead returns a client's read of the state that a chain has at stateHeight, as an answer at answerHeight.
func (n *convertedNetwork) recordRead(id protocol.ChainID, stateHeight, answerHeight int) loadhistory.Record {
	chains := n.partitions[n.genesis.PartitionOf(id)].listings[stateHeight-1].chains
	state := chains[slices.IndexFunc(chains, func(listed *cairnv1.Chain) bool { return listed.Id == uint64(id) })]
	return loadhistory.Record{Read: &loadhistory.ChainRead{
		Chain: id, BatchHeight: protocol.BatchHeight(answerHeight), BlockHeight: protocol.BlockHeight(state.Height),
		Balance: protocol.Amount(state.Balance), StateHash: state.StateHash,
	}}
}
