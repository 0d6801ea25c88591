package api

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxOtherNodes bounds Error.other_nodes, which each failed item of a batched request repeats.
const maxOtherNodes = 3

// addOtherNodes returns failure, which may be nil, with the nodes that may be able to answer in place of this validator.
// It draws them at random, so that the callers of a failed node spread out and a repeated call learns further nodes.
func (s *Server) addOtherNodes(to destination, failure *cairnv1.Error) *cairnv1.Error {
	if !isNodeFailure(failure) || !failure.Retryable || len(failure.OtherNodes) > 0 {
		return failure
	}
	if !to.allowsOtherValidators() {
		return failure
	}
	return copyWithOtherNodes(failure, s.otherNodes.getDraw(drawKey{to.partition, to.submission}, func() []*nodepool.Endpoint {
		hosts := s.listOtherHosts(to)
		rand.Shuffle(len(hosts), reflect.Swapper(hosts))
		slices.SortStableFunc(hosts, func(a, b *nodepool.Endpoint) int { return rankOtherNode(a) - rankOtherNode(b) })
		return hosts
	}))
}

// drawLifetime lets the items of one burst of failures share a draw, which sorts all of a partition's nodes.
const drawLifetime = 5 * time.Millisecond

// otherNodeDraws holds the latest draw for each kind of destination. The zero value is empty.
type otherNodeDraws struct {
	// draws maps a drawKey to its *otherNodeDraw.
	draws sync.Map
}

type drawKey struct {
	partition    protocol.PartitionID
	isSubmission bool
}

type otherNodeDraw struct {
	hosts     []*nodepool.Endpoint
	createdAt time.Time
}

// getDraw returns the result of drawHosts, or a recent one for key. The caller must not modify it.
func (d *otherNodeDraws) getDraw(key drawKey, drawHosts func() []*nodepool.Endpoint) []*nodepool.Endpoint {
	if stored, found := d.draws.Load(key); found && time.Since(stored.(*otherNodeDraw).createdAt) < drawLifetime {
		return stored.(*otherNodeDraw).hosts
	}
	hosts := drawHosts()
	d.draws.Store(key, &otherNodeDraw{hosts, time.Now()})
	return hosts
}

// rankOtherNode is lowest for a validator without a recent failure. P5 does not cover archives.
func rankOtherNode(endpoint *nodepool.Endpoint) int {
	switch {
	case endpoint.HasRecentFailure():
		return 2
	case endpoint.Archive:
		return 1
	default:
		return 0
	}
}

// copyWithOtherNodes does not modify failure, which several results may share.
func copyWithOtherNodes(failure *cairnv1.Error, endpoints []*nodepool.Endpoint) *cairnv1.Error {
	if len(endpoints) == 0 {
		return failure
	}
	failure = proto.CloneOf(failure)
	for _, endpoint := range endpoints[:min(len(endpoints), maxOtherNodes)] {
		failure.OtherNodes = append(failure.OtherNodes, apiconv.DescribeNode(endpoint.Node))
	}
	return failure
}
