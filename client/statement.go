package client

import (
	"bytes"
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

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type statementStream = connect.ServerStreamForClient[cairnv1.StreamStatementResponse]

// StreamStatement calls visit for each page of the payments of chain id from time
// from until just before time to, and returns the period's end and opening balance.
// A zero from means genesis and a zero to means now. The rows carry no proofs, so a verifying client first compares
// the statements of several nodes, or one with the chain's blocks; see docs/reference/api.md#go-client.
func (c *Client) StreamStatement(ctx context.Context, id ChainID, from, to time.Time, visit func([]*cairnv1.StatementRow) error,
) (*cairnv1.StatementPeriod, error) {
	return c.StreamStatementRows(ctx, id, StatementOptions{From: from, To: to}, visit)
}

// StatementOptions selects the rows of a statement.
type StatementOptions struct {
	// From and To are the period, as for StreamStatement.
	From, To time.Time
	// IncludeEvents adds the rows of controls, holds and repeats, which change no balance.
	IncludeEvents bool
	// Reference, unless it is empty, selects only the rows that have exactly it: what the chain has paid or received under that reference.
	Reference []byte
}

// StreamStatementRows is StreamStatement for the rows that options select. It verifies in the same way that none is missing.
func (c *Client) StreamStatementRows(ctx context.Context, id ChainID, options StatementOptions, visit func([]*cairnv1.StatementRow) error,
) (*cairnv1.StatementPeriod, error) {
	query := &statementQuery{
		client: c, chain: id, partition: c.network.PartitionOf(id), fromMs: max(options.From.UnixMilli(), 0),
		includesEvents: options.IncludeEvents, reference: options.Reference,
	}
	to := options.To
	if !to.IsZero() {
		query.toMs.Store(max(to.UnixMilli(), 1))
	}
	if c.config.TrustNodes {
		return query.streamUnverified(ctx, visit)
	}
	if to.IsZero() {
		position, err := c.GetPosition(ctx, query.partition, ReadOptions{})
		if err != nil {
			return nil, err
		}
		query.minToMs = position.TimestampMs + 1
	}
	agreed, err := callWithDiscovery(ctx, c, query.findAgreedStatement)
	if err != nil {
		return nil, err
	}
	c.observeUnnamedBatch(id)
	if len(agreed.pageHashes) == 1 {
		return agreed.period, visit(agreed.lastPage)
	}
	return agreed.period, query.streamAgreed(ctx, agreed.pageHashes, visit)
}

// statementQuery is one call of StreamStatement.
type statementQuery struct {
	client    *Client
	chain     ChainID
	partition PartitionID
	fromMs    int64
	// includesEvents and reference are those of the StatementOptions.
	includesEvents bool
	reference      []byte
	// toMs is 0 until a node has chosen the end of an open period, which is at least minToMs.
	toMs    atomic.Int64
	minToMs int64
}

func (q *statementQuery) buildRequest(routing cairnv1.Routing, skipCount int) *cairnv1.StreamStatementRequest {
	return &cairnv1.StreamStatementRequest{
		Chain: uint64(q.chain), FromMs: q.fromMs, ToMs: q.toMs.Load(), SkipRows: uint64(skipCount), Routing: routing,
		IncludeEvents: q.includesEvents, Reference: q.reference,
	}
}

// checkSelection refuses rows with another reference, which a node of 0e0bb7a sends because it ignores that field.
func (q *statementQuery) checkSelection(rows []*cairnv1.StatementRow) error {
	if len(q.reference) > 0 && slices.ContainsFunc(rows, func(row *cairnv1.StatementRow) bool { return !bytes.Equal(row.Reference, q.reference) }) {
		return newProofError("statement of chain %d has a row with another reference: the node is faulty or of an earlier release", q.chain)
	}
	return nil
}

func (q *statementQuery) streamUnverified(ctx context.Context, visit func([]*cairnv1.StatementRow) error) (period *cairnv1.StatementPeriod, err error) {
	rowCount := 0
	err = receiveStream(ctx, q.client, q.partition, StreamOptions{PreferArchives: true}, visit, func() uint64 { return uint64(rowCount) },
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*statementStream, error) {
			return endpoint.Service.StreamStatement(ctx, q.buildRequest(endpoint.SelectRouting(), rowCount))
		},
		func(response *cairnv1.StreamStatementResponse) ([]*cairnv1.StatementRow, error) {
			if period = cmp.Or(period, response.Period); response.Period != nil && !proto.Equal(period, response.Period) {
				return nil, newProofError("statement of chain %d resumed with another period or opening balance", q.chain)
			}
			if response.Period != nil { // The node has every batch of the period.
				q.client.observeUnnamedBatch(q.chain)
			}
			q.toMs.CompareAndSwap(0, period.GetToMs())
			if err := q.checkSelection(response.Rows); err != nil {
				return nil, err
			}
			rowCount += len(response.Rows)
			return response.Rows, nil
		})
	return period, err
}

