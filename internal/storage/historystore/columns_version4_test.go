package historystore

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
)

// drawVersion4Body is drawBody for version 4. It returns the encoding.
func drawVersion4Body(t *rapid.T) []byte {
	numbers := rapid.OneOf(rapid.Uint64Range(0, 3), rapid.Uint64())
	drawNumber := func() uint64 { return numbers.Draw(t, "number") }
	drawChain := func() protocol.ChainID { return protocol.ChainID(drawNumber()) }
	drawHash := func() protocol.Hash { return protocol.Hash{byte(drawNumber()), 31: 1} }
	drawID := func() protocol.OperationID {
		return protocol.ComposeOperationID(protocol.Timestamp(drawNumber()), [16]byte{15: byte(drawNumber())})
	}
	drawChains := func() []protocol.ChainID { return []protocol.ChainID{1, 300}[:drawNumber()%3] }
	drawText := func() []byte { return []byte("order")[:drawNumber()%3] }
	drawLegs := func() (legs []protocol.Leg) {
		for range drawNumber() % 3 {
			legs = append(legs, protocol.Leg{Recipient: drawChain(), HasVia: drawNumber() == 1, Via: drawChain(), Reference: drawText()})
		}
		return legs
	}
	drawMessage := func() v4.Message {
		return v4.Message{BlockHeight: protocol.BlockHeight(drawNumber()), Message: protocol.Message{
			Sender: drawChain(), Recipient: drawChain(), Sequence: protocol.Sequence(drawNumber()), OperationID: drawID(), Payer: drawChain(),
			Kind: protocol.MessageKind(1 + drawNumber()%5), Amount: protocol.Amount(drawNumber()), Leg: uint16(drawNumber()),
			HasFinalRecipient: drawNumber() == 1, FinalRecipient: drawChain(), Data: drawText(),
		}}
	}
	drawRange := func() v4.Range {
		return v4.Range{Partition: protocol.PartitionID(drawNumber() % 3), Start: drawNumber(), Count: drawNumber()}
	}
	drawExecuted := func() v4.Executed {
		kinds := []protocol.OperationKind{protocol.OperationTransfer, protocol.OperationPublish, protocol.OperationCloseChain}
		operation := protocol.Operation{ID: drawID(), Kind: kinds[drawNumber()%3], Legs: drawLegs(), Value: drawText(), Signature: protocol.Signature{1}}
		if drawNumber() == 1 {
			operation.Idempotency = &protocol.Idempotency{Key: []byte("key")}
		}
		switch drawNumber() % 5 {
		case 2:
			return v4.Executed{Operation: operation, Result: protocol.ResultRepeated + protocol.Result(drawNumber()%2), FirstID: drawID()}
		case 3:
			return v4.Executed{Operation: operation, Result: protocol.ResultApplied, RecoveryTime: protocol.Timestamp(drawNumber() >> 1)}
		}
		return v4.Executed{Operation: operation, Result: protocol.Result(1 + drawNumber()%2), Subscribers: drawChains(), Payout: drawLegs()}
	}
	batch := new(v4.Batch)
	for range drawNumber() % 4 {
		batch.Acks = append(batch.Acks, v4.Ack{
			Partition: protocol.PartitionID(drawNumber() % 3), Height: protocol.BatchHeight(drawNumber()), Length: drawNumber(), Bytes: drawNumber(),
			Peaks: []v4.Hash{drawHash(), drawHash()}[:drawNumber()%3], Congestion: v4.Congestion{Recipients: drawChains(), Publishers: drawChains()},
		})
		batch.Incoming, batch.Outgoing = append(batch.Incoming, drawRange()), append(batch.Outgoing, drawRange())
		batch.Parked = append(batch.Parked, drawMessage())
	}
	for range drawNumber() % 5 {
		block := v4.Block{
			Chain: drawChain(), Height: protocol.BlockHeight(drawNumber()), PreviousBatch: protocol.BatchHeight(drawNumber()),
			Previous: drawHash(), StateHash: drawHash(), HasCongestedSubscriber: drawNumber() == 1, CongestedSubscriber: drawChain(),
			Checkpoint: v4.CheckpointForm(drawNumber() % 3), Unfinished: v4.UnfinishedRef{Count: drawNumber(), Root: drawHash()},
		}
		for range drawNumber() % 3 {
			block.Consumed = append(block.Consumed, v4.Consumed{Message: drawMessage(), Action: v4.Action(1 + drawNumber()%4), Subscribers: drawChains()})
		}
		for range drawNumber() % 3 {
			block.Operations = append(block.Operations, drawExecuted())
		}
		batch.Blocks = append(batch.Blocks, block)
	}
	batch.Encode(nil)
	return batch.Encoded
}

