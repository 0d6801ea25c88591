package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// Customers are opened after genesis, so that only the merchants pay them.
	firstCustomerChain client.ChainID = 1 << 20

	maxConcurrentCustomers  = 256
	merchantPaymentInterval = 20 * time.Millisecond
	// activeCustomerCount keeps most of a merchant's pages unchanged between two saves.
	activeCustomerCount = 100
	paymentsPerLookup   = 4
	channelsPerRead     = 4
)

// merchant exchanges payments with the first customerCount customers.
type merchant struct {
	id            client.ChainID
	customerCount int
}

// merchants have channels in a few pages, near the size limit of a packed chain, and above it.
var merchants = []merchant{{70, 250}, {71, 800}, {72, 2400}}

var largestMerchant = &merchants[len(merchants)-1]

type channelKey struct{ sender, recipient client.ChainID }

// channelRead is one node's answer about the two channels between a merchant and a customer.
type channelRead struct {
	nodeName           string
	merchant, customer client.ChainID
	batchHeight        client.BatchHeight
	sent, received     uint64
	isAfterDrain       bool
}

type channelRecord struct {
	mutex sync.Mutex
	reads []channelRead
}

// openCustomers opens each customer's chain, and its channel from each of its merchants.
func (w *workload) openCustomers() {
	registrarKey, err := w.Keyring.FindRegistrarKey()
	require.NoError(w.t, err)
	ctx, registrar := w.NewContext(), registrarKey.NewSigner()
	var group errgroup.Group
	group.SetLimit(maxConcurrentCustomers)
	for index := range largestMerchant.customerCount {
		group.Go(func() error {
			id := firstCustomerChain + client.ChainID(index)
			opening := client.NewOpenChain(id, netdir.DeriveOwnerKey(*w.Keyring.OwnerSeed, id).NewSigner().PublicKey(), client.ChainAccount)
			w.clients[0].SignOperation(opening, registrar)
			if _, err := w.clients[0].Submit(ctx, opening, client.SubmitOptions{}); err != nil {
				return err
			}
			for _, m := range merchants {
				if index < m.customerCount {
					w.submitPayment(w.clients[0], w.SignAsOwner(client.NewTransfer(m.id, client.Leg{Recipient: id, Amount: 20})))
				}
			}
			return nil
		})
	}
	require.NoError(w.t, group.Wait())
}

func (w *workload) scheduleMerchantPayments() {
	random, nodes := rand.New(rand.NewPCG(w.Spec.Seed, 4)), w.clients[1].ListNodes()
	for count := 0; async.Sleep(w.schedule, merchantPaymentInterval) == nil; count++ {
		m := merchants[random.IntN(len(merchants))]
		transfer := w.drawTransfer(random, m.id, (count+random.IntN(activeCustomerCount))%m.customerCount)
		w.submitters.Go(func() {
			payment := w.submitPayment(w.clients[1], transfer)
			if count%paymentsPerLookup == 0 {
				w.checkLookups(w.clients[1], payment, nodes[count/paymentsPerLookup%len(nodes)])
			}
		})
	}
}

// drawTransfer returns a payment in either direction between a merchant and a customer.
func (w *workload) drawTransfer(random *rand.Rand, merchantID client.ChainID, customerIndex int) *client.Operation {
	sender, recipient := merchantID, firstCustomerChain+client.ChainID(customerIndex)
	if random.IntN(2) == 0 {
		sender, recipient = recipient, sender
	}
	return w.SignAsOwner(client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: 1}))
}

// startChannelReaders calls GetChannels on every node until the schedule ends.
func (w *workload) startChannelReaders() {
	for index, node := range w.clients[0].ListNodes() {
		random := rand.New(rand.NewPCG(w.Spec.Seed, uint64(200+index)))
		w.submitters.Go(func() {
			for async.Sleep(w.schedule, chainReadInterval) == nil {
				m := merchants[random.IntN(len(merchants))]
				ctx, cancel := context.WithTimeout(w.schedule, chainReadTimeout)
				_ = w.recordChannels(ctx, node, m, random.Perm(m.customerCount)[:channelsPerRead], false) // The node may be unavailable.
				cancel()
			}
		})
	}
}

