package sim

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
)

// shadowPartition follows the certified batches of protocol version 4 for the Byzantine members. With it, a leader
// can give any content the right roots, so that only a rule or the evidence can reject it.
type shadowPartition struct {
	*partition.Partition
	simulation *simulation
	snapshots  []v4.Snapshot
	pages      map[merkle.Hash][]byte
}

// The methods of genesis.RowWriter, partition.Pages and partition.Saver. No page leaves the memory.

func (p *shadowPartition) WriteRecordPage(_ protocol.ChainID, page merkle.Page) error {
	p.pages[page.Ref.Hash] = page.Data
	return nil
}

func (p *shadowPartition) WriteSnapshot(snapshot *v4.Snapshot, _ v4.Hash) error {
	p.snapshots = append(p.snapshots, *snapshot)
	return nil
}

func (p *shadowPartition) WriteSegment(uint64, []byte) error                  { return nil }
func (p *shadowPartition) ReadPage(ref merkle.Ref) ([]byte, error)            { return p.pages[ref.Hash], nil }
func (p *shadowPartition) OpenRecordPages(protocol.ChainID) merkle.PageSource { return p }
func (p *shadowPartition) OpenInboxPages() merkle.PageSource                  { return p }
func (p *shadowPartition) OpenRefundPages() merkle.PageSource                 { return p }
func (p *shadowPartition) OpenKeyPages() merkle.PageSource                    { return p }
func (p *shadowPartition) SaveChain(*v4.Snapshot, v4.Hash, merkle.Map)        {}
func (p *shadowPartition) OmitChain(manifest.Leaf, protocol.BatchHeight)      {}
func (p *shadowPartition) SaveSegment(uint64, []byte)                         {}

func (s *simulation) openShadow(id protocol.PartitionID) (*shadowPartition, error) {
	p := &shadowPartition{simulation: s, pages: map[merkle.Hash][]byte{}}
	built, err := genesis.WriteRows(s.genesis, id, genesis.IterateSlice(s.accounts), p)
	if err != nil {
		return nil, err
	}
	config := partition.Config{Network: s.network, Partition: id, Pages: p}
	restorer, err := partition.NewRestorer(config, &s.genesis.Certificate(id).Header, built.Record)
	if err != nil {
		return nil, err
	}
	for index := range p.snapshots {
		restorer.AddSnapshot(&p.snapshots[index])
	}
	tree, table, err := partition.IndexSnapshots(p.snapshots)
	if err != nil {
		return nil, err
	}
	if err := restorer.SetChains(tree, table, nil); err != nil {
		return nil, err
	}
	p.Partition, err = restorer.Finish()
	return p, err
}

// convertShadow opens the shadow from a copy of the first disk that has the complete savepoint at last, which converts.
func (s *simulation) convertShadow(last *protocol.Header) {
	index := slices.IndexFunc(s.nodes, func(n *node) bool {
		if !n.isRunning() || n.isCorrupt || !n.hostsPartition(last.Partition) {
			return false
		}
		savepoints := n.process.listSavepoints(last.Partition)
		return len(savepoints) > 0 && savepoints[len(savepoints)-1].Certificate.Header == *last && len(savepoints[len(savepoints)-1].Unsaved) == 0
	})
	if index < 0 {
		s.scheduler.Schedule(s.network.SavepointInterval/10, func() { s.convertShadow(last) })
		return
	}
	converted, err := s.loadPartition(s.nodes[index].disk.engine.CloneAfterCrash(1), last.Partition)
	if err != nil {
		s.checker.reportViolation("P2: conversion of partition %d: %w", last.Partition, err)
		return
	}
	s.shadows[last.Partition] = &shadowPartition{Partition: converted, simulation: s}
}

func (s *simulation) loadPartition(memory *storage.MemoryEngine, id protocol.PartitionID) (*partition.Partition, error) {
	pages, err := storage.NewStore(memory, nil).OpenPartition(id)
	if err != nil {
		return nil, err
	}
	store, err := durable.Open(pages)
	if err != nil {
		return nil, err
	}
	state, err := store.LoadLatest(partition.Config{Network: s.network, Partition: id, Pages: store}, func(count int, work func(int)) {
		for index := range count {
			work(index)
		}
	})
	if err != nil {
		return nil, err
	}
	return state.Restorer.Finish()
}

// findShadow returns the partition at the parent of header, which must be certified, or nil if it has passed that.
func (s *simulation) findShadow(header *protocol.Header) *shadowPartition {
	p, err := s.shadows[header.Partition], error(nil)
	if p == nil && !s.usesStreams() || s.findEpoch(header.Epoch).Epoch != header.Epoch { // followDrain can lag the nodes.
		return nil
	}
	if p == nil {
		p, err = s.openShadow(header.Partition)
		s.shadows[header.Partition] = p
	}
	if err == nil {
		err = p.followParents(header)
	}
	if err != nil {
		s.checker.reportViolation("P2: replay of partition %d from genesis: %w", header.Partition, err)
		return nil
	}
	if p.Header().Height+1 != header.Height {
		return nil
	}
	return p
}

func (p *shadowPartition) followParents(header *protocol.Header) error {
	if header.Height <= p.Header().Height+1 {
		return nil
	}
	s := p.simulation
	parent := s.checker.proposals[header.Parent]
	if parent == nil {
		return fmt.Errorf("batch %d was never proposed", header.Height-1)
	}
	if err := p.followParents(&parent.header); err != nil {
		return err
	}
	batch, err := parent.decodeStreamBatch(s.network)
	if err != nil {
		return err
	}
	execution := new(partition.Execution)
	if err := p.Execute(execution, partition.Proposal{Header: &parent.header, Batch: batch, Epoch: s.findEpoch(parent.header.Epoch)}); err != nil {
		return err
	}
	return p.Commit(execution, &parent.header, p)
}

// listInputs returns what a leader has offered to build body.
func (p *shadowPartition) listInputs(header *protocol.Header, body *v4.Body) *partition.Input {
	network := p.simulation.network
	input := &partition.Input{
		Epoch: p.simulation.findEpoch(header.Epoch), Acks: body.Acks, EpochChange: body.EpochChange,
		Arrivals: make([][]v4.Message, network.PartitionCount),
	}
	messages := slices.Clone(body.Parked)
	for _, block := range body.Blocks {
		for _, consumed := range block.Consumed {
			messages = append(messages, consumed.Message)
		}
		for _, executed := range block.Operations {
			input.Operations = append(input.Operations, partition.Request{Operation: &executed.Operation, Key: findSigningKey(&executed.Operation)})
		}
		if block.IsCheckpoint() {
			input.Checkpoints = append(input.Checkpoints, block.Chain)
		}
	}
	slices.SortFunc(messages, func(a, b v4.Message) int { return v4.CompareArrivals(&network.Parameters, &a, &b) })
	for _, message := range messages {
		if source := network.PartitionOf(message.Sender); uint64(message.Sequence) > p.Streams().States()[source].Consumed.Length {
			input.Arrivals[source] = append(input.Arrivals[source], message)
		}
	}
	return input
}
