package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// maxReceiptFileBytes allows for base64 and JSON around the largest receipt.
const maxReceiptFileBytes = 2 * receipt.MaxBytes

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "receipt",
		Short:   "Look up a payment by sender and ID, and save a receipt that proves it",
		Example: "  cairn receipt --network net --from 1 --id 01a3d2f0-5c00-7a11-8f3e-6b1c2d3e4f50 --output receipt.json",
		Args:    cobra.NoArgs,
	}
	sender := addDecimalFlag(command, "from", "`ID` of the paying chain")
	idText := command.Flags().String(operationIDFlag, "", "the payment's `UUID`")
	outputPath := command.Flags().String("output", "", "write the receipt to this `file`")
	var options client.ReceiptOptions
	leg := addDecimalFlag(command, "leg", "prove only the leg with this `index`, from 0; --output needs it if the payment has several")
	firstEpoch := addDecimalFlag(command, "first-epoch", "omit the committee changes before this `epoch`, which the holder must then trust")
	command.Flags().BoolVar(&options.DiscloseBlocks, "disclose-blocks", false,
		"prove the payment by whole blocks, which reveal other payments; a batch of protocol version 1 needs this")
	command.MarkFlagsMutuallyExclusive("leg", "disclose-blocks")
	requireFlags(command, "from", operationIDFlag)
	command.AddCommand(newReceiptVerifyCommand())
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, _ []string) error {
		var id client.OperationID
		if err := id.UnmarshalText([]byte(*idText)); err != nil {
			return fmt.Errorf("--id: %w", err)
		}
		if command.Flags().Changed("leg") {
			options.Leg = new(uint32(min(*leg, math.MaxUint32)))
		}
		options.FirstEpoch = uint64(*firstEpoch)
		var response *cairnv1.GetPaymentResponse
		var err error
		if *outputPath == "" && options.Leg == nil {
			response, err = network.GetPayment(ctx, client.ChainID(*sender), id)
		} else {
			response, err = network.GetReceipt(ctx, client.ChainID(*sender), id, options)
		}
		if err == nil && *outputPath != "" {
			err = config.WriteJSON(*outputPath, apiconv.MessageJSON{Message: response.Receipt}, config.PublicFileMode)
		}
		if err != nil {
			return err
		}
		return printPayment(command, network.Genesis(), response.Payment)
	})
}

func newReceiptVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a receipt offline and print what it proves",
		Long: "Check a receipt's certificates from the trust root, without contacting a node, and print what they prove.\n" +
			"A valid receipt can prove a declined or refunded payment, so read the status, the recipient and the amount.",
		Args: cobra.ExactArgs(1),
	}
	genesisPath := command.Flags().String("genesis", "", "the network's genesis `file`")
	directory := command.Flags().String("network", os.Getenv(networkVariable), "`directory` with any trusted epoch and, without --genesis, the genesis file")
	epochPath := command.Flags().String("trusted-epoch", "", "JSON `file` of an epoch record; earlier committees are then not trusted")
	addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *genesisPath == "" && *directory == "" {
			return errors.New("give the trust root with --genesis or --network")
		}
		for _, name := range []string{"genesis", "network", "trusted-epoch"} {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty, expected a path", name)
			}
		}
		genesis, err := netdir.ReadGenesis(cmp.Or(*genesisPath, filepath.Join(*directory, netdir.GenesisFile)))
		var trustedEpoch *client.EpochRecord
		if err == nil && *epochPath != "" {
			err = config.ReadJSON(*epochPath, &trustedEpoch)
		} else if err == nil && *directory != "" {
			trustedEpoch, err = readDirectoryEpoch(*directory, genesis, command.Flags().Changed("network"))
		}
		if err != nil {
			return err
		}
		payment, err := verifyReceiptFile(arguments[0], genesis, trustedEpoch)
		if err != nil {
			return fmt.Errorf("%s is not a valid receipt: %w", arguments[0], err)
		}
		return printPayment(command, genesis, payment)
	}
	return command
}

// readDirectoryEpoch returns any trusted epoch in directory, unless its genesis file is of another
// network than genesis. That is an error if the user has named the directory with a flag.
func readDirectoryEpoch(directory string, genesis *client.Genesis, isExplicit bool) (*client.EpochRecord, error) {
	if _, err := os.Stat(directory); err != nil && isExplicit {
		return nil, fmt.Errorf("--network: %w", err)
	}
	switch own, err := netdir.ReadGenesis(filepath.Join(directory, netdir.GenesisFile)); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && own.Network().ID == genesis.Network().ID:
		return netdir.ReadTrustedEpoch(directory)
	case err == nil && isExplicit:
		return nil, fmt.Errorf("--network is the directory of network %v, but --genesis is of network %v", own.Network().ID, genesis.Network().ID)
	default:
		return nil, err
	}
}