func (w *workload) recordChannels(ctx context.Context, node client.Node, m merchant, customerIndexes []int, isAfterDrain bool) error {
	partition := w.clients[0].Network().PartitionOf(m.id)
	if !node.HostsPartition(partition) {
		return nil
	}
	request := &cairnv1.GetChannelsRequest{Partition: uint32(partition), Options: &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL}}
	for _, index := range customerIndexes {
		customer := uint64(firstCustomerChain) + uint64(index)
		request.Queries = append(request.Queries, &cairnv1.ChannelQuery{Chain: uint64(m.id), Sender: &customer, Recipient: &customer})
	}
	response, err := w.clients[0].ConnectNode(node).GetChannels(ctx, request)
	if err != nil {
		return err
	}
	w.channels.mutex.Lock()
	defer w.channels.mutex.Unlock()
	for index, state := range response.States {
		if state.Error != nil {
			return state.Error
		}
		w.channels.reads = append(w.channels.reads, channelRead{
			nodeName: node.Name, merchant: m.id, customer: client.ChainID(*request.Queries[index].Sender),
			batchHeight: client.BatchHeight(response.Position.BatchHeight), sent: state.Sent, received: state.Received, isAfterDrain: isAfterDrain,
		})
	}
	return nil
}

// hasStreams reports whether the network numbers its messages by stream instead of by channel.
func (w *workload) hasStreams() bool {
	return w.Directory.Genesis.Committee.HasVersion(protocol.Version4)
}

// checkChannels reads all customer channels from every node of a drained network. It then
// compares the sequence numbers in these and all earlier answers with the history.
func (w *workload) checkChannels() {
	random := rand.New(rand.NewPCG(w.Spec.Seed, 5))
	for _, node := range w.clients[0].ListNodes() {
		for _, m := range merchants {
			for indexes := range slices.Chunk(random.Perm(m.customerCount), cairnv1.MaxReadItems) {
				require.NoError(w.t, w.recordChannels(w.NewContext(), node, m, indexes, true), "channels of chain %d on %s", m.id, node.Name)
			}
		}
	}
	sentHeights, unknownCounts := map[channelKey][]client.BatchHeight{}, map[channelKey]int{}
	w.forEachPayment(func(payment *loadhistory.Payment) {
		switch key := (channelKey{payment.Sender, payment.Recipient}); client.Status(payment.Status) {
		case client.StatusSent, client.StatusCredited:
			sentHeights[key] = append(sentHeights[key], payment.BatchHeight)
		case client.StatusUnknown:
			unknownCounts[key]++
		}
	})
	for _, heights := range sentHeights {
		slices.Sort(heights)
	}
	if w.hasStreams() {
		w.checkStreamLengths()
	}
	for _, read := range w.channels.reads {
		requireInRange := func(name string, actual uint64, minimum, maximum int) {
			if w.hasStreams() {
				maximum = int(actual) // A stream also numbers the messages of other chains, so checkStreamLengths has the bound.
			}
			require.True(w.t, int(actual) >= minimum && int(actual) <= maximum, "%+v: expected %s from %d to %d", read, name, minimum, maximum)
		}
		outgoing, incoming := channelKey{read.merchant, read.customer}, channelKey{read.customer, read.merchant}
		sentCount, _ := slices.BinarySearch(sentHeights[outgoing], read.batchHeight+1)
		requireInRange("sent", read.sent, sentCount, sentCount+unknownCounts[outgoing])
		minReceived := 0
		if read.isAfterDrain {
			minReceived = len(sentHeights[incoming])
		}
		requireInRange("received", read.received, minReceived, len(sentHeights[incoming])+unknownCounts[incoming])
	}
	w.t.Logf("%d channel reads agree", len(w.channels.reads))
}

// checkStreamLengths compares each read with the customer's end of the drained streams, which bounds it.
func (w *workload) checkStreamLengths() {
	type streamKey struct {
		merchant  client.ChainID
		partition client.PartitionID
	}
	ends := map[streamKey]*cairnv1.ChannelState{}
	for _, read := range w.channels.reads {
		key := streamKey{read.merchant, w.clients[0].Network().PartitionOf(read.customer)}
		if ends[key] == nil {
			query := &cairnv1.ChannelQuery{Chain: uint64(read.customer), Sender: new(uint64(read.merchant)), Recipient: new(uint64(read.merchant))}
			response, err := w.clients[0].GetChannels(w.NewContext(), key.partition, []*cairnv1.ChannelQuery{query}, client.ReadOptions{})
			require.NoError(w.t, err)
			require.Nil(w.t, response.States[0].Error)
			ends[key] = response.States[0]
		}
		end := ends[key]
		isWithinEnd := read.sent <= end.Received && read.received <= end.Sent
		isAtEnd := read.sent == end.Received && read.received == end.Sent
		require.True(w.t, isAtEnd || isWithinEnd && !read.isAfterDrain,
			"%+v: the customer's partition has received %d and sent %d", read, end.Received, end.Sent)
	}
}
