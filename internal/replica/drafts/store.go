package drafts

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// MaxLagBatches bounds the heights for which a Store holds drafts. A node that lags further fetches batches.
const MaxLagBatches = 16

// Store holds the drafts that a voter has received and not applied. The zero Store is empty.
type Store struct {
	drafts map[protocol.BatchHeight]*Draft
	// spare is from the last part of a deleted draft, for the next such part.
	spare partMemory
}

// partMemory holds the decoded operations of a Part. A rebuilt batch has copies of them.
type partMemory struct {
	operations []protocol.Operation
	requests   []engine.Request
}

// maxSpareOperations keeps a burst from occupying memory for long.
const maxSpareOperations = 1024

func (m *partMemory) reset(count int) {
	m.operations, m.requests = slices.Grow(m.operations[:0], count)[:count], slices.Grow(m.requests[:0], count)[:count]
	clear(m.operations)
	clear(m.requests)
}

// Stage is how far a Draft has come.
type Stage uint8

// The stages, in order.
const (
	StageReceiving Stage = iota
	StageComplete
	StageBuilding
	StageBuilt
	// StageClosed means that the draft has failed, or that its batch has been passed to the log.
	StageClosed
)

// Draft is the input of one batch, and what the voter has built from it.
type Draft struct {
	Stage Stage
	// Rebuilt, Evidence and BuildDuration are set from StageBuilt on.
	Rebuilt       engine.RebuiltBatch
	Evidence      []byte
	BuildDuration time.Duration
	// Certified is set if the height's certificate has arrived without a body.
	Certified *consensus.Certified

	sender protocol.PublicKey
	parts  []*Part
}

// Part is one received part. It is decoded when it is first needed.
type Part struct {
	reader   *codec.Reader
	memory   partMemory
	requests []engine.Request
}

// AddPart keeps received if it is for one of the heights from nextHeight, and otherwise returns nil.
func (s *Store) AddPart(received *consensus.DraftPart, nextHeight protocol.BatchHeight) *Part {
	if received.Height-nextHeight >= MaxLagBatches {
		return nil
	}
	draft := s.drafts[received.Height]
	if draft == nil || draft.sender != received.Sender {
		if s.drafts == nil {
			s.drafts = map[protocol.BatchHeight]*Draft{}
		}
		draft = &Draft{sender: received.Sender}
		s.drafts[received.Height] = draft
	}
	if draft.Stage != StageReceiving {
		return nil
	}
	draft.parts = append(draft.parts, make([]*Part, max(received.Index+1-len(draft.parts), 0))...)
	draft.parts[received.Index] = &Part{reader: codec.NewReader(received.Content)}
	if received.IsComplete {
		draft.Stage = StageComplete
		draft.parts[received.Index].memory, s.spare = s.spare, partMemory{}
	}
	return draft.parts[received.Index]
}

// FindDraft returns nil unless the draft of height is complete and not closed.
func (s *Store) FindDraft(height protocol.BatchHeight) *Draft {
	if draft := s.drafts[height]; draft != nil && draft.Stage != StageReceiving && draft.Stage != StageClosed {
		return draft
	}
	return nil
}

// FindBuilt returns nil unless a draft has given the batch of header.
func (s *Store) FindBuilt(header *protocol.Header) *Draft {
	if draft := s.FindDraft(header.Height); draft != nil && draft.Stage == StageBuilt && draft.Rebuilt.MatchesHeader(header) {
		return draft
	}
	return nil
}

// DeleteThrough deletes the drafts up to height.
func (s *Store) DeleteThrough(height protocol.BatchHeight) {
	if draft := s.drafts[height]; draft != nil && draft.Stage >= StageBuilt {
		if last := draft.parts[len(draft.parts)-1]; last != nil && cap(last.memory.operations) <= maxSpareOperations {
			s.spare = last.memory
		}
	}
	maps.DeleteFunc(s.drafts, func(other protocol.BatchHeight, _ *Draft) bool { return other <= height })
}

