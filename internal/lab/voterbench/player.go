package voterbench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"os"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// voteTimeout bounds the wait for one vote of the real node.
	voteTimeout = roundTimeout
	// maxRecentMessages bounds the messages of the real node among which a vote is searched.
	maxRecentMessages = 1024
)

// player sends the stream of one partition to the real node.
type player struct {
	committee *stubCommittee
	partition protocol.PartitionID
	// now returns the time in the recording that corresponds to the present.
	now     func() time.Time
	file    *os.File
	decoder *gob.Decoder
	// next has been read and not played. It may be nil.
	next *event
	// recent has what the node has sent since its last awaited vote.
	recent [][]byte

	// voteCount and maxDelay describe the current period of the stream.
	voteCount int
	maxDelay  time.Duration
}

// openPlayer opens the stream in directory. The caller must close the player's file.
func openPlayer(directory string, committee *stubCommittee, partition int, now func() time.Time) (*player, error) {
	file, err := os.Open(formatStreamPath(directory, partition))
	if err != nil {
		return nil, err
	}
	return &player{committee: committee, partition: protocol.PartitionID(partition), now: now, file: file, decoder: gob.NewDecoder(file)}, nil
}

func (p *player) sendToNode(from protocol.PublicKey, lane peer.Lane, payload []byte) {
	p.committee.transports[from].Send(p.committee.realNode.Key, p.partition, lane, payload)
}

// answerQueries lets members at genesis answer the node until ctx ends. The recorded
// answers are of no use, because each start of a node draws a new nonce.
func (p *player) answerQueries(ctx context.Context) error {
	machines, err := p.committee.newMachines(p.partition, p.now())
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case query := <-p.committee.inboxes[p.partition]:
			if query.lane != peer.LaneConsensus {
				continue
			}
			err = machines[query.to].HandleMessage(p.now(), query.from, query.payload)
			for _, answer := range machines[query.to].TakeOutput().ImmediateMessages {
				p.sendToNode(query.to, peer.LaneConsensus, answer.Payload)
			}
		}
	}
	return err
}

// playUntil plays the events up to the recorded time end.
func (p *player) playUntil(ctx context.Context, end time.Time) error {
	for ; ; p.next = nil {
		if p.next == nil {
			if err := p.decoder.Decode(&p.next); err != nil {
				return fmt.Errorf("read %s: %w", p.file.Name(), err)
			}
		}
		if p.next.Time.After(end) {
			return nil
		}
		if err := p.playEvent(ctx, p.next); err != nil {
			return err
		}
	}
}

func (p *player) playEvent(ctx context.Context, recorded *event) error {
	if recorded.IsVote {
		return p.waitForVote(ctx, recorded.Payload)
	}
	if p.committee.transports[recorded.From] == nil {
		return fmt.Errorf("%s has a message from %s, which is no other member", p.file.Name(), recorded.From)
	}
	for p.now().Before(recorded.Time) && ctx.Err() == nil {
		p.receiveMessage(ctx, recorded.Time)
	}
	p.maxDelay = max(p.maxDelay, p.now().Sub(recorded.Time))
	p.sendToNode(recorded.From, recorded.Lane, recorded.Payload)
	return ctx.Err()
}

func (p *player) waitForVote(ctx context.Context, expected []byte) error {
	for deadline := p.now().Add(voteTimeout); p.now().Before(deadline) && ctx.Err() == nil; p.receiveMessage(ctx, deadline) {
		for len(p.recent) > 0 {
			payload := p.recent[0]
			p.recent = p.recent[1:]
			if bytes.Equal(payload, expected) {
				p.voteCount++
				return nil
			}
		}
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("the node did not send the recorded vote within %s, after a delay of up to %s: see %s",
		voteTimeout, p.maxDelay.Round(time.Millisecond), p.committee.realNode.GetPath(localnet.LogFile)))
}

// receiveMessage adds the node's next message to recent, unless deadline comes first.
func (p *player) receiveMessage(ctx context.Context, deadline time.Time) {
	select {
	case message := <-p.committee.inboxes[p.partition]:
		p.recent = append(p.recent[max(len(p.recent)+1-maxRecentMessages, 0):], message.payload)
	case <-time.After(deadline.Sub(p.now())):
	case <-ctx.Done():
	}
}