// coldHistory generates the batches of one partition of an old network with 40 validators, in which each payment
// is between two accounts that have random 64-bit IDs, and whose previous blocks are up to two months old.
type coldHistory struct {
	*rand.Rand
	partitionCount, paymentsPerBatch int
	chainCount                       uint64
	header                           protocol.Header
	streams                          []coldStream
}

// coldStream describes the streams to and from one partition.
type coldStream struct {
	consumedLength, sentBytes uint64
	sent                      accumulator.Frontier
	// pendingAcks holds the ack of each of the latest batches.
	pendingAcks []v4.Ack
}

func newColdHistory(partitionCount, paymentsPerBatch int) *coldHistory {
	const threeYearsOfBatches = 3 * 365 * 86_400 * 20
	h := &coldHistory{Rand: rand.New(rand.NewPCG(1, 2)), partitionCount: partitionCount, paymentsPerBatch: paymentsPerBatch}
	h.chainCount = 4_000_000
	h.header = protocol.Header{Height: threeYearsOfBatches, Timestamp: protocoltest.GenesisTime, ProtocolVersion: protocol.Version4}
	for range partitionCount {
		stream := coldStream{consumedLength: 1<<33 + h.Uint64N(1<<33), sentBytes: 42 << 33}
		length := 1<<33 + h.Uint64N(1<<33)
		peaks := make([]v4.Hash, bits.OnesCount64(length))
		for index := range peaks {
			peaks[index] = h.drawHash()
		}
		if err := stream.sent.Advance(length, peaks); err != nil {
			panic(err)
		}
		h.streams = append(h.streams, stream)
	}
	return h
}

func (h *coldHistory) drawHash() (hash protocol.Hash) {
	for offset := 0; offset < len(hash); offset += 8 {
		binary.LittleEndian.PutUint64(hash[offset:], h.Uint64())
	}
	return hash
}

func (h *coldHistory) drawSignature() protocol.Signature {
	first, second := h.drawHash(), h.drawHash()
	return protocol.Signature(append(first[:], second[:]...))
}

func (h *coldHistory) drawID() protocol.OperationID {
	entropy := h.drawHash()
	return protocol.ComposeOperationID(h.header.Timestamp-protocol.Timestamp(h.IntN(300)), [16]byte(entropy[:]))
}

func (h *coldHistory) getParameters() *protocol.Parameters {
	return &protocol.Parameters{PartitionCount: h.partitionCount}
}

// drawOwnChain returns one of the chains of partition 0, whose IDs are pseudorandom.
func (h *coldHistory) drawOwnChain() protocol.ChainID {
	for source := rand.NewPCG(h.Uint64N(h.chainCount), 1); ; {
		if chain := protocol.ChainID(source.Uint64()); h.getParameters().PartitionOf(chain) == 0 {
			return chain
		}
	}
}

func (h *coldHistory) drawBlock() v4.Block {
	return v4.Block{
		Chain: h.drawOwnChain(), Height: protocol.BlockHeight(1 + h.IntN(1000)), Checkpoint: v4.CheckpointFlag,
		PreviousBatch: h.header.Height - protocol.BatchHeight(h.IntN(100_000_000)), Previous: h.drawHash(), StateHash: h.drawHash(),
	}
}

