package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestSentLegShowsItsRelayAndThatItMayBeRefunded(t *testing.T) {
	var output strings.Builder
	command := &cobra.Command{}
	command.Flags().Bool("json", false, "")
	command.SetOut(&output)
	leg := &cairnv1.PaymentLeg{Recipient: 2, Amount: 5, Via: new(uint64(77)), Status: cairnv1.Status_STATUS_SENT}
	require.NoError(t, printPayment(command, &client.Genesis{}, &cairnv1.Payment{Status: leg.Status, Legs: []*cairnv1.PaymentLeg{leg}}))
	require.Regexp(t, `to chain 2 via chain 77.*\n.*refunded`, output.String())
}
