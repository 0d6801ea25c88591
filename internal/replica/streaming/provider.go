package streaming

import "github.com/corvane-pay/cairn/internal/protocol"

// provider answers the requests of its own validator's nodes. A request says what its sender has, and is answered
// once, so there is no session to resume after a loss, a restart or a change of leader.
type provider struct {
	*node
	// waiting holds, by destination, nil or the latest request for which there is no news yet.
	waiting []*request
}

func newProvider(shared *node) *provider {
	return &provider{node: shared, waiting: make([]*request, shared.countPartitions())}
}

func (p *provider) handleRequest(_ protocol.PublicKey, received *request) error {
	if err := p.checkPartition(received.partition); err != nil {
		return err
	}
	if received.shouldWait {
		p.waiting[received.partition] = received
	}
	if isAnswered := received.shouldWait && p.answerIfNews(received); received.isPoll && !isAnswered {
		p.sendDelivery(received)
	}
	return nil
}

func (p *provider) answerWaitingRequests() {
	for _, waiting := range p.waiting {
		if waiting != nil {
			p.answerIfNews(waiting)
		}
	}
}

func (p *provider) answerIfNews(waiting *request) bool {
	hasNews := p.Streams.HasNews(&p.tip.Header, waiting.partition, &waiting.Request)
	if hasNews {
		p.waiting[waiting.partition] = nil
		p.sendDelivery(waiting)
	}
	return hasNews
}

func (p *provider) sendDelivery(answered *request) {
	// A header from before version 4, or of genesis, commits to no stream.
	if header := &p.tip.Header; header.Height == 0 || !header.HasVersion(protocol.Version4) {
		return
	}
	kind := kindDelivery
	if answered.isRelayed {
		kind = kindRelayedDelivery
	}
	const typicalProofBytes = 4096
	congestion := p.GetCongestion()
	delivery := p.Streams.BuildDelivery(p.tip, &congestion, answered.partition, &answered.Request)
	payload := append(make([]byte, 0, typicalProofBytes+len(delivery.Range.Contents)), byte(kind))
	p.Send(p.Self, answered.partition, delivery.AppendTo(payload))
}
