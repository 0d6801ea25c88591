package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// errBeforeTrustRoot marks a certificate that no node can make verifiable.
var errBeforeTrustRoot = errors.New("certificate precedes the trust root")

// explainStreamFailures returns the error of a stream that has failed on every node with failures, of which
// err is the one that nodepool selected. The result is retryable only if waiting for some node can help.
func (c *Client) explainStreamFailures(ctx context.Context, failures map[*nodepool.Endpoint]error, err error) error {
	var pruned, unverifiable, unauthenticated error
	var failedNodes []*nodepool.Endpoint
	unverifiableSources, refusingSources := map[nodepool.Identity]bool{}, map[nodepool.Identity]bool{}
	for endpoint, failure := range failures {
		switch cause := cairnv1.ConvertError(failure); {
		case cause.Is(ErrPruned):
			pruned = endpoint.WrapError(cause)
		case errors.Is(failure, errBeforeTrustRoot):
			final := proto.CloneOf(cause)
			final.Retryable = false
			unverifiable, unverifiableSources[endpoint.Identity()] = endpoint.WrapError(final), true
		case isCredentialError(cause):
			unauthenticated, refusingSources[endpoint.Identity()] = endpoint.WrapError(cause), true
		default:
			if isCredentialError(err) { // Fewer than f+1 nodes may lack the latest credentials file.
				err = endpoint.WrapError(cause)
			}
			failedNodes = append(failedNodes, endpoint)
		}
	}
	if len(unverifiableSources) > c.LatestEpoch().FaultLimit() {
		return unverifiable
	}
	if len(refusingSources) > c.LatestEpoch().FaultLimit() {
		return unauthenticated
	}
	if pruned == nil && unverifiable == nil {
		return err
	}
	_, _ = c.SyncEpochs(ctx, 0) // After a failure, the stream also waits for retired validators.
	failedNodes = slices.DeleteFunc(failedNodes, func(endpoint *nodepool.Endpoint) bool {
		return !endpoint.Archive && !c.isMember(endpoint.Key) && (!endpoint.Key.IsZero() || !c.config.DisableDiscovery)
	})
	if len(failedNodes) > 0 {
		// The result is retryable if any failure is, whatever the order of the map.
		slices.SortFunc(failedNodes, func(a, b *nodepool.Endpoint) int { return cmp.Compare(a.Address, b.Address) })
		isRetryable := func(endpoint *nodepool.Endpoint) bool { return cairnv1.ConvertError(failures[endpoint]).GetRetryable() }
		endpoint := failedNodes[max(slices.IndexFunc(failedNodes, isRetryable), 0)]
		return fmt.Errorf("%w; that node may have the next batch, and another reports: %s", endpoint.WrapError(failures[endpoint]), cmp.Or(unverifiable, pruned).Error())
	}
	return cmp.Or(unauthenticated, unverifiable, pruned)
}
