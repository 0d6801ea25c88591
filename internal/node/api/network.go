package api

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetNetwork implements cairnv1.CairnServiceHandler.
func (s *Server) GetNetwork(context.Context, *cairnv1.GetNetworkRequest) (*cairnv1.GetNetworkResponse, error) {
	genesis := s.config.Genesis
	genesisJSON, err := json.Marshal(genesis)
	if err != nil {
		return nil, fmt.Errorf("encode the genesis file: %w", err)
	}
	response := &cairnv1.GetNetworkResponse{
		NetworkId:      s.network.ID.String(),
		Name:           genesis.Name,
		Currency:       genesis.Currency,
		Scale:          uint32(genesis.Scale),
		PartitionCount: uint32(s.network.PartitionCount),
		OperationTtlMs: s.network.OperationTTL.Milliseconds(),
		Committee:      apiconv.DescribeCommittee(s.config.Verifier.LatestEpoch()),
		Self:           apiconv.DescribeNode(s.config.Self),
		GenesisJson:    string(genesisJSON),
		TimeMs:         time.Now().UnixMilli(),
	}
	for _, endpoint := range s.pool.ListEndpoints() {
		response.Nodes = append(response.Nodes, apiconv.DescribeNode(endpoint.Node))
	}
	return response, nil
}

// ListEpochChanges implements cairnv1.CairnServiceHandler.
func (s *Server) ListEpochChanges(_ context.Context, request *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	changes, isComplete := s.config.Verifier.ListChangesFrom(protocol.Epoch(request.AfterEpoch))
	if !isComplete {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED,
			"this node trusts epoch %d, and lacks the committee change that ends epoch %d", s.config.Verifier.GetTrustRoot().Epoch, request.AfterEpoch)
	}
	response := &cairnv1.ListEpochChangesResponse{}
	for _, change := range protocol.LimitEpochChanges(changes, maxEpochChanges) {
		response.Changes = append(response.Changes,
			&cairnv1.EpochChange{Committee: apiconv.DescribeCommittee(&change.Block.FindCommitteeChange().Record), Proof: codec.Encode(change)})
	}
	for _, statement := range s.config.Verifier.ListResumeStatements() {
		response.ResumeStatements = append(response.ResumeStatements, codec.Encode(statement))
	}
	return response, nil
}
