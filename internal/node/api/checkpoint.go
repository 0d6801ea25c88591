package api

import (
	"context"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// CheckpointChain implements cairnv1.CairnServiceHandler.
func (s *Server) CheckpointChain(ctx context.Context, request *cairnv1.CheckpointChainRequest) (*cairnv1.CheckpointChainResponse, error) {
	to := s.locateChain(request.Chain, takeRouting(&request.Routing))
	to.submission = true
	return routeCall(ctx, s, to, request, (*partition).checkpointChain, cairnv1.CairnServiceClient.CheckpointChain)
}

func (p *partition) checkpointChain(ctx context.Context, request *cairnv1.CheckpointChainRequest) (*cairnv1.CheckpointChainResponse, error) {
	id := protocol.ChainID(request.Chain)
	err := p.waitForCallback(ctx, func(done func(error)) { p.replica.RequestCheckpoint(id, done) })
	if err != nil {
		return nil, err
	}
	load, _, err := readState(ctx, p, nil, func(view *replica.View) (engine.CheckpointLoader, error) { return view.ReadCheckpoint(id) })
	if err != nil {
		return nil, err
	}
	latest, err := load()
	return &cairnv1.CheckpointChainResponse{
		Height:             uint64(latest.Height),
		BatchHeight:        uint64(latest.BatchHeight),
		BlockHash:          latest.BlockHash.String(),
		UnfinishedBlocks:   uint64(latest.UnfinishedBlocks),
		UnfinishedMessages: latest.UnfinishedMessages,
		SnapshotBytes:      latest.SnapshotBytes,
	}, err
}

// CheckpointPartition implements cairnv1.CairnServiceHandler.
func (s *Server) CheckpointPartition(ctx context.Context, request *cairnv1.CheckpointPartitionRequest) (*cairnv1.CheckpointPartitionResponse, error) {
	to, err := s.locatePartition(request.Partition, takeRouting(&request.Routing))
	if err != nil {
		return nil, err
	}
	to.submission = true
	return routeCall(ctx, s, to, request, (*partition).checkpointAllChains, cairnv1.CairnServiceClient.CheckpointPartition)
}

func (p *partition) checkpointAllChains(ctx context.Context, _ *cairnv1.CheckpointPartitionRequest) (*cairnv1.CheckpointPartitionResponse, error) {
	if err := p.waitForCallback(ctx, p.replica.RequestFullCheckpoint); err != nil {
		return nil, err
	}
	position, err := p.readPosition(ctx, nil)
	return &cairnv1.CheckpointPartitionResponse{BatchHeight: position.GetBatchHeight()}, err
}

// waitForCallback calls start and returns the error that it passes to done.
func (p *partition) waitForCallback(ctx context.Context, start func(done func(error))) error {
	interruption := p.watchInterruption()
	if err := p.checkServing(); err != nil {
		return err
	}
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-interruption.Done():
		return context.Cause(interruption)
	case <-ctx.Done():
		return ctx.Err()
	}
}
