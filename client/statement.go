package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type statementStream = connect.ServerStreamForClient[cairnv1.StreamStatementResponse]

// StreamStatement calls visit for each page of the payments of chain id from time
// from until just before time to, and returns the period's end and opening balance.
// A zero from means genesis and a zero to means now. The rows carry no proofs, so a verifying
// client first compares the statements of several nodes; see docs/reference/api.md#go-client.
func (c *Client) StreamStatement(ctx context.Context, id ChainID, from, to time.Time, visit func([]*cairnv1.StatementRow) error,
) (*cairnv1.StatementPeriod, error) {
	query := &statementQuery{client: c, chain: id, partition: c.network.PartitionOf(id), fromMs: max(from.UnixMilli(), 0)}
	if !to.IsZero() {
		query.toMs.Store(max(to.UnixMilli(), 1))
	}
	if c.config.TrustNodes {
		return query.streamUnverified(ctx, visit)
	}
	if to.IsZero() {
		response, err := c.GetChannels(ctx, query.partition, nil, ReadOptions{})
		if err != nil {
			return nil, err
		}
		query.minToMs = response.Position.TimestampMs + 1
	}
	agreed, err := query.findAgreedStatement(ctx)
	switch {
	case err != nil:
		return nil, err
	case len(agreed.pageHashes) == 1:
		return agreed.period, visit(agreed.lastPage)
	default:
		return agreed.period, query.streamAgreed(ctx, agreed.pageHashes, visit)
	}
}

// statementQuery is one call of StreamStatement.
type statementQuery struct {
	client    *Client
	chain     ChainID
	partition PartitionID
	fromMs    int64
	// toMs is 0 until a node has chosen the end of an open period, which is at least minToMs.
	toMs    atomic.Int64
	minToMs int64
}

func (q *statementQuery) openStream(ctx context.Context, endpoint *nodepool.Endpoint, skipCount int) (*statementStream, error) {
	return endpoint.Service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{
		Chain: uint64(q.chain), FromMs: q.fromMs, ToMs: q.toMs.Load(), SkipRows: uint64(skipCount), Routing: endpoint.SelectRouting(),
	})
}

func (q *statementQuery) streamUnverified(ctx context.Context, visit func([]*cairnv1.StatementRow) error) (period *cairnv1.StatementPeriod, err error) {
	rowCount := 0
	err = receiveStream(ctx, q.client, q.partition, StreamOptions{PreferArchives: true}, visit,
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*statementStream, error) {
			return q.openStream(ctx, endpoint, rowCount)
		},
		func(response *cairnv1.StreamStatementResponse) ([]*cairnv1.StatementRow, error) {
			if period = cmp.Or(period, response.Period); response.Period != nil && !proto.Equal(period, response.Period) {
				return nil, newProofError("statement of chain %d resumed with another period or opening balance", q.chain)
			}
			q.toMs.CompareAndSwap(0, period.GetToMs())
			rowCount += len(response.Rows)
			return response.Rows, nil
		})
	return period, err
}

// statementDigest identifies one node's statement. Every page but the last, which may be empty, has statementPageRows rows.
type statementDigest struct {
	source *nodepool.Endpoint
	// pruned wraps ErrPruned if the node lacks the period.
	pruned     error
	period     *cairnv1.StatementPeriod
	pageHashes []Hash
	lastPage   []*cairnv1.StatementRow
}

func (d *statementDigest) isEqual(other *statementDigest) bool {
	return d.period.OpeningBalance == other.period.OpeningBalance && slices.Equal(d.pageHashes, other.pageHashes)
}

func hashRows(rows []*cairnv1.StatementRow) Hash {
	hash := sha256.New()
	for _, row := range rows {
		_, _ = fmt.Fprintf(hash, "%d %d %d %d %t %d %d %d %q %d %x\n", row.TimestampMs, row.BlockHeight, row.Kind, row.Counterparty,
			row.Via != nil, row.GetVia(), row.Amount, row.Balance, row.OperationId, row.Leg, row.Reference)
	}
	return Hash(hash.Sum(nil))
}

// readPages calls visit for each page of the statement of endpoint, from the one at firstIndex.
func (q *statementQuery) readPages(ctx context.Context, endpoint *nodepool.Endpoint, firstIndex int, visit func([]*cairnv1.StatementRow) error,
) (period *cairnv1.StatementPeriod, err error) {
	var rows []*cairnv1.StatementRow
	err = nodepool.Stream[cairnv1.StreamStatementResponse]{
		Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*statementStream, error) {
			return q.openStream(ctx, endpoint, firstIndex*statementPageRows)
		},
		Handle: func(response *cairnv1.StreamStatementResponse) error {
			if period = cmp.Or(period, response.Period); period != nil {
				q.toMs.CompareAndSwap(0, max(period.ToMs, q.minToMs))
				if expected := q.toMs.Load(); period.ToMs != expected {
					return fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, newProofError("statement of chain %d ends at %d ms, expected %d", q.chain, period.ToMs, expected))
				}
			}
			for rows = append(rows, response.Rows...); len(rows) >= statementPageRows; rows = rows[statementPageRows:] {
				if err := visit(slices.Clip(rows[:statementPageRows])); err != nil {
					return err
				}
			}
			return nil
		},
	}.Receive(ctx, []*nodepool.Endpoint{endpoint})
	if err == nil && period == nil {
		err = endpoint.WrapError(newProofError("statement of chain %d has no period", q.chain))
	}
	if err != nil {
		return period, err
	}
	return period, visit(rows)
}

