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

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A closing file is closingMagic, the network ID, a timestamp, the model of each partition after every batch up
// to that timestamp, and the SHA-256 of all that. It omits the channels whose messages are all acknowledged and the
// operations that have expired, so its size does not grow with history. Equal models have equal files.
const closingMagic = "cairn closing 1\n"

// encodeClosing returns the current model, which must be that after every batch up to timestamp.
func (a *auditor) encodeClosing(timestamp protocol.Timestamp) []byte {
	parts := make([][]byte, len(a.partitions))
	_ = a.forEachPartition(func(p *partition) error {
		parts[p.id] = p.appendModel(nil, timestamp)
		return nil
	})
	networkID := a.genesis.Network().ID
	content := append(codec.AppendInt64(append([]byte(closingMagic), networkID[:]...), timestamp), slices.Concat(parts...)...)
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
	}
	var open []channel
	for key, counters := range p.outgoing {
		if counters.acknowledged < counters.sent {
			open = append(open, key)
		}
	}
	slices.SortFunc(open, compareChannels)
	buffer = codec.AppendCount(buffer, len(open))
	for _, key := range open {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, key.sender), key.recipient)
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, p.outgoing[key].sent), p.outgoing[key].acknowledged)
	}
	buffer = codec.AppendCount(buffer, len(p.inFlight))
	for _, key := range slices.SortedFunc(maps.Keys(p.inFlight), func(x, y messageKey) int {
		return cmp.Or(compareChannels(x.channel, y.channel), cmp.Compare(x.sequence, y.sequence))
	}) {
		buffer = codec.AppendInt64(p.inFlight[key].AppendTo(buffer), p.inFlight[key].timestamp)
	}
	return p.executed.appendUnexpired(buffer, timestamp.Add(-p.genesis.OperationTTL))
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
}

// getTime returns the time that the closing excludes, as Options.At does.
func (c *closingFile) getTime() time.Time { return (c.timestamp + 1).Time() }

func readClosing(path string, genesis *protocol.Genesis) (*closingFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(content, []byte(closingMagic)) {
		return nil, fmt.Errorf("%s is not a closing of this version: it starts with %q, expected %q", path, content[:min(len(content), len(closingMagic))], closingMagic)
	}
	end := len(content) - sha256.Size
	if end < len(closingMagic) || sha256.Sum256(content[:end]) != [sha256.Size]byte(content[end:]) {
		return nil, fmt.Errorf("closing %s is truncated or altered: its checksum does not match", path)
	}
	reader := codec.NewReader(content[len(closingMagic):end])
	var networkID protocol.Hash
	reader.ReadFixed(networkID[:])
	if expected := genesis.Network().ID; networkID != expected {
		return nil, fmt.Errorf("closing %s belongs to network %s, expected %s", path, networkID, expected)
	}
	return &closingFile{path, protocol.Timestamp(reader.ReadInt64()), reader.ReadRaw(reader.Remaining())}, nil
}

// loadClosing makes the model that of a.closing.
func (a *auditor) loadClosing() error {
	reader := codec.NewReader(a.closing.models)
	for _, p := range a.partitions {
		p.decodeModel(reader)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("closing %s: %w", a.closing.path, err)
	}
	return nil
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
		reader.ReadFixed(chain.blockHash[:])
		reader.ReadFixed(chain.stateHash[:])
		if reader.ReadBool() {
			chain.unpaid = &unpaidModel{limit: reader.ReadUvarint(), used: reader.ReadUvarint(), hour: time.Unix(reader.ReadInt64(), 0).UTC()}
		}
	}
	for range reader.ReadCount(math.MaxInt32) {
		key := channel{readChain(), readChain()}
		p.outgoing[key] = outgoingCounters{protocol.Sequence(reader.ReadUvarint()), protocol.Sequence(reader.ReadUvarint())}
	}
	for range reader.ReadCount(math.MaxInt32) {
		message := &protocol.Message{}
		message.Decode(reader)
		p.inFlight[getMessageKey(message)] = timedMessage{message, protocol.Timestamp(reader.ReadInt64())}
	}
	count := reader.ReadCount(math.MaxInt32)
	p.executed = operationWindow{current: make(map[operationKey]struct{}, count)} // The first operation starts the next generation.
	for range count {
		key := operationKey{chain: readChain()}
		reader.ReadFixed(key.id[:])
		p.executed.current[key] = struct{}{}
	}
}
