package api

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestCertificateWithInvalidVotesIsLeftToAnotherNode(t *testing.T) {
	f := newReadFixture(t)
	committee, p := f.committee, f.partition
	batch := committee.CertifyBatch(protocol.Header{Height: 1, ReplayFrom: 1, Timestamp: protocol.NewTimestamp(f.scheduler.Now())},
		&protocol.Body{Blocks: []protocol.Block{{Chain: 7, Height: 1}}})
	for name, respond := range map[string]func() (any, error){
		"block proof":     func() (any, error) { return p.encodeBlockProof(batch.ProveBlock(0)) },
		"canonical batch": func() (any, error) { return p.describeBatch(v3.WrapBatch(batch), cairnv1.Encoding_ENCODING_CANONICAL) },
		"decoded batch": func() (any, error) {
			return p.describeBatch(v3.WrapBatch(batch), cairnv1.Encoding_ENCODING_UNSPECIFIED)
		},
		"position": func() (any, error) {
			return p.describePosition(batch.Certificate, &cairnv1.ReadOptions{IncludeProof: true})
		},
	} {
		_, err := respond()
		require.NoError(t, err, name)
		batch.Certificate.Votes[0].Signature[0]++
		_, err = respond()
		require.True(t, isNodeFailure(convertError(err)), "%s: error %v", name, err)
		batch.Certificate.Votes[0].Signature[0]--
	}
}

func TestReleasedBatchIsReportedAsPruned(t *testing.T) {
	p := newReadFixture(t).partition
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_PRUNED, convertError(p.convertLogError(1, errors.Join(storage.ErrReleased, storage.ErrCorrupt))))
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, convertError(p.convertLogError(1, storage.ErrCorrupt)))
}
