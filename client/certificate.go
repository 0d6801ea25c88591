package client

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Certificate is a batch header with a quorum of votes.
type Certificate = protocol.Certificate

// GetCertificate returns the certificate of a recent batch of partition.
func (c *Client) GetCertificate(ctx context.Context, partition PartitionID, options ReadOptions) (*Certificate, error) {
	response, err := readState(ctx, c, partition, options,
		func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetChannelsResponse, error) {
			common.IncludeProof = true
			return service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(partition), Options: common})
		}, nil)
	if err != nil {
		return nil, err
	}
	return c.decodeCertificate(ctx, response.GetPosition().GetCertificate(), partition, response.GetPosition().GetBatchHeight())
}
