package clientapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestCommandsAndNodesRefuseUnsafeOwnerKeys(t *testing.T) {
	n := startNetwork(t, nil)
	service := n.connectNode(n.ListNodes()[0])
	for cause, key := range map[string]client.PublicKey{"small order": {1}, "not a point": {2}} {
		n.requireFailure("chain change-owner 5 --owner "+key.FormatWithPrefix(), cause)
		n.requireFailure("chain open 500 --owner "+key.FormatWithPrefix(), cause)
		n.requireFailure("chain open --file "+writeFile(t, "id,owner\n500,"+strings.ToUpper(key.FormatWithPrefix())+"\n"), cause)

		operation := n.signOperation(client.NewChangeOwner(5, key))
		response, err := service.Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{
			{Operation: apiconv.DescribeOperation(operation)}, {EncodedOperation: codec.Encode(operation)},
		}})
		require.NoError(t, err)
		require.Len(t, response.Results, 2)
		for _, result := range response.Results {
			require.ErrorIs(t, result.Error, client.ErrInvalidRequest)
			require.ErrorContains(t, result.Error, cause)
		}
	}
	n.requireStatus(client.StatusCredited, client.NewTransfer(5, client.Leg{Recipient: 6, Amount: 1}))
}