// statementDigest identifies one node's statement. Every page but the last, which may be empty, has statementPageRows rows.
type statementDigest struct {
	source *nodepool.Endpoint
	// attester is the key that has signed the answer, or zero.
	attester PublicKey
	// isArchive reports a known archive, or an address that can forward to one.
	isArchive bool
	// refusal wraps ErrPruned if the node lacks the period, or is its answer to an invalid request.
	refusal    error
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
		_, _ = fmt.Fprintf(hash, "%d %d %d %d %t %d %d %d %q %d %x %q\n", row.TimestampMs, row.BlockHeight, row.Kind, row.Counterparty,
			row.Via != nil, row.GetVia(), row.Amount, row.Balance, row.OperationId, row.Leg, row.Reference, row.RelatedId)
	}
	return Hash(hash.Sum(nil))
}

// readPages calls visit for each page that endpoint returns for request. It asks for an attestation if needsAttestation.
func (q *statementQuery) readPages(ctx context.Context, endpoint *nodepool.Endpoint, request *cairnv1.StreamStatementRequest, needsAttestation bool,
	visit func([]*cairnv1.StatementRow) error,
) (period *cairnv1.StatementPeriod, attestation nodepool.Attestation, err error) {
	var rows []*cairnv1.StatementRow
	var attested *nodepool.AttestedStream
	err = nodepool.Stream[cairnv1.StreamStatementResponse]{
		Open: func(ctx context.Context, endpoint *nodepool.Endpoint) (*statementStream, error) {
			if needsAttestation {
				ctx, attested = nodepool.StartAttestedStream(ctx, q.client.network.ID, request)
			}
			return endpoint.Service.StreamStatement(ctx, request)
		},
		Handle: func(response *cairnv1.StreamStatementResponse) error {
			if needsAttestation {
				attested.AddResponse(response)
			}
			if period = cmp.Or(period, response.Period); period != nil {
				if err := q.selectEnd(ctx, endpoint, period.ToMs); err != nil {
					return err
				}
				if expected := q.toMs.Load(); period.ToMs != expected {
					return fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, newProofError("statement of chain %d ends at %d ms, expected %d", q.chain, period.ToMs, expected))
				}
			}
			if err := q.checkSelection(response.Rows); err != nil {
				return fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, err)
			}
			for rows = append(rows, response.Rows...); len(rows) >= statementPageRows; rows = rows[statementPageRows:] {
				if err := visit(slices.Clip(rows[:statementPageRows])); err != nil {
					return err
				}
			}
			return nil
		},
	}.Receive(ctx, []*nodepool.Endpoint{endpoint})
	if needsAttestation {
		attestation = attested.ReadAttestation(err)
	}
	if err == nil && period == nil {
		err = endpoint.WrapError(newProofError("statement of chain %d has no period", q.chain))
	}
	if err != nil {
		return period, attestation, err
	}
	return period, attestation, visit(rows)
}

// selectEnd ends an open period at toMs, which endpoint proposes, unless another node has
// chosen the end. The others would refuse or await a future one, so it needs a certificate.
func (q *statementQuery) selectEnd(ctx context.Context, endpoint *nodepool.Endpoint, toMs int64) error {
	ctx, cancel := context.WithTimeout(ctx, periodEndTimeout)
	defer cancel()
	err := async.PollUntil(ctx, minRetryDelay, func() (bool, error) {
		if q.toMs.Load() != 0 || toMs <= q.minToMs {
			return true, nil
		}
		options := q.client.buildReadOptions(endpoint, ReadOptions{AllowStale: true})
		response, err := endpoint.Service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(q.partition), Options: options})
		if err == nil {
			_, err = q.client.verifyPosition(ctx, response.Position, q.partition, 0)
		}
		return err == nil && response.Position.TimestampMs+1 >= toMs, err
	})
	if err != nil {
		return newProofError("statement of chain %d ends at %d ms, for which the node shows no certificate: %v", q.chain, toMs, err)
	}
	q.toMs.CompareAndSwap(0, max(toMs, q.minToMs))
	return nil
}

