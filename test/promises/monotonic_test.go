package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	readersPerNode     = 2
	methodReadInterval = 40 * time.Millisecond
)

// shownHeight is a batch height that an answer has shown, with the call for the failure message.
type shownHeight struct {
	height uint64
	call   string
}

// heightFloors maps a validator's name to the highest batch of one partition that any of its nodes has shown.
type heightFloors map[string]shownHeight

// chainObservation is the state of the largest merchant at batch position. Its latest block is in batch blockBatch.
type chainObservation struct{ position, blockHeight, blockBatch uint64 }

// answerRecord holds what the plain APIs of all nodes have answered so far.
type answerRecord struct {
	mutex  sync.Mutex
	floors map[client.PartitionID]heightFloors
	// latest is the observation with the highest position.
	latest     chainObservation
	statements map[int64]*statementContent
	// counts holds the number of checked answers for each method.
	counts map[string]int
}

// nodeCall is one call to node. floors is a copy from before the call, so it omits concurrent answers.
type nodeCall struct {
	*workload
	node      client.Node
	service   cairnv1.CairnServiceClient
	method    string
	partition client.PartitionID
	floors    heightFloors
	options   *cairnv1.ReadOptions
	// earlier and latest are answerRecord.latest before the reader's previous call and before this one.
	earlier, latest chainObservation
}

func (w *workload) beginCall(node client.Node, method string, chain client.ChainID) *nodeCall {
	connection := w.clients[0]
	call := &nodeCall{workload: w, node: node, service: connection.ConnectNode(node), method: method, partition: connection.Network().PartitionOf(chain)}
	w.answers.mutex.Lock()
	defer w.answers.mutex.Unlock()
	call.floors, call.latest = maps.Clone(w.answers.floors[call.partition]), w.answers.latest
	return call
}

func (c *nodeCall) String() string {
	return fmt.Sprintf("%s {%v} on %s (%s) at %s", c.method, c.options, c.node.Name, c.node.Address, time.Now().UTC().Format("15:04:05.000"))
}

// raiseFloor records that the validator with name has shown the batch at height.
func (c *nodeCall) raiseFloor(name string, height uint64) {
	c.answers.mutex.Lock()
	defer c.answers.mutex.Unlock()
	// P5 does not cover archives, so they have no entry.
	if floor, isValidator := c.answers.floors[c.partition][name]; isValidator && height > floor.height {
		c.answers.floors[c.partition][name] = shownHeight{height, c.String()}
	}
}

// checkHeight checks P5 for an answer of the validator with name that shows the state at height.
func (c *nodeCall) checkHeight(name string, height uint64) {
	floor := c.floors[name]
	assert.GreaterOrEqual(c.t, height, floor.height, "a read of partition %d went backward on %s: %s follows %s", c.partition, name, c, floor.call)
	c.raiseFloor(name, height)
}

// checkPosition checks P5 for the validator that received the read, and for the one that answered it.
func checkPosition[Response interface{ GetPosition() *cairnv1.Position }](c *nodeCall, response Response, err error) error {
	if err == nil {
		position := response.GetPosition()
		c.checkHeight(c.node.Name, position.BatchHeight)
		c.checkHeight(position.Validator, position.BatchHeight)
	}
	return err
}

// readMethods holds a checked call for each method. Each asks about the largest merchant, and fails if it gets no answer.
var readMethods = map[string]func(*nodeCall, context.Context) error{
	"GetChain": (*nodeCall).observeChain,
	"GetChains": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.GetChains(ctx, &cairnv1.GetChainsRequest{Partition: uint32(c.partition), Chains: []uint64{uint64(largestMerchant.id)}, Options: c.options})
		return checkPosition(c, response, err)
	},
	"ListChains": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.ListChains(ctx, &cairnv1.ListChainsRequest{Partition: uint32(c.partition), Limit: 1, Options: c.options})
		return checkPosition(c, response, err)
	},
	"ListRecords": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.ListRecords(ctx, &cairnv1.ListRecordsRequest{Chain: uint64(largestMerchant.id), Options: c.options})
		return checkPosition(c, response, err)
	},
	"ListOutbox": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.ListOutbox(ctx, &cairnv1.ListOutboxRequest{Chain: uint64(largestMerchant.id), Limit: 1, Options: c.options})
		return checkPosition(c, response, err)
	},
	"GetChannels": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(c.partition), Options: c.options})
		return checkPosition(c, response, err)
	},
	"GetPosition": func(c *nodeCall, ctx context.Context) error {
		response, err := c.service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(c.partition), Options: c.options})
		return checkPosition(c, response, err)
	},
	// The block may be one that only another validator has shown.
	"GetBlock": func(c *nodeCall, ctx context.Context) error {
		_, err := c.service.GetBlock(ctx, &cairnv1.GetBlockRequest{
			Chain: uint64(largestMerchant.id), Height: c.latest.blockHeight, BatchHeight: c.latest.blockBatch, Routing: c.options.Routing,
		})
		if err == nil {
			c.raiseFloor(c.node.Name, c.latest.blockBatch)
		}
		return err
	},
	"StreamBatches":   (*nodeCall).checkBatchStream,
	"WatchChain":      (*nodeCall).checkWatch,
	"StreamStatement": (*nodeCall).checkStatementStream,
}

