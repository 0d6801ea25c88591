package loadgen

import (
	"context"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// Forgery is a way to give a transfer an invalid signature.
type Forgery string

// The kinds of Forgery. Each signature is well formed, so only its verification detects it.
const (
	ForgeryWrongKey      Forgery = "the signature of another key"
	ForgeryChangedAmount Forgery = "an amount that was changed after signing"
	ForgeryChangedID     Forgery = "the signature of another operation ID"
)

// Forgeries lists every Forgery.
var Forgeries = [...]Forgery{ForgeryWrongKey, ForgeryChangedAmount, ForgeryChangedID}

// SubmitForgery submits payment with an invalid signature, on the stream that carries
// its sender's genuine payments. A correct network returns client.ErrInvalidSignature.
func (t *Target) SubmitForgery(ctx context.Context, payment *Payment, forgery Forgery) (client.Result, error) {
	signer, err := t.findSigner(payment.Sender)
	if err != nil {
		return client.Result{}, err
	}
	network, operation := t.selectClient(payment.Sender), client.NewTransfer(payment.Sender, payment.Leg)
	network.SignOperation(operation, signer)
	switch forgery {
	case ForgeryWrongKey:
		network.SignOperation(operation, netdir.GenerateKey().NewSigner())
	case ForgeryChangedAmount:
		operation.Legs[0].Amount++
	case ForgeryChangedID:
		operation.ID = client.NewOperationID()
	}
	return network.Submit(ctx, operation, client.SubmitOptions{SkipRecipientCheck: payment.RecipientIsOpen})
}