func (q *statementQuery) fetchDigest(ctx context.Context, endpoint *nodepool.Endpoint) (*statementDigest, error) {
	c, digest := q.client, &statementDigest{source: endpoint}
	request := q.buildRequest(cairnv1.Routing_ROUTING_LOCAL, 0) // A node must attest only its own history.
	isProxy := endpoint.Key.IsZero() && c.config.DisableDiscovery
	if isProxy {
		request.Routing = endpoint.SelectRouting()
	}
	needsAttestation := !isProxy
	period, attestation, err := q.readPages(ctx, endpoint, request, needsAttestation, func(page []*cairnv1.StatementRow) error {
		digest.pageHashes, digest.lastPage = append(digest.pageHashes, hashRows(page)), page
		return nil
	})
	if toMs := q.toMs.Load(); request.ToMs == 0 && toMs != 0 && period != nil && period.ToMs != toMs {
		return q.fetchDigest(ctx, endpoint) // Another node has chosen the end.
	}
	switch failure := cairnv1.ConvertError(err); {
	case failure.Is(ErrPruned) || failure.Is(ErrUnknownChain) || failure.Is(ErrInvalidRequest) || failure.Is(ErrPermissionDenied):
		digest.refusal = endpoint.WrapError(cairnv1.NewError(failure.Reason, "%v", failure))
		if failure.Is(ErrPruned) {
			digest.refusal = err // It names the first available batch.
		}
	case err != nil:
		return nil, err
	}
	digest.period = period
	if needsAttestation {
		digest.attester = c.findAttester(ctx, endpoint, attestation, err)
	}
	digest.isArchive = isProxy || err == nil && endpoint.Archive && !digest.attester.IsZero() && c.isKnownArchive(ctx, q.partition, digest.attester)
	if !endpoint.Archive && !digest.attester.IsZero() && !c.isMember(digest.attester) {
		_, _ = c.SyncEpochs(ctx, 0) // After a failure, the known members still count.
	}
	return digest, nil
}

// findAgreedStatement returns the statement that isConfirmed accepts or, if there is none, one that the chain's blocks prove.
func (q *statementQuery) findAgreedStatement(ctx context.Context) (*statementDigest, error) {
	c := q.client
	c.discoverMembers(ctx, q.partition)
	candidates := c.pool.ListCandidates(q.partition)
	nodepool.PreferArchives(candidates)
	// These archives have not answered.
	archives := slices.DeleteFunc(slices.Clone(candidates), func(endpoint *nodepool.Endpoint) bool {
		return !endpoint.Archive && (!endpoint.Key.IsZero() || !c.config.DisableDiscovery)
	})
	// A node that has failed before is probably silent again, so the blocks are read at once beside the wait for its answer.
	silent := slices.DeleteFunc(slices.Clone(archives), func(endpoint *nodepool.Endpoint) bool { return !endpoint.HasRecentFailure() })
	var digests, refusals []*statementDigest
	var pruned, rejection, failure error
	countRefusals := func(target error) int {
		count, _ := c.countSources(refusals, func(other *statementDigest) bool { return errors.Is(other.refusal, target) })
		return count
	}
	fetchDigest := nodepool.LimitDownloads(minStatementSources, q.fetchDigest)
	callContext, prover := q.newBackgroundProver(ctx)
	defer prover.stopProofs()
	for answer := range nodepool.CallKeys(callContext, slices.Clone(candidates), minStatementSources, statementHedgeDelay, fetchDigest) {
		if failure = answer.Err; failure != nil {
			break
		}
		digest := answer.Value
		archives = slices.DeleteFunc(archives, func(other *nodepool.Endpoint) bool { return other.Identity() == digest.source.Identity() })
		switch {
		case digest.refusal == nil:
			digests = append(digests, digest)
			if q.isConfirmed(digest, digests) {
				return digest, nil
			}
		case errors.Is(digest.refusal, ErrPruned):
			refusals, pruned = append(refusals, digest), digest.refusal
		default:
			refusals, rejection = append(refusals, digest), digest.refusal
			// Each node has its own credentials file, so others may accept the token.
			if !errors.Is(rejection, ErrPermissionDenied) && countRefusals(cairnv1.ConvertError(rejection)) > c.LatestEpoch().FaultLimit() {
				return nil, rejection
			}
		}
		if countRefusals(ErrPruned) <= c.LatestEpoch().FaultLimit() || len(digests) == 0 {
			continue
		}
		if len(archives) == 0 {
			break
		}
		var proofDelay time.Duration
		if slices.ContainsFunc(archives, func(endpoint *nodepool.Endpoint) bool { return !slices.Contains(silent, endpoint) }) {
			proofDelay = statementProofDelay
		}
		prover.startProofs(digests, proofDelay)
	}
	if proven := prover.stopProofs(); proven != nil {
		return proven, nil
	}
	if len(digests) > 0 {
		isUnanimous := !slices.ContainsFunc(digests, func(digest *statementDigest) bool { return !digest.isArchive || !digest.isEqual(digests[0]) })
		if c.config.DisableDiscovery && isUnanimous && cmp.Or(rejection, pruned, failure) == nil {
			return digests[0], nil // The caller has limited the client to these nodes.
		}
		return q.selectProvenStatement(ctx, digests)
	}
	switch {
	case !c.config.DisableDiscovery && errors.Is(rejection, ErrUnknownChain):
		return nil, newProofError("fewer than f+1 members attest this denial: %v", rejection)
	case pruned != nil && len(archives) == 0:
		return nil, cmp.Or(rejection, pruned)
	default:
		return nil, cmp.Or(rejection, failure, pruned)
	}
}

