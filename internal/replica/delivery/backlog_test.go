package delivery

import (
	"math/rand/v2"
	"testing"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// BenchmarkBacklog measures the index, which every node updates. Each message is acknowledged three batches later.
func BenchmarkBacklog(b *testing.B) {
	const messageCount, ackDelayBatches = 1000, 3
	committee := protocoltest.NewCommittee(4, 1)
	loop := eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()).NewLoop()
	service := Start(Config{
		Verifier: committee.NewVerifier(b), Loop: loop, Options: DefaultOptions(), Send: func(protocol.PublicKey, protocol.PartitionID, []byte) {},
	}, committee.Genesis.Certificate(0), nil)
	var batches [64]protocol.CertifiedBatch
	for index := range batches {
		batches[index].Certificate, batches[index].Body = &protocol.Certificate{}, &protocol.Body{}
	}
	for index := range batches {
		messages, later := make([]protocol.Message, messageCount), batches[(index+ackDelayBatches)%len(batches)].Body
		for messageIndex := range messages {
			messages[messageIndex] = protocol.Message{Sender: protocol.ChainID(rand.Uint64()), Sequence: 1}
			later.IncomingAcks = append(later.IncomingAcks, identifyMessage(&messages[messageIndex]))
		}
		batches[index].Summary = &protocol.Summary{Bundles: []protocol.Bundle{{Messages: messages}}}
	}
	for height := 1; b.Loop(); height++ {
		batch := &batches[height%len(batches)]
		batch.Certificate.Header.Height = protocol.BatchHeight(height)
		service.updateBacklog(batch)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*messageCount), "ns/message")
}