// decodeRequests leaves the digests zero. An error stays in p.reader.
func (p *Part) decodeRequests() []engine.Request {
	reader := p.reader
	if reader.Offset() > 0 {
		return p.requests
	}
	const minRequestBytes = len(protocol.PublicKey{}) + len(protocol.OperationID{})
	p.memory.reset(reader.ReadCount(min(MaxOperations, reader.Remaining()/minRequestBytes)))
	operations, requests := p.memory.operations, p.memory.requests
	var legs codec.Arena[protocol.Leg]
	legs.Reserve(len(operations))
	for index := range operations {
		operation := &operations[index]
		reader.ReadFixed(requests[index].Key[:])
		operation.Chain = protocol.ChainID(reader.ReadUvarint())
		operation.DecodeWithoutChain(reader, &legs)
		if reader.Err() != nil {
			return nil
		}
		requests[index].Operation = operation
	}
	if reader.ReadBool() {
		const hintBytes = len(protocol.SignatureHints{})
		hints := reader.ReadRaw(hintBytes * len(requests))
		if reader.Err() != nil {
			return nil
		}
		for index := range requests {
			requests[index].Hints = (*protocol.SignatureHints)(hints[hintBytes*index:])
		}
	}
	p.requests = requests
	return requests
}

// ListChecks returns the owner signatures of p that isAssigned selects by their digests.
func (p *Part) ListChecks(network protocol.Hash, isAssigned func(protocol.Hash) bool) (checks []protocol.SignatureCheck) {
	requests := p.decodeRequests()
	checks = make([]protocol.SignatureCheck, 0, len(requests)*3/4)
	digests := multihash.NewQueue(make([]protocol.Hash, 0, len(requests)))
	for _, request := range requests {
		digests.AddMessage(request.Operation.AppendDigestPreimage(digests.StartMessage(), network))
	}
	for index, digest := range digests.Finish() {
		if request := &requests[index]; request.Operation.Kind != protocol.OperationChangeCommittee && isAssigned(digest) {
			checks = append(checks, request.NewSignatureCheck())
			checks[len(checks)-1].Digest = digest
		}
	}
	return checks
}

// BuildBatch sets d.Rebuilt and d.Evidence, once. It may run outside the loop while no other call uses d.
func (d *Draft) BuildBatch(drafter engine.Drafter) error {
	var numbered []engine.Request
	for index, part := range d.parts {
		if part == nil {
			return fmt.Errorf("draft lacks part %d", index)
		}
		if index == 0 {
			numbered = slices.Clip(part.decodeRequests())
		} else {
			numbered = append(numbered, part.decodeRequests()...)
		}
	}
	last := d.parts[len(d.parts)-1].reader
	operations := make([]engine.Request, 0, min(len(numbered), MaxOperations))
	// A repeated operation would multiply the work that the size of a draft allows.
	isTaken := func(request engine.Request) bool { return request.Operation == nil }
	for range last.ReadCount(MaxOperations) {
		first, count := last.ReadUvarint(), last.ReadUvarint()
		total := uint64(len(numbered))
		if first > total || count > min(total-first, uint64(MaxOperations-len(operations))) || slices.ContainsFunc(numbered[first:][:count], isTaken) {
			return fmt.Errorf("draft takes %d operations from number %d of %d, expected each at most once", count, first, total)
		}
		operations = append(operations, numbered[first:][:count]...)
		clear(numbered[first:][:count])
	}
	input := last.ReadBytes(consensus.MaxDraftBytes)
	d.Evidence = last.ReadBytes(consensus.MaxDraftBytes)
	for index, part := range d.parts {
		if err := part.reader.Finish(); err != nil {
			return fmt.Errorf("draft part %d: %w", index, err)
		}
	}
	var err error
	d.Rebuilt, err = drafter.RebuildBatch(input, operations)
	return err
}