// countSources returns the numbers of members and of archives with a digest that matches. Each key and each address counts once.
func (c *Client) countSources(digests []*statementDigest, matches func(*statementDigest) bool) (memberCount, archiveCount int) {
	keys, addresses := map[PublicKey]bool{}, map[string]bool{}
	for _, digest := range digests {
		switch {
		case !matches(digest) || keys[digest.attester] || addresses[digest.source.Address]:
			continue
		case c.isMember(digest.attester):
			memberCount++
		case digest.isArchive:
			archiveCount++
		default:
			continue
		}
		keys[digest.attester], addresses[digest.source.Address] = !digest.attester.IsZero(), true
	}
	return memberCount, archiveCount
}

// isConfirmed reports whether the digests that equal candidate are from f+1 members, or from a known archive and another one or a member.
func (q *statementQuery) isConfirmed(candidate *statementDigest, digests []*statementDigest) bool {
	memberCount, archiveCount := q.client.countSources(digests, candidate.isEqual)
	return archiveCount > 0 && archiveCount+memberCount >= minStatementSources || memberCount >= max(q.client.newAttesterSet(q.partition).countRequired(), 1)
}

// streamAgreed reads the statement again, from any nodes, and calls visit for each page that has its hash.
func (q *statementQuery) streamAgreed(ctx context.Context, pageHashes []Hash, visit func([]*cairnv1.StatementRow) error) error {
	candidates := q.client.pool.ListCandidates(q.partition)
	nodepool.PreferArchives(candidates)
	index, err := 0, ErrNotHosted
	for remaining := candidates; len(remaining) > 0; {
		endpoint, firstIndex := remaining[0], index
		var visitErr error
		_, _, err = q.readPages(ctx, endpoint, q.buildRequest(endpoint.SelectRouting(), index*statementPageRows), false, func(page []*cairnv1.StatementRow) error {
			if index == len(pageHashes) || hashRows(page) != pageHashes[index] {
				return endpoint.WrapError(newProofError("page %d of the statement of chain %d differs from that of other nodes", index, q.chain))
			}
			index, visitErr = index+1, visit(page)
			return visitErr
		})
		if visitErr != nil || err == nil || ctx.Err() != nil {
			return cmp.Or(visitErr, err)
		}
		if remaining = remaining[1:]; index > firstIndex && index < len(pageHashes) {
			remaining = append(slices.Clip(remaining), endpoint) // It may continue after the others have failed.
		}
	}
	return err
}
