package partition

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Input is what a leader offers for the next batch. It must not change until the execution is committed or reused.
type Input struct {
	// Epoch is the record of the epoch that certifies the batch.
	Epoch *protocol.EpochRecord
	// Acks must be valid, and in partition order.
	Acks []v4.Ack
	// Arrivals is nil, or holds for each source partition the messages that follow its consumed prefix.
	// The batch takes a prefix of each, which Body.Incoming states.
	Arrivals [][]v4.Message
	// Operations is in the order of priority. Key is the one that the signature was verified against.
	Operations []Request
	// Checkpoints lists chains to checkpoint beside those that are due.
	Checkpoints []protocol.ChainID
	// Plan, if set, replaces Checkpoints and those that are due.
	Plan *CheckpointPlan
	// Skip, if set, reports the chains that cannot get a quorum. They get no block, so their arrivals are parked.
	Skip func(protocol.ChainID) bool
	// StreamRoom is nil, or holds for each destination how many messages the inputs with several may still add. Such an input
	// starts only while each of its streams has room, so that other payers wait behind at most that backlog and one input.
	StreamRoom []int
	// ServesOldest lets each recipient take its oldest parked message, and the next of its rotation, whatever the StreamRoom.
	ServesOldest bool
	EpochChange  *protocol.EpochChange
	Limits       Limits
}

// Limits bounds a built batch. A field that is 0 has its default.
type Limits struct {
	// Bytes bounds the encoded arrivals, and likewise the messages from the inbox, the operations and their payouts. The first of each always fits.
	Bytes int
	// InboxMessages bounds the messages that are taken from the inbox. If it is negative, none are.
	InboxMessages int
	// Checkpoints bounds the checkpoints that are due or requested.
	Checkpoints int
}

const (
	// maxInputBytes is the largest Limits.Bytes. Three times that, the lists of subscribers
	// that v4.MaxBatchMessages permits, maxPayoutBytes and maxCheckpoints fit protocol.MaxBodyBytes.
	maxInputBytes = 3 << 20
	// maxPayoutBytes bounds the legs that the captures and closures of a batch pay, which the sizes of those operations do not include.
	maxPayoutBytes = 2 << 20
	// maxCheckpoints is the largest Limits.Checkpoints.
	maxCheckpoints = 8192
	// blockOverheadBytes bounds the encoded size of a block without its inputs.
	blockOverheadBytes = 160
)

func (l Limits) fillDefaults() Limits {
	return Limits{
		Bytes:         min(cmp.Or(l.Bytes, maxInputBytes), maxInputBytes),
		InboxMessages: cmp.Or(l.InboxMessages, inbox.BatchMessages),
		Checkpoints:   min(cmp.Or(l.Checkpoints, maxCheckpoints), maxCheckpoints),
	}
}

// Build executes into e the next batch, with as much of input as can apply and fits, and with the checkpoints that are
// due. header needs its network, epoch, partition, height, timestamp, nonce and generation. Build sets the fields that execution determines.
func (p *Partition) Build(e *Execution, header *protocol.Header, input *Input) error {
	e.Batch, e.isBuilding = &e.builder.batch, true
	err := e.startBatch(p, header, input.Epoch, input.Acks)
	if err == nil {
		err = e.builder.selectBody(e, input)
	}
	if err == nil {
		err = e.executeBody()
	}
	if err != nil {
		return fmt.Errorf("build batch %d of partition %d: %w", header.Height, p.config.Partition, err)
	}
	e.computePaymentsRoot()
	*header = e.header
	return nil
}

// candidateKind orders the candidates of one chain as a block needs them. The builder adds them in this order.
type candidateKind uint8

const (
	candidateParked candidateKind = iota
	candidateArrival
	candidateOperation
	candidateCheckpoint
)

// candidate is something that can become part of a chain's block. index is in builder.messages or Input.Operations.
type candidate struct {
	chain protocol.ChainID
	index uint32
	kind  candidateKind
}