// drawPayments sets the blocks and the incoming ranges of body.
func (h *coldHistory) drawPayments(body *v4.Body) {
	counts, isUsed := make([]uint64, h.partitionCount), map[protocol.ChainID]bool{}
	for len(body.Blocks) < 2*h.paymentsPerBatch {
		payer, recipient := h.drawBlock(), h.drawBlock()
		if payer.Chain == recipient.Chain || isUsed[payer.Chain] || isUsed[recipient.Chain] {
			continue
		}
		isUsed[payer.Chain], isUsed[recipient.Chain] = true, true
		leg := protocol.Leg{Recipient: protocol.ChainID(h.Uint64()), Amount: protocol.Amount(1 + h.IntN(10_000))}
		payer.Operations = []v4.Executed{{Result: protocol.ResultApplied, Operation: protocol.Operation{
			Chain: payer.Chain, ID: h.drawID(), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg}, Signature: h.drawSignature(),
		}}}
		sender := protocol.ChainID(h.Uint64())
		source := h.getParameters().PartitionOf(sender)
		counts[source]++
		recipient.Consumed = []v4.Consumed{{Action: v4.ActionAccept, Message: v4.Message{
			BlockHeight: protocol.BlockHeight(1 + h.IntN(1000)),
			Message: protocol.Message{
				Sender: sender, Payer: sender, Sequence: protocol.Sequence(h.streams[source].consumedLength + counts[source]),
				Kind: protocol.MessageCredit, OperationID: h.drawID(), Amount: protocol.Amount(1 + h.IntN(10_000)),
			},
		}}}
		body.Blocks = append(body.Blocks, payer, recipient)
	}
	slices.SortFunc(body.Blocks, func(a, b v4.Block) int { return cmp.Compare(a.Chain, b.Chain) })
	for source, count := range counts {
		if stream := &h.streams[source]; count > 0 {
			body.Incoming = append(body.Incoming, v4.Range{Partition: protocol.PartitionID(source), Start: stream.consumedLength, Count: count})
			stream.consumedLength += count
		}
	}
}

// sendMessages sets the outgoing ranges of body, and acknowledges those of the batch that is ackDelay earlier.
func (h *coldHistory) sendMessages(body *v4.Body) {
	const ackDelay = 3
	startLengths := make([]uint64, h.partitionCount)
	for index := range h.streams {
		startLengths[index] = h.streams[index].sent.Length()
	}
	for _, message := range body.AppendOutgoing(nil, h.getParameters()) {
		stream := &h.streams[h.getParameters().PartitionOf(message.Recipient)]
		stream.sent.AppendLeaf(merkle.ComputeHash(message.AppendLeafPreimage(nil)))
		stream.sentBytes += uint64(len(message.AppendContent(nil)))
	}
	for index, start := range startLengths {
		peer, stream := protocol.PartitionID(index), &h.streams[index]
		if count := stream.sent.Length() - start; count > 0 {
			body.Outgoing = append(body.Outgoing, v4.Range{Partition: peer, Start: start, Count: count})
		}
		stream.pendingAcks = append(stream.pendingAcks, v4.Ack{
			Partition: peer, Height: 2*h.header.Height + protocol.BatchHeight(h.IntN(2)),
			Length: stream.sent.Length(), Bytes: stream.sentBytes, Peaks: stream.sent.AppendNewPeaks(nil, start),
		})
		if len(stream.pendingAcks) > ackDelay {
			body.Acks, stream.pendingAcks = append(body.Acks, stream.pendingAcks[0]), stream.pendingAcks[1:]
		}
	}
}

func (h *coldHistory) generateBatch() storage.LoggedBatch {
	certificate, batch := h.generateCertifiedBatch()
	return storage.LoggedBatch{Certificate: codec.Encode(certificate), Body: batch.Encoded}
}

func (h *coldHistory) generateCertifiedBatch() (*protocol.Certificate, *v4.Batch) {
	const quorum = 27
	header, batch := &h.header, new(v4.Batch)
	header.Parent = header.ComputeHash()
	header.Height++
	header.Timestamp += 50
	h.drawPayments(&batch.Body)
	h.sendMessages(&batch.Body)
	batch.Encode(nil)
	header.BodyHash, header.BlocksRoot, header.Nonce = batch.BodyHash, batch.BlocksRoot, protocol.DrawNonce(h.Rand)
	for _, hash := range []*protocol.Hash{&header.MessagesRoot, &header.PaymentsRoot, &header.StateHash, &header.ManifestRoot.Hash} {
		*hash = h.drawHash()
	}
	certificate := &protocol.Certificate{Header: *header, Phase: protocol.PhaseCommit}
	for member := range protocol.MemberIndex(quorum) {
		certificate.Votes = append(certificate.Votes, protocol.Vote{Member: member, Signature: h.drawSignature()})
	}
	return certificate, batch
}

