package history

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage/columnzip"
)

// A page is one length-prefixed result of columnzip for each of these columns.
const (
	columnRuns = iota
	columnFlags
	columnBatches
	// columnTimes is empty from format 4 on, whose footer has the timestamp of each batch.
	columnTimes
	columnBlocks
	columnPeers
	columnSequences
	columnIDTimes
	columnIDs
	columnAmounts
	columnOther
	// Format 3 has the fields of these two in columnRuns.
	columnChains
	columnTotals
	columnCount
)

// The flags of a row hold its Direction in the lowest two bits. The highest is flagEvent.
const (
	directionMask = 3
	flagRefund    = 1 << (iota + 1)
	flagOtherPayer
	flagLeg
	flagFinalRecipient
	flagData
)

const (
	idTimeBytes = 6
	// maxColumnBytes exceeds pageRowCount rows with the longest reference.
	maxColumnBytes = 16 << 20
)

// The options are constant and valid, so the constructors cannot fail.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(2), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxColumnBytes))
		return decoder
	})
)

// chainTotals sums the balance changes of one chain, modulo 2^64.
type chainTotals struct {
	// change covers one file, and cumulative all batches from the file's origin to its end.
	change, cumulative protocol.Amount
}

// run is the consecutive rows of one chain in one page. Only the chain's last run in a file has its totals.
type run struct {
	chain    protocol.ChainID
	rowCount int
	chainTotals
}

// pageEncoder stores each row as its difference from the previous row of its run.
type pageEncoder struct {
	columns       [columnCount][]byte
	previous      Entry
	previousChain protocol.ChainID
	// runRowCount and runChange sum the rows since the previous run.
	runRowCount int
	runChange   protocol.Amount
}

func (e *pageEncoder) appendNumber(column int, value uint64) {
	e.columns[column] = binary.AppendUvarint(e.columns[column], value)
}

// addRow takes an entry of a certified block, so the chain itself is one end of its message.
func (e *pageEncoder) addRow(entry *Entry) {
	message, flags := &entry.Message, byte(entry.Direction)
	e.appendNumber(columnBatches, uint64(entry.BatchHeight-e.previous.BatchHeight))
	if entry.BatchHeight != e.previous.BatchHeight {
		e.appendNumber(columnBlocks, uint64(entry.BlockHeight-e.previous.BlockHeight))
	}
	idNumber, idRandom := columnzip.SplitID(message.OperationID, int64(entry.Timestamp))
	e.appendNumber(columnIDTimes, idNumber)
	e.columns[columnIDs] = append(e.columns[columnIDs], idRandom[:]...)
	if entry.Event.Kind != 0 {
		flags |= flagEvent
		e.columns[columnOther] = appendEvent(e.columns[columnOther], entry.Event)
	}
	if entry.HasPaymentFields() {
		peer := message.Recipient
		if entry.Direction == Incoming {
			peer = message.Sender
			e.appendNumber(columnSequences, uint64(message.Sequence))
		}
		e.appendNumber(columnPeers, uint64(peer))
		e.appendNumber(columnAmounts, uint64(message.Amount))
		flags |= e.appendOptionalFields(message)
	}
	e.columns[columnFlags] = append(e.columns[columnFlags], flags)
	e.previous = Entry{BatchHeight: entry.BatchHeight, BlockHeight: entry.BlockHeight}
	e.runRowCount++
	e.runChange += entry.ComputeBalanceChange()
}

func (e *pageEncoder) appendOptionalFields(message *protocol.Message) (flags byte) {
	appendIf := func(isPresent bool, flag byte, value uint64) {
		if isPresent {
			flags |= flag
			e.appendNumber(columnOther, value)
		}
	}
	appendIf(message.Payer != message.Sender, flagOtherPayer, uint64(message.Payer))
	appendIf(message.Leg != 0, flagLeg, uint64(message.Leg))
	appendIf(message.HasFinalRecipient, flagFinalRecipient, uint64(message.FinalRecipient))
	appendIf(len(message.Data) > 0, flagData, uint64(len(message.Data)))
	e.columns[columnOther] = append(e.columns[columnOther], message.Data...)
	if message.Kind == protocol.MessageRefund {
		flags |= flagRefund
	}
	return flags
}

// finishRun assigns the rows since the previous run to chain. The first row of the next run is relative to base.
// Both totals are stored without the change of the run's own rows.
func (e *pageEncoder) finishRun(chain protocol.ChainID, totals chainTotals, base Entry) {
	e.appendNumber(columnChains, uint64(chain-e.previousChain))
	e.appendNumber(columnRuns, uint64(e.runRowCount))
	e.columns[columnRuns] = binary.AppendVarint(e.columns[columnRuns], int64(totals.change-e.runChange))
	e.columns[columnTotals] = binary.AppendVarint(e.columns[columnTotals], int64(totals.cumulative-e.runChange))
	e.previous, e.previousChain = base, chain
	e.runRowCount, e.runChange = 0, 0
}

// finishPage appends the page to buffer, and empties e.
func (e *pageEncoder) finishPage(buffer []byte) []byte {
	var frame []byte
	for index, content := range e.columns {
		frame = columnzip.AppendCompressed(frame[:0], getEncoder(), content)
		buffer, e.columns[index] = codec.AppendBytes(buffer, frame), content[:0]
	}
	e.previousChain = 0
	return buffer
}

