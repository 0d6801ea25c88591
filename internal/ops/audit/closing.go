package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A closing file is the magic of its format, the network ID, a timestamp, the two flags of closingFile, the model of each partition
// after every batch up to that timestamp, and the SHA-256 of all that. It omits the operations that have expired.
// Equal models have equal files. Format 1 has neither the flags nor the idle channels. Format 3 adds the accounts and the
// model of protocol version 4. It is written only if a partition has that version, and for an unfinished audit, which may reach it.
var closingMagics = []string{1: "cairn closing 1\n", 2: "cairn closing 2\n", 3: "cairn closing 3\n"}

// encodeClosing returns the current model, which must be that after every batch up to timestamp.
func (a *auditor) encodeClosing(timestamp protocol.Timestamp, isPartial bool) []byte {
	format := 2
	if isPartial || slices.ContainsFunc(a.partitions, func(p *partition) bool { return p.version4 != nil }) {
		format = 3
	}
	parts := make([][]byte, len(a.partitions))
	_ = a.forEachPartition(func(p *partition) error {
		parts[p.id] = p.appendModel(nil, timestamp)
		if format == 3 {
			parts[p.id] = codec.AppendOptional(p.appendRows(parts[p.id]), p.version4)
		}
		return nil
	})
	networkID := a.genesis.Network().ID
	hasIdleChannels, hasPastChannels := true, !a.pastChannels.IsEmpty()
	if a.closing != nil {
		hasIdleChannels, hasPastChannels = a.closing.hasIdleChannels, a.closing.hasPastChannels
	}
	header := codec.AppendInt64(append([]byte(closingMagics[format]), networkID[:]...), timestamp)
	header = codec.AppendBool(codec.AppendBool(header, hasIdleChannels), hasPastChannels)
	content := slices.Concat(append([][]byte{header}, parts...)...)
	checksum := sha256.Sum256(content)
	return append(content, checksum[:]...)
}

func compareChannels(x, y channel) int {
	return cmp.Or(cmp.Compare(x.sender, y.sender), cmp.Compare(x.recipient, y.recipient))
}

func (p *partition) appendModel(buffer []byte, timestamp protocol.Timestamp) []byte {
	buffer = codec.AppendCount(codec.AppendOptional(buffer, p.header), len(p.chains))
	for _, id := range slices.Sorted(maps.Keys(p.chains)) {
		chain := p.chains[id]
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, id), chain.startBalance+chain.balanceChange)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, chain.height), chain.outboxSize)
		buffer = append(append(buffer, chain.blockHash[:]...), chain.stateHash[:]...)
		buffer = codec.AppendBool(buffer, chain.unpaid != nil)
		if chain.unpaid != nil {
			buffer = codec.AppendInt64(codec.AppendUvarint(codec.AppendUvarint(buffer, chain.unpaid.limit), chain.unpaid.used), chain.unpaid.hour.Unix())
		}
		buffer = codec.AppendCount(buffer, len(chain.idleChannels))
		var previous protocol.ChainID
		for _, idle := range chain.idleChannels {
			buffer, previous = codec.AppendUvarint(codec.AppendUvarint(buffer, idle.recipient-previous), idle.sent), idle.recipient
		}
	}
	open := slices.SortedFunc(maps.Keys(p.outgoing), compareChannels)
	buffer = codec.AppendCount(buffer, len(open))
	for _, key := range open {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, key.sender), key.recipient)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, p.outgoing[key].sent), p.outgoing[key].acknowledged)
	}
	buffer = codec.AppendCount(buffer, len(p.inFlight))
	for _, key := range p.sortInFlight() {
		buffer = codec.AppendInt64(p.inFlight[key].AppendTo(buffer), p.inFlight[key].timestamp)
	}
	return p.executed.appendUnexpired(buffer, timestamp.Add(-p.genesis.OperationTTL))
}

func (p *partition) sortInFlight() []messageKey {
	return slices.SortedFunc(maps.Keys(p.inFlight), func(x, y messageKey) int {
		return cmp.Or(compareChannels(x.channel, y.channel), cmp.Compare(x.sequence, y.sequence))
	})
}

// appendUnexpired encodes the operations whose IDs are later than earliest.
func (w *operationWindow) appendUnexpired(buffer []byte, earliest protocol.Timestamp) []byte {
	var keys []operationKey
	for _, generation := range []map[operationKey]struct{}{w.previous, w.current} {
		for key := range generation {
			if key.id.Timestamp() > earliest {
				keys = append(keys, key)
			}
		}
	}
	slices.SortFunc(keys, func(x, y operationKey) int {
		if x.chain != y.chain {
			return cmp.Compare(x.chain, y.chain)
		}
		return bytes.Compare(x.id[:], y.id[:])
	})
	buffer = codec.AppendCount(buffer, len(keys))
	for _, key := range keys {
		buffer = append(codec.AppendUvarint(buffer, key.chain), key.id[:]...)
	}
	return buffer
}