// measureSegment returns the bytes per payment of batchCount batches, as they are certified and in a segment.
func (h *coldHistory) measureSegment(t testing.TB, batchCount int) (certifiedBytes, storedBytes float64) {
	heights := protocol.BatchRange{First: h.header.Height + 1, Last: h.header.Height + protocol.BatchHeight(batchCount)}
	var batches []storage.LoggedBatch
	for index := range batchCount {
		batches = append(batches, h.generateBatch())
		certifiedBytes += float64(len(batches[index].Certificate) + len(batches[index].Body))
	}
	object, err := encodeSegment(h.partitionCount, heights.First, batches)
	require.NoError(t, err)
	segment, err := decodeSegment(object, 0, heights)
	require.NoError(t, err)
	require.Equal(t, batches, segment.Batches)
	paymentCount := float64(batchCount * h.paymentsPerBatch)
	return certifiedBytes / paymentCount, float64(len(object)) / paymentCount
}

// The batches are those of 30,000 payments/s.
func TestPaymentBetweenColdAccountsTakesAtMost300Bytes(t *testing.T) {
	for _, partitionCount := range []int{6, 24} {
		h := newColdHistory(partitionCount, 1500/partitionCount)
		_, segmentBytes := h.measureSegment(t, 25_000/h.paymentsPerBatch)
		const scale = 256 // The chains and the parts both shrink by this factor.
		options := history.DefaultOptions()
		options.WindowBytes, options.WindowBatches = options.WindowBytes*options.PartWindows/2/scale, options.WindowBatches*options.PartWindows/2/scale
		options.PartWindows, h.chainCount = 2, h.chainCount/scale
		indexBytes := h.measureIndex(t, options)
		require.LessOrEqual(t, segmentBytes+indexBytes, 300.0, "%d partitions: segments take %.1f bytes, and the index %.1f", partitionCount, segmentBytes, indexBytes)
	}
}

// BenchmarkColdHistory measures a full segment and a full index part of a network with 30,000 payments/s.
func BenchmarkColdHistory(b *testing.B) {
	for name, partitionCount := range map[string]int{"6-partitions": 6, "24-partitions": 24} {
		b.Run(name, func(b *testing.B) {
			paymentsPerBatch := 1500 / partitionCount
			for b.Loop() {
				h := newColdHistory(partitionCount, paymentsPerBatch)
				certifiedBytes, storedBytes := h.measureSegment(b, 25_000/paymentsPerBatch)
				b.ReportMetric(certifiedBytes, "certified-bytes/payment")
				b.ReportMetric(storedBytes, "segment-bytes/payment")
				b.ReportMetric(h.measureIndex(b, history.DefaultOptions()), "index-bytes/payment")
			}
		})
	}
}

// The peaks of an ack and the operations of a block add nothing to the body once their columns have ended.
func TestHugeCountInAVersion4SegmentIsRefused(t *testing.T) {
	h := newColdHistory(2, 2)
	heights := protocol.BatchRange{First: h.header.Height + 1, Last: h.header.Height + 4}
	var batches []storage.LoggedBatch
	for range 4 {
		batches = append(batches, h.generateBatch())
	}
	object, err := encodeSegment(h.partitionCount, heights.First, batches)
	require.NoError(t, err)
	valid, err := decompressColumns(object)
	require.NoError(t, err)
	counts := valid[columnCounts]
	for offset := range counts {
		for _, randomBytes := range []int{0, 100, len(valid[columnRandom])} {
			columns := valid
			columns[columnCounts] = slices.Concat(counts[:offset], binary.AppendUvarint(nil, 1<<62), counts[offset+1:])
			columns[columnRandom] = valid[columnRandom][:randomBytes]
			_, err := decodeSegment(compressColumns(&columns, true), 0, heights)
			require.Error(t, err, "count at offset %d, %d random bytes", offset, randomBytes)
		}
	}
}