func (q *statementQuery) fetchDigest(ctx context.Context, endpoint *nodepool.Endpoint) (digest *statementDigest, err error) {
	digest, isOpen := &statementDigest{source: endpoint}, q.toMs.Load() == 0
	digest.period, err = q.readPages(ctx, endpoint, 0, func(page []*cairnv1.StatementRow) error {
		digest.pageHashes, digest.lastPage = append(digest.pageHashes, hashRows(page)), page
		return nil
	})
	if isOpen && digest.period != nil && digest.period.ToMs != q.toMs.Load() {
		return q.fetchDigest(ctx, endpoint) // Another node has chosen the end.
	}
	if errors.Is(err, ErrPruned) {
		digest.pruned, err = err, nil
	}
	return digest, err
}

// findAgreedStatement returns the statement that isConfirmed accepts or, if the
// validators have pruned the period, that of all the reachable nodes that have it.
func (q *statementQuery) findAgreedStatement(ctx context.Context) (*statementDigest, error) {
	c := q.client
	c.discoverMembers(ctx, q.partition)
	candidates := c.pool.ListCandidates(q.partition)
	nodepool.PreferArchives(candidates)
	// These archives have not answered.
	archives := slices.DeleteFunc(slices.Clone(candidates), func(endpoint *nodepool.Endpoint) bool { return !q.mayBeArchive(endpoint) })
	var digests []*statementDigest
	var pruned, failure error
	prunedCount := 0
	isUnanimous := func() bool {
		return slices.ContainsFunc(digests, func(digest *statementDigest) bool { return q.mayBeArchive(digest.source) }) &&
			!slices.ContainsFunc(digests, func(digest *statementDigest) bool { return !digest.isEqual(digests[0]) })
	}
	for answer := range nodepool.CallKeys(ctx, slices.Clone(candidates), minStatementSources, statementHedgeDelay, q.fetchDigest) {
		if failure = answer.Err; failure != nil {
			break
		}
		digest := answer.Value
		archives = slices.DeleteFunc(archives, func(other *nodepool.Endpoint) bool { return other.Identity() == digest.source.Identity() })
		if !digest.source.Archive && !answer.Key.IsZero() && !c.isMember(answer.Key) {
			_, _ = c.SyncEpochs(ctx, 0) // After a failure, the known members still count.
		}
		if digest.pruned == nil {
			digests = append(digests, digest)
			if q.isConfirmed(digest, digests) {
				return digest, nil
			}
		} else if pruned = digest.pruned; c.isMember(answer.Key) {
			prunedCount++
		}
		if len(archives) == 0 && prunedCount > c.LatestEpoch().FaultLimit() && isUnanimous() {
			return digests[0], nil
		}
	}
	switch {
	case ctx.Err() == nil && isUnanimous() && (prunedCount > c.LatestEpoch().FaultLimit() || failure == nil && c.config.DisableDiscovery):
		return digests[0], nil
	case len(digests) > 1 || pruned == nil && failure == nil:
		return nil, errors.Join(newProofError("the statements of chain %d from %d nodes differ, or are too few to confirm each other", q.chain, len(digests)), failure)
	case pruned != nil && len(archives) == 0 && len(digests) == 0:
		return nil, pruned
	case len(digests) == 1:
		return nil, fmt.Errorf("no other node confirms the statement of %s: %w", digests[0].source.Name, cmp.Or(failure, pruned))
	default:
		return nil, cmp.Or(failure, pruned)
	}
}

// mayBeArchive also reports true for an address that can forward to archives which the client does not know.
func (q *statementQuery) mayBeArchive(endpoint *nodepool.Endpoint) bool {
	return endpoint.Archive || endpoint.Key.IsZero() && q.client.config.DisableDiscovery
}

// isConfirmed reports whether the digests that equal candidate are from f+1 members, or from a configured archive
// and another one or a member. Discovery is not authenticated, so one node could invent several archives.
func (q *statementQuery) isConfirmed(candidate *statementDigest, digests []*statementDigest) bool {
	c, archiveCount, memberCount := q.client, 0, 0
	for _, digest := range digests {
		source := digest.source
		switch {
		case !digest.isEqual(candidate):
		case c.isMember(source.Key):
			memberCount++
		case q.mayBeArchive(source) && (source.Key.IsZero() || slices.ContainsFunc(c.config.Nodes, func(node Node) bool { return node.Key == source.Key })):
			archiveCount++
		}
	}
	return archiveCount > 0 && archiveCount+memberCount >= minStatementSources || memberCount >= max(c.newAttesterSet(q.partition).countRequired(), 1)
}

// streamAgreed reads the statement again, from any nodes, and calls visit for each page that has its hash.
func (q *statementQuery) streamAgreed(ctx context.Context, pageHashes []Hash, visit func([]*cairnv1.StatementRow) error) error {
	candidates := q.client.pool.ListCandidates(q.partition)
	nodepool.PreferArchives(candidates)
	index, err := 0, ErrNotHosted
	for _, endpoint := range candidates {
		var visitErr error
		_, err = q.readPages(ctx, endpoint, index, func(page []*cairnv1.StatementRow) error {
			if hashRows(page) != pageHashes[index] {
				return endpoint.WrapError(newProofError("page %d of the statement of chain %d differs from that of other nodes", index, q.chain))
			}
			index, visitErr = index+1, visit(page)
			return visitErr
		})
		if visitErr != nil || err == nil || ctx.Err() != nil {
			return cmp.Or(visitErr, err)
		}
	}
	return err
}