func verifyReceiptFile(path string, genesis *client.Genesis, trustedEpoch *client.EpochRecord) (*cairnv1.Payment, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxReceiptFileBytes {
		return nil, fmt.Errorf("it is larger than the limit of %d bytes", maxReceiptFileBytes)
	}
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	var parsed cairnv1.Receipt
	if err := protojson.Unmarshal(text, &parsed); err != nil {
		return nil, err
	}
	return client.VerifyReceipt(genesis, trustedEpoch, &parsed)
}

type paymentReport struct {
	ID            string         `json:"id"`
	Status        string         `json:"status"`
	DeclineReason string         `json:"decline_reason,omitempty"`
	Kind          string         `json:"kind,omitempty"`
	FirstID       string         `json:"first_id,omitempty"`
	Hold          *holdReport    `json:"hold,omitempty"`
	Sender        client.ChainID `json:"sender"`
	Height        uint64         `json:"height"`
	Time          string         `json:"time"`
	Legs          []legReport    `json:"legs,omitempty"`
}

type legReport struct {
	Index     uint32          `json:"index"`
	Recipient client.ChainID  `json:"recipient"`
	Amount    client.Amount   `json:"amount"`
	Via       *client.ChainID `json:"via,omitempty"`
	Reference []byte          `json:"reference,omitempty"`
	Status    string          `json:"status"`
	Steps     []stepReport    `json:"steps,omitempty"`
}

type stepReport struct {
	Kind   string         `json:"kind"`
	Chain  client.ChainID `json:"chain"`
	Height uint64         `json:"height"`
	Time   string         `json:"time"`
}

func printPayment(command *cobra.Command, genesis *client.Genesis, payment *cairnv1.Payment) error {
	report := paymentReport{
		ID: payment.Id, Status: apiconv.FormatEnum(payment.Status, "STATUS_"), DeclineReason: payment.DeclineReason,
		Sender: client.ChainID(payment.Sender), Height: payment.BlockHeight, Time: formatTimestamp(payment.TimestampMs),
		Kind: apiconv.FormatEnum(payment.Kind, "OPERATION_KIND_"), FirstID: payment.FirstId,
	}
	if payment.Hold != nil {
		report.Hold = new(describeHold(payment.Hold))
	}
	for _, leg := range payment.Legs {
		var steps []stepReport
		for _, step := range leg.Steps {
			steps = append(steps, stepReport{
				apiconv.FormatEnum(step.Kind, "ENTRY_KIND_"), client.ChainID(step.Chain), step.BlockHeight, formatTimestamp(step.TimestampMs),
			})
		}
		report.Legs = append(report.Legs, legReport{
			leg.Index, client.ChainID(leg.Recipient), client.Amount(leg.Amount), (*client.ChainID)(leg.Via), leg.Reference,
			apiconv.FormatEnum(leg.Status, "STATUS_"), steps,
		})
	}
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "id\t%s\nstatus\t%s\n", report.ID, strings.TrimSuffix(report.Status+": "+report.DeclineReason, ": "))
		fmt.Fprintf(output, "executed\t%s on chain %d at height %d\n", report.Time, report.Sender, report.Height)
		if payment.Kind != cairnv1.OperationKind_OPERATION_KIND_TRANSFER {
			fmt.Fprintf(output, "kind\t%s\n", report.Kind)
		}
		if report.FirstID != "" {
			fmt.Fprintf(output, "no effect\toperation %s has used its idempotency key\n", report.FirstID)
		}
		if hold := report.Hold; hold != nil {
			fmt.Fprintf(output, "hold\t%s\n", hold.ID)
			for _, leg := range hold.Legs {
				fmt.Fprintf(output, "  not paid\t%s for chain %d, reference %q, until %s\n",
					formatAmount(genesis, uint64(leg.Amount)), leg.Recipient, leg.Reference, hold.Deadline)
			}
		}
		for _, leg := range report.Legs {
			route := fmt.Sprintf("to chain %d", leg.Recipient)
			if leg.Via != nil {
				route += fmt.Sprintf(" via chain %d", *leg.Via)
			}
			fmt.Fprintf(output, "leg %d\t%s %s, reference %q: %s\n", leg.Index, formatAmount(genesis, uint64(leg.Amount)), route, leg.Reference, leg.Status)
			if leg.Status == string(client.StatusSent) {
				fmt.Fprintln(output, "  no credit\tthis receipt does not prove that the money arrived; it may be in transit or refunded")
			}
			for _, step := range leg.Steps {
				fmt.Fprintf(output, "  %s\t%s on chain %d at height %d\n", step.Kind, step.Time, step.Chain, step.Height)
			}
		}
	})
}