// pageDecoder reads the runs of a page whose hash has been verified.
type pageDecoder struct {
	columns [columnCount]*codec.Reader
	base    Entry
	// timestamps has an element for each batch of the file, unless isFormat3.
	timestamps []protocol.Timestamp
	isFormat3  bool
	// run.rowCount is the number of unread rows of the current run. Its totals are valid once that is 0.
	run   run
	entry Entry
}

func newPageDecoder(page []byte, base Entry, timestamps []protocol.Timestamp) (*pageDecoder, error) {
	d, frames := &pageDecoder{base: base, timestamps: timestamps, isFormat3: timestamps == nil}, codec.NewReader(page)
	for index := range d.columns {
		if d.isFormat3 && index >= columnChains {
			d.columns[index] = d.columns[columnRuns]
			continue
		}
		content, err := columnzip.Decompress(getDecoder(), frames.ReadBytes(math.MaxInt32))
		if err != nil {
			return nil, err
		}
		d.columns[index] = codec.NewReader(content)
	}
	return d, frames.Finish()
}

func readSigned(reader *codec.Reader) uint64 {
	zigzag := reader.ReadUvarint()
	return zigzag>>1 ^ -(zigzag & 1)
}

// nextRun skips the unread rows of the current run, and reports whether another follows.
func (d *pageDecoder) nextRun() bool {
	for d.nextRow() {
		continue
	}
	runs := d.columns[columnRuns]
	if runs.Remaining() == 0 {
		return false
	}
	d.run.chain += protocol.ChainID(d.columns[columnChains].ReadUvarint())
	d.run.rowCount = int(min(runs.ReadUvarint(), uint64(d.columns[columnFlags].Remaining())))
	d.run.chainTotals = chainTotals{protocol.Amount(readSigned(runs)), protocol.Amount(readSigned(d.columns[columnTotals]))}
	d.entry = d.base
	return true
}

// nextRow sets d.entry, or reports false at the end of the run.
func (d *pageDecoder) nextRow() bool {
	if d.run.rowCount == 0 {
		return false
	}
	d.run.rowCount--
	d.decodeEntry()
	if !d.isFormat3 {
		d.run.change += d.entry.ComputeBalanceChange()
		d.run.cumulative += d.entry.ComputeBalanceChange()
	}
	return true
}

// readTimestamp returns the timestamp of d.entry, whose batch has just changed.
func (d *pageDecoder) readTimestamp() protocol.Timestamp {
	if d.isFormat3 {
		return d.entry.Timestamp + protocol.Timestamp(d.columns[columnTimes].ReadUvarint())
	}
	return d.timestamps[min(uint64(d.entry.BatchHeight-d.base.BatchHeight-1), uint64(len(d.timestamps)-1))]
}

// readID returns the operation ID of d.entry, whose timestamp is set.
func (d *pageDecoder) readID() (id protocol.OperationID) {
	if d.isFormat3 {
		binary.BigEndian.PutUint64(id[:], (uint64(d.entry.Timestamp)-readSigned(d.columns[columnIDTimes]))<<16)
		d.columns[columnIDs].ReadFixed(id[idTimeBytes:])
		return id
	}
	var random [8]byte
	d.columns[columnIDs].ReadFixed(random[:])
	return columnzip.JoinID(d.columns[columnIDTimes].ReadUvarint(), random, int64(d.entry.Timestamp))
}

func (d *pageDecoder) decodeEntry() {
	entry, message, flags := &d.entry, &d.entry.Message, d.columns[columnFlags].ReadUint8()
	if distance := d.columns[columnBatches].ReadUvarint(); distance != 0 {
		entry.BatchHeight += protocol.BatchHeight(distance)
		entry.Timestamp = d.readTimestamp()
		entry.BlockHeight += protocol.BlockHeight(d.columns[columnBlocks].ReadUvarint())
	}
	entry.Direction, *message = Direction(flags&directionMask), protocol.Message{Payer: d.run.chain}
	message.OperationID = d.readID()
	entry.Event = protocol.Event{}
	if flags&flagEvent != 0 {
		entry.Event = readEvent(d.columns[columnOther])
	}
	if !entry.HasPaymentFields() {
		return
	}
	message.Sender, message.Recipient = d.run.chain, protocol.ChainID(d.columns[columnPeers].ReadUvarint())
	if entry.Direction == Incoming {
		message.Sender, message.Recipient = message.Recipient, message.Sender
	}
	if entry.Direction == Incoming || d.isFormat3 {
		message.Sequence = protocol.Sequence(d.columns[columnSequences].ReadUvarint())
		entry.truncateSequence()
	}
	message.Amount = protocol.Amount(d.columns[columnAmounts].ReadUvarint())
	message.Kind, message.Payer = protocol.MessageCredit, message.Sender
	if flags&flagRefund != 0 {
		message.Kind = protocol.MessageRefund
	}
	other := d.columns[columnOther]
	if flags&flagOtherPayer != 0 {
		message.Payer = protocol.ChainID(other.ReadUvarint())
	}
	if flags&flagLeg != 0 {
		message.Leg = uint16(other.ReadUvarint())
	}
	if message.HasFinalRecipient = flags&flagFinalRecipient != 0; message.HasFinalRecipient {
		message.FinalRecipient = protocol.ChainID(other.ReadUvarint())
	}
	if flags&flagData != 0 {
		message.Data = other.ReadBytes(protocol.MaxEventBytes)
	}
}