// sortCandidates sorts b.candidates by chain, and otherwise keeps their order, which is by kind and index.
// It is a radix sort, because comparisons of random IDs are mispredicted branches.
func (b *builder) sortCandidates() {
	var differingBits protocol.ChainID
	for _, each := range b.candidates {
		differingBits |= each.chain ^ b.candidates[0].chain
	}
	b.spareCandidates = resizeSlice(b.spareCandidates, len(b.candidates))
	for shift := 0; differingBits>>shift != 0; shift += 8 {
		var starts [256 + 1]int32
		for _, each := range b.candidates {
			starts[int(byte(each.chain>>shift))+1]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, each := range b.candidates {
			start := &starts[byte(each.chain>>shift)]
			b.spareCandidates[*start] = each
			*start++
		}
		b.candidates, b.spareCandidates = b.spareCandidates, b.candidates
	}
}

// builder chooses the inputs of a batch and what each does. The execution then derives all other fields, as a voter would.
type builder struct {
	execution *Execution
	input     *Input
	limits    Limits
	plan      *CheckpointPlan
	batch     v4.Batch

	candidates, spareCandidates []candidate
	// messages holds the candidates from the inbox, which parked owns, and then the arrivals in order.
	messages []*v4.Message
	parked   []v4.Message
	// priorityCount is the number of the first messages that need no StreamRoom.
	priorityCount int
	// isConsumed has an element for each of messages.
	isConsumed []bool
	// groupEnds holds the end in candidates of each chain.
	groupEnds []int
	blocks    blockBuilder
}

// byteBudget admits items while they fit, and the first one in any case.
type byteBudget struct{ used, limit int }

func (b *byteBudget) admitItem(encodedBytes int) bool {
	if b.used > 0 && b.used+encodedBytes+blockOverheadBytes > b.limit {
		return false
	}
	b.used += encodedBytes + blockOverheadBytes
	return true
}

// selectBody sets b.batch.Body, without its derived fields.
func (b *builder) selectBody(e *Execution, input *Input) error {
	b.execution, b.input = e, input
	b.limits = input.Limits.fillDefaults()
	if b.plan = input.Plan; b.plan == nil {
		b.plan = e.partition.PlanCheckpoints(input, e.header.Timestamp)
	}
	b.blocks.streamRoom = append(b.blocks.streamRoom[:0], input.StreamRoom...)
	body := &b.batch.Body
	*body = v4.Body{Acks: input.Acks, Incoming: body.Incoming[:0], Blocks: body.Blocks[:0], Parked: body.Parked[:0], EpochChange: input.EpochChange}
	b.candidates, b.messages = b.candidates[:0], b.messages[:0]
	if err := b.addParked(); err != nil {
		return err
	}
	b.addArrivals()
	b.addOperations()
	b.addCheckpoints()
	b.sortCandidates()
	b.isConsumed = resizeSlice(b.isConsumed, len(b.messages))
	clear(b.isConsumed)
	if err := b.selectBlocks(); err != nil {
		return err
	}
	for index := len(b.parked); index < len(b.messages); index++ {
		if !b.isConsumed[index] {
			body.Parked = append(body.Parked, *b.messages[index])
		}
	}
	return nil
}

// isSkipped reports whether chain gets no block.
func (b *builder) isSkipped(chain protocol.ChainID) bool {
	return b.execution.partition.isSkipped(b.input, chain)
}

func (b *builder) addMessage(kind candidateKind, message *v4.Message) {
	b.candidates = append(b.candidates, candidate{message.Recipient, uint32(len(b.messages)), kind})
	b.messages = append(b.messages, message)
}

// addArrivals takes one message from each source in turn, so that no backlog displaces another stream.
func (b *builder) addArrivals() {
	var counts [protocol.MaxPartitions]int
	budget := byteBudget{limit: b.limits.Bytes}
	for round, hasAdded := 0, true; hasAdded; round++ {
		hasAdded = false
		for source, messages := range b.input.Arrivals {
			if counts[source] == round && round < len(messages) && budget.admitItem(messages[round].EncodedSize()) {
				counts[source]++
				hasAdded = true
			}
		}
	}
	for source, messages := range b.input.Arrivals {
		if counts[source] == 0 {
			continue
		}
		b.batch.Incoming = append(b.batch.Incoming, v4.Range{
			Partition: protocol.PartitionID(source), Start: uint64(messages[0].Sequence) - 1, Count: uint64(counts[source]),
		})
		for index := range counts[source] {
			b.addMessage(candidateArrival, &messages[index])
		}
	}
}

func (b *builder) isOwnChain(chain protocol.ChainID) bool {
	config := &b.execution.partition.config
	return config.Network.PartitionOf(chain) == config.Partition
}

// addOperations stops at the first operation that does not fit, so that a large one is not passed forever.
func (b *builder) addOperations() {
	budget := byteBudget{limit: b.limits.Bytes}
	for index := range b.input.Operations {
		operation := b.input.Operations[index].Operation
		if !b.isOwnChain(operation.Chain) || b.isSkipped(operation.Chain) || b.blocks.isRefused(b.execution, operation) {
			continue
		}
		if !budget.admitItem(operation.EncodedSize()) {
			return
		}
		b.candidates = append(b.candidates, candidate{operation.Chain, uint32(index), candidateOperation})
	}
}

func (b *builder) addCheckpoints() {
	if !b.execution.partition.canConfirmRecords() {
		return
	}
	for _, chain := range b.plan.Chains {
		if b.isOwnChain(chain) {
			b.candidates = append(b.candidates, candidate{chain: chain, kind: candidateCheckpoint})
		}
	}
}

// selectBlocks starts at a chain that varies with the height, so that a lasting shortage of room starves no range of IDs.
func (b *builder) selectBlocks() error {
	const rotationMultiplier, prefetchDistance = 0x9e3779b1, 4
	e, scratch := b.execution, &b.execution.scratch
	b.groupEnds, scratch.chains = b.groupEnds[:0], scratch.chains[:0]
	for index, current := range b.candidates {
		if index+1 == len(b.candidates) || b.candidates[index+1].chain != current.chain {
			b.groupEnds, scratch.chains = append(b.groupEnds, index+1), append(scratch.chains, current.chain)
		}
	}
	e.partition.schedule.prefetchChains(scratch.chains)
	scratch.slots = e.partition.chains.table.FindSlots(scratch.slots[:0], scratch.chains)
	e.partition.schedule.prefetchPositions(scratch.chains)
	b.prefetchOutcomes()
	blocks := resizeSlice(b.batch.Blocks, len(b.groupEnds))
	b.blocks.reset(b)
	for step := range blocks {
		group := (int(uint32(e.header.Height)*rotationMultiplier>>1) + step) % len(blocks)
		if group+prefetchDistance < len(blocks) {
			e.partition.chains.prefetchRow(scratch.slots[group+prefetchDistance])
		}
		start := 0
		if group > 0 {
			start = b.groupEnds[group-1]
		}
		blocks[group] = v4.Block{Chain: scratch.chains[group]}
		if b.isSkipped(scratch.chains[group]) {
			continue
		}
		if err := b.blocks.buildBlock(&blocks[group], scratch.slots[group], b.candidates[start:b.groupEnds[group]]); err != nil {
			return err
		}
	}
	b.batch.Blocks = slices.DeleteFunc(blocks, func(block v4.Block) bool {
		return len(block.Consumed)+len(block.Operations) == 0 && !block.IsCheckpoint()
	})
	return nil
}

func (b *builder) prefetchOutcomes() {
	e, group := b.execution, 0
	for index, current := range b.candidates {
		if index == b.groupEnds[group] {
			group++
		}
		if current.kind == candidateOperation {
			e.partition.prefetchOutcome(e.scratch.slots[group], b.input.Operations[current.index].Operation)
		}
	}
}

// estimateEncodedBytes returns a capacity that usually holds the encoded body.
func (b *builder) estimateEncodedBytes() int {
	const fixedBytes, blockBytes, messageBytes, operationBytes = 2048, 88, 48, 112
	return fixedBytes + len(b.batch.Blocks)*blockBytes + len(b.messages)*messageBytes + len(b.blocks.executed)*operationBytes
}
