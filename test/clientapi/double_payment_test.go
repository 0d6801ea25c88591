package clientapi

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// postJSON calls a unary method on the first node, and returns the HTTP status code and the response body.
func (n *testNetwork) postJSON(method, body string) (int, string) {
	n.t.Helper()
	url := "http://" + n.ListNodes()[0].Addresses.API + "/cairn.v1.CairnService/" + method
	request, err := http.NewRequestWithContext(n.ctx, http.MethodPost, url, strings.NewReader(body))
	require.NoError(n.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	require.NoError(n.t, err)
	return response.StatusCode, string(responseBody)
}

func TestOmittedSenderGetsNoFinalAnswer(t *testing.T) {
	n := startNetwork(t, nil)
	expiredID := protocol.NewOperationID(time.Now().Add(-time.Hour))

	statusCode, body := n.postJSON("GetPayment", fmt.Sprintf(`{"id": "%v"}`, expiredID))
	require.Equal(t, http.StatusBadRequest, statusCode)
	require.Contains(t, body, "sender is required")
	_, body = n.postJSON("GetPayment", fmt.Sprintf(`{"sender": 0, "id": "%v"}`, expiredID))
	require.Contains(t, body, "chain 0 did not execute")
	_, err := n.client.GetPayment(n.ctx, 0, expiredID)
	require.ErrorIs(t, err, client.ErrExpired)

	// In the binary encoding, a client without the optional fields omits chain 0.
	transfer := client.NewTransfer(0, client.Leg{Recipient: 2, Amount: 1})
	n.requireStatus(client.StatusCredited, transfer)
	for _, member := range n.ListValidatorNodes(0) { // One of the two forwards the search.
		service := n.connectNode(member)
		_, err = service.GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Id: expiredID.String()})
		require.ErrorIs(t, cairnv1.ConvertError(err), client.ErrInvalidRequest)
		_, err = service.FindBlock(n.ctx, &cairnv1.FindBlockRequest{OperationId: expiredID[:]})
		require.ErrorIs(t, cairnv1.ConvertError(err), client.ErrInvalidRequest)
		n.waitUntil(func() bool {
			response, _ := service.GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Id: transfer.ID.String()})
			return response.GetPayment().GetStatus() == cairnv1.Status_STATUS_CREDITED
		})
	}
}

func TestPartiallyRefundedTransferHasItsOwnStatus(t *testing.T) {
	n := startNetwork(t, nil)
	transfer := n.signOperation(client.NewTransfer(1, client.Leg{Recipient: unopenedChain, Amount: 970}, client.Leg{Recipient: 2, Amount: 30}))
	result, err := n.client.Submit(n.ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
	require.NoError(t, err)
	require.EqualValues(t, "partially_refunded", result.Status)
	require.Equal(t, cairnv1.Status_STATUS_REFUNDED, result.Credits[0].Status)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Credits[1].Status)
	n.requireStatus(client.StatusRefunded, client.NewTransfer(4, transfer.Legs[0], transfer.Legs[0]))

	encoded := base64.StdEncoding.EncodeToString(codec.Encode(transfer))
	_, body := n.postJSON("Submit", `{"submissions": [{"encodedOperation": "`+encoded+`", "wait": "WAIT_CREDITED"}]}`)
	var response struct{ Results []map[string]any }
	require.NoError(t, json.Unmarshal([]byte(body), &response))
	require.Equal(t, "STATUS_PARTIALLY_REFUNDED", response.Results[0]["status"])
	require.Len(t, response.Results[0]["credits"], 2)
	require.NotContains(t, response.Results[0], "repeated", "no node knows which of two concurrent submissions was the first")

	n.waitUntilDrained()
	id := transfer.ID.String()
	_, body = n.postJSON("GetPayment", `{"sender": 1, "id": "`+id+`"}`)
	require.Contains(t, body, "STATUS_PARTIALLY_REFUNDED")
	n.requireReport("receipt --from 1 --id "+id, 0, `{"status": "partially_refunded"}`)

	// A payroll is refused unless every recipient is open, so only the repetition of a transfer can end this way.
	n.requireReport("chain open 999", 0, `{"status": "sent"}`)
	payroll := "payroll --from 1 --id " + id + " " + writeFile(t, "recipient,amount\n999,970\n2,30\n")
	n.requireReport(payroll, 1, `{"status": "partially_refunded", "legs": [
		{"index": 0, "recipient": "999", "amount": "970", "status": "refunded"},
		{"index": 1, "recipient": "2", "amount": "30", "status": "credited"}]}`)
	n.requireFailure(payroll, "pay only the refunded legs again")
}