// closingFile is a closing whose checksum and network have been checked.
type closingFile struct {
	path      string
	timestamp protocol.Timestamp
	models    []byte
	format    int
	// hasIdleChannels is false for format 1 and for the closings that continue one.
	hasIdleChannels bool
	// hasPastChannels reports that the genesis accounts define channels.
	hasPastChannels bool
}

// getTime returns the time that the closing excludes, as Options.At does.
func (c *closingFile) getTime() time.Time { return (c.timestamp + 1).Time() }

func readClosing(path string, genesis *protocol.Genesis) (*closingFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	latestMagic := closingMagics[len(closingMagics)-1]
	magic := string(content[:min(len(content), len(latestMagic))])
	closing := &closingFile{path: path, format: slices.Index(closingMagics, magic)}
	if closing.format < 1 {
		return nil, fmt.Errorf("%s is not a closing of this version: it starts with %q, expected %q or an earlier format", path, magic, latestMagic)
	}
	end := len(content) - sha256.Size
	if end < len(magic) || sha256.Sum256(content[:end]) != [sha256.Size]byte(content[end:]) {
		return nil, fmt.Errorf("closing %s is truncated or altered: its checksum does not match", path)
	}
	reader := codec.NewReader(content[len(magic):end])
	var networkID protocol.Hash
	reader.ReadFixed(networkID[:])
	if expected := genesis.Network().ID; networkID != expected {
		return nil, fmt.Errorf("closing %s belongs to network %s, expected %s", path, networkID, expected)
	}
	closing.timestamp = protocol.Timestamp(reader.ReadInt64())
	if closing.format > 1 {
		closing.hasIdleChannels, closing.hasPastChannels = reader.ReadBool(), reader.ReadBool()
	}
	closing.models = reader.ReadRaw(reader.Remaining())
	return closing, nil
}

// loadClosing makes the model that of a.closing.
func (a *auditor) loadClosing() (err error) {
	reader := codec.NewReader(a.closing.models)
	for _, p := range a.partitions {
		p.decodeModel(reader)
		if a.closing.format < 3 {
			continue
		}
		if p.decodeRows(reader); reader.ReadBool() {
			p.version4 = newVersion4Model(p)
			p.version4.Decode(reader)
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("closing %s: %w", a.closing.path, err)
	}
	a.closing.models = nil
	switch {
	case !a.closing.hasIdleChannels:
		a.addLimitation(CheckOrder, StatusPartial, "the closing is or continues one of format 1, which lacks the sequences of idle channels; save a closing from genesis")
	case a.lacksIdleChannels():
		a.addLimitation(CheckOrder, StatusPartial, "without the genesis accounts file, the first sequence of each channel was not checked")
	case a.closing.hasPastChannels:
		a.pastChannels, err = genesis.LoadPastChannels(a.accounts)
	}
	return err
}

func (p *partition) decodeModel(reader *codec.Reader) {
	readChain := func() protocol.ChainID { return protocol.ChainID(reader.ReadUvarint()) }
	p.start = cut{timestamp: p.closing.timestamp}
	if p.header = codec.ReadOptional[protocol.Header](reader); p.header != nil {
		p.start.height = p.header.Height
	}
	for range reader.ReadCount(math.MaxInt32) {
		chain := p.getChain(readChain())
		chain.startBalance, chain.height, chain.outboxSize = protocol.Amount(reader.ReadUvarint()), protocol.BlockHeight(reader.ReadUvarint()), reader.ReadUvarint()
		chain.firstBatchHeight = p.start.height
		reader.ReadFixed(chain.blockHash[:])
		reader.ReadFixed(chain.stateHash[:])
		if reader.ReadBool() {
			chain.unpaid = &unpaidModel{limit: reader.ReadUvarint(), used: reader.ReadUvarint(), hour: time.Unix(reader.ReadInt64(), 0).UTC()}
		}
		if p.closing.format > 1 {
			var recipient protocol.ChainID
			chain.idleChannels = codec.ReadListFunc(reader, math.MaxInt32, func(idle *idleChannel) {
				recipient += readChain()
				*idle = idleChannel{recipient, protocol.Sequence(reader.ReadUvarint())}
			})
		}
	}
	for range reader.ReadCount(math.MaxInt32) {
		key := channel{readChain(), readChain()}
		p.outgoing[key] = outgoingCounters{protocol.Sequence(reader.ReadUvarint()), protocol.Sequence(reader.ReadUvarint())}
	}
	for range reader.ReadCount(math.MaxInt32) {
		message := &protocol.Message{}
		message.Decode(reader)
		p.inFlight[getMessageKey(message)] = timedMessage{Message: message, timestamp: protocol.Timestamp(reader.ReadInt64())}
	}
	count := reader.ReadCount(math.MaxInt32)
	p.executed = operationWindow{current: make(map[operationKey]struct{}, count)} // The first operation starts the next generation.
	for range count {
		key := operationKey{chain: readChain()}
		reader.ReadFixed(key.id[:])
		p.executed.current[key] = struct{}{}
	}
}
