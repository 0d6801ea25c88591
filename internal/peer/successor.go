package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// If every member of a committee returns to a machine image, none knows the keys of a later committee. That is
// within the fault bound if the earlier committee is small. Its nodes therefore let an unknown key present
// committee changes, which prove themselves. They exchange nothing else with that key.

// acceptsSuccessors reports whether an unknown key may present committee changes.
func (t *Transport) acceptsSuccessors() bool { return t.verifier.LatestEpoch().FaultLimit() == 0 }

func newUnknownKeyError(key protocol.PublicKey) error {
	return fmt.Errorf("key %s is neither a committee member nor a configured peer", key)
}

// requestEpochChanges adds the changes that the dialer of c presents. It returns what ended the exchange.
func (t *Transport) requestEpochChanges(c *connection) error {
	if _, err := readFrame(c.stream, maxHelloBytes); err != nil {
		return err
	}
	for t.acceptsSuccessors() {
		epoch := t.verifier.LatestEpoch().Epoch
		request := frame{kind: kindEpochRequest, payload: binary.AppendUvarint(nil, uint64(epoch))}
		if err := writeFrames(bufio.NewWriter(c.stream), request); err != nil {
			return err
		}
		received, err := readFrame(c.stream, maxPresentedChangeBytes)
		if err != nil {
			return err
		}
		change, err := codec.Decode[protocol.EpochChange](received.payload)
		if err != nil {
			return err
		}
		if received.kind != kindEpochChange || change.Certificate.Header.Epoch != epoch {
			return fmt.Errorf("expected the committee change that ends epoch %d", epoch)
		}
		if err := t.verifier.AddEpochChange(change); err != nil {
			return err
		}
		t.logger.Warn("learned a committee change from a peer that nodes_file does not list", "epoch", epoch+1)
	}
	return nil
}

// presentEpochChanges answers request and those that follow it. It always returns an error, because the peer has refused this node.
func (t *Transport) presentEpochChanges(c *connection, request frame) error {
	for request.kind == kindEpochRequest {
		epoch, _ := binary.Uvarint(request.payload)
		changes, _ := t.verifier.ListChangesFrom(protocol.Epoch(epoch))
		if len(changes) == 0 || writeFrames(bufio.NewWriter(c.stream), frame{kind: kindEpochChange, payload: codec.Encode(changes[0])}) != nil {
			break
		}
		request, _ = readFrame(c.stream, binary.MaxVarintLen64) // The peer ends the exchange by closing the connection.
	}
	return fmt.Errorf("peer refuses this node: %w", newUnknownKeyError(t.self.key))
}