func (c *nodeCall) observeChain(ctx context.Context) error {
	response, err := c.service.GetChain(ctx, &cairnv1.GetChainRequest{Chain: uint64(largestMerchant.id), Options: c.options})
	if err := checkPosition(c, response, err); err != nil {
		return err
	}
	c.answers.mutex.Lock()
	defer c.answers.mutex.Unlock()
	if position := response.Position.BatchHeight; position > c.answers.latest.position {
		c.answers.latest = chainObservation{position, response.Chain.Height, response.Chain.BatchHeight}
	}
	return nil
}

// startMethodReaders calls readMethods on every node, with every routing, until the schedule ends.
func (w *workload) startMethodReaders() {
	nodes, methods := w.clients[0].ListNodes(), slices.Sorted(maps.Keys(readMethods))
	w.answers.floors, w.answers.statements, w.answers.counts = map[client.PartitionID]heightFloors{}, map[int64]*statementContent{}, map[string]int{}
	for partition := range client.PartitionID(w.Spec.CountPartitions()) {
		w.answers.floors[partition] = heightFloors{}
		for _, node := range nodes {
			if !node.Archive {
				w.answers.floors[partition][node.Name] = shownHeight{}
			}
		}
	}
	routings := []cairnv1.Routing{cairnv1.Routing_ROUTING_UNSPECIFIED, cairnv1.Routing_ROUTING_UNSPECIFIED, cairnv1.Routing_ROUTING_VALIDATOR, cairnv1.Routing_ROUTING_LOCAL}
	for index, node := range slices.Repeat(nodes, readersPerNode) {
		random := rand.New(rand.NewPCG(w.Spec.Seed, uint64(1000+index)))
		w.submitters.Go(func() {
			var earlier chainObservation
			for async.Sleep(w.schedule, methodReadInterval) == nil {
				call := w.beginCall(node, methods[random.IntN(len(methods))], largestMerchant.id)
				call.options = &cairnv1.ReadOptions{Routing: routings[random.IntN(len(routings))], AllowStale: random.IntN(3) == 0}
				if call.earlier, earlier = earlier, call.latest; call.earlier.position == 0 {
					call.method = "GetChain"
				}
				call.runRead()
			}
		})
	}
}

func (c *nodeCall) runRead() {
	ctx, cancel := context.WithTimeout(c.schedule, lookupTimeout)
	defer cancel()
	err := readMethods[c.method](c, ctx)
	if err == nil {
		c.countAnswer(c.method)
	} else {
		assert.False(c.t, errors.Is(cairnv1.ConvertError(err), client.ErrUnknownChain), "%s denies a chain of the genesis: %v", c, err)
	}
}

func (w *workload) countAnswer(kind string) {
	w.answers.mutex.Lock()
	defer w.answers.mutex.Unlock()
	w.answers.counts[kind]++
}

// checkAnswerCounts checks that no check of the plain APIs was vacuous.
func (w *workload) checkAnswerCounts() {
	w.t.Logf("checked answers %v", w.answers.counts)
	for _, kind := range append(slices.Sorted(maps.Keys(readMethods)), notAppliedAnswer, sentAnswer) {
		assert.Positive(w.t, w.answers.counts[kind], "number of checked answers of kind %s", kind)
	}
}
