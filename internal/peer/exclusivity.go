package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A node exchanges messages with only one process for each key and partition. The first
// process stays connected as long as it answers pings, so a second one gets no answer to
// its fence query and never votes.

var errDuplicateKey = errors.New("another live process has the same key and partitions")

// listConflictingConnections returns the connections to other processes that have
// the key of c's peer and one of its partitions. The caller holds t.mutex.
func (t *Transport) listConflictingConnections(c *connection) (conflicting []*connection) {
	for other := range t.connections[c.peer.key] {
		if other.ctx.Err() == nil && other.peer.incarnation != c.peer.incarnation && other.peer.sharesPartition(&c.peer.endpoint) {
			conflicting = append(conflicting, other)
		}
	}
	return conflicting
}

// exchangeAdmission ends a handshake. Each side tells the other whether it is the only process with its key.
func (t *Transport) exchangeAdmission(c *connection) error {
	isDuplicate := t.probeConflictingConnections(c)
	verdict := frame{kind: kindAdmitted}
	if isDuplicate {
		verdict.kind = kindDuplicateKey
		t.recordDuplicate(c.peer.key, c)
	}
	if err := writeFrames(bufio.NewWriter(c.stream), verdict); err != nil {
		return err
	}
	received, err := readFrame(c.stream, 0)
	switch {
	case isDuplicate:
		return errDuplicateKey
	case err != nil:
		return err
	case received.kind == kindDuplicateKey:
		if t.addDuplicateReport(c.peer.key) {
			t.recordDuplicate(t.self.key, c)
		}
		return fmt.Errorf("peer refuses this node: %w", errDuplicateKey)
	case received.kind != kindAdmitted:
		return fmt.Errorf("unexpected frame of kind %#x", received.kind)
	}
	return nil
}

// probeConflictingConnections reports whether a conflicting process answers a ping that follows
// the hello of c, which no restart can cause. Otherwise it closes the conflicting connections.
func (t *Transport) probeConflictingConnections(c *connection) bool {
	t.mutex.RLock()
	conflicting := t.listConflictingConnections(c)
	t.mutex.RUnlock()
	ctx, cancel := context.WithTimeout(t.ctx, probeTimeout)
	defer cancel()
	answers := make(chan bool, len(conflicting))
	for _, other := range conflicting {
		if !t.startTask(func() {
			_, err := other.exchangePing(ctx)
			answers <- err == nil
		}) {
			answers <- false
		}
	}
	for range conflicting {
		if <-answers {
			return true
		}
	}
	for _, other := range conflicting {
		other.close()
	}
	return false
}

// addDuplicateReport notes that reporter has refused this node as a duplicate. It returns whether f+1 validators
// have done so recently, and so a correct one. A refused node may know only an old committee, so configured validators count too.
func (t *Transport) addDuplicateReport(reporter protocol.PublicKey) bool {
	committee, peers := t.verifier.LatestEpoch(), t.ListPeers()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.duplicateReports[reporter] = time.Now()
	validatorCount, reporterCount := 0, 0
	for _, peer := range peers {
		if peer.Archive {
			continue
		}
		validatorCount++
		if time.Since(t.duplicateReports[peer.Key]) < refusalRetention {
			reporterCount++
		}
	}
	return reporterCount > committee.FaultLimit() || validatorCount == 0
}

func (t *Transport) recordDuplicate(key protocol.PublicKey, c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.duplicates[key]) > refusalRetention {
		t.logger.Error("duplicate key: two live processes use the key of one validator, and the second is refused",
			"validator", t.describePeer(key), "remote_address", c.socket.RemoteAddr())
	}
	t.duplicates[key] = time.Now()
}
