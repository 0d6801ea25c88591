package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const operationIDFlag = "id"

// operationReport is the output of every command that submits an operation.
type operationReport struct {
	ID            protocol.OperationID `json:"id"`
	Status        client.Status        `json:"status"`
	Chain         client.ChainID       `json:"chain"`
	Height        uint64               `json:"height,omitempty"`
	BatchHeight   uint64               `json:"batch_height,omitempty"`
	DeclineReason string               `json:"decline_reason,omitempty"`
	Error         *errorReport         `json:"error,omitempty"`
	// Repeated reports that the operation had no effect, and that ID and Status are those of an earlier one with its idempotency key.
	Repeated bool `json:"repeated,omitempty"`
	// CreditUnknown reports that no reachable node can tell any more whether that payment was credited or refunded.
	CreditUnknown bool `json:"credit_unknown,omitempty"`
	// FirstID is that earlier operation after a "key_conflict".
	FirstID protocol.OperationID `json:"first_id,omitzero"`
	// Legs is set for a capture, a closure and a partially refunded transfer, after the wait for credits.
	Legs []legReport `json:"legs,omitempty"`
}

type errorReport struct {
	Reason    string `json:"reason"`
	Effect    string `json:"effect"`
	Retryable bool   `json:"retryable"`
	Message   string `json:"message"`
}

// addOperationIDFlag adds the --id flag that submitOperation reads.
func addOperationIDFlag(command *cobra.Command) {
	command.Flags().String(operationIDFlag, "", "the operation's `UUID` (version 7); repeat it to retry safely (default: a new one)")
}

// submitAsOwner is submitOperation with the keyring's key for the operation's chain.
func (c *connection) submitAsOwner(ctx context.Context, operation *client.Operation, options client.SubmitOptions) error {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return err
	}
	switch key, err := netclient.FindOwnerKey(ctx, c, keyring, operation.Chain); {
	case errors.Is(err, client.ErrPermissionDenied): // The token may submit, but not read the owner.
		return c.submitWithKeys(ctx, operation, keyring.ListOwnerKeys(operation.Chain), options)
	case err != nil:
		return err
	default:
		return c.submitOperation(ctx, operation, key, options)
	}
}

// findOwnerKey returns the keyring's key for chain.
func (c *connection) findOwnerKey(ctx context.Context, chain client.ChainID) (netdir.PrivateKey, error) {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return netdir.PrivateKey{}, err
	}
	return netclient.FindOwnerKey(ctx, c, keyring, chain)
}

// applyOperationID gives operation the value of --id, if that flag is set.
func (c *connection) applyOperationID(operation *client.Operation) error {
	if flag := c.command.Flag(operationIDFlag); flag.Changed {
		if err := operation.ID.UnmarshalText([]byte(flag.Value.String())); err != nil {
			return fmt.Errorf("--id: %w", err)
		}
	}
	return nil
}

// submitOperation signs and submits operation, and prints the result. It returns an
// error unless the operation had its full effect.
func (c *connection) submitOperation(ctx context.Context, operation *client.Operation, key netdir.PrivateKey, options client.SubmitOptions) error {
	return c.submitWithKeys(ctx, operation, []netdir.PrivateKey{key}, options)
}

// submitWithKeys is submitOperation with the first of keys whose signature the network accepts.
// All attempts have one ID, so the operation executes at most once.
func (c *connection) submitWithKeys(ctx context.Context, operation *client.Operation, keys []netdir.PrivateKey, options client.SubmitOptions) error {
	err := c.applyOperationID(operation)
	if err != nil {
		return err
	}
	var result client.Result
	for _, key := range keys {
		signed := *operation
		c.SignOperation(&signed, key.NewSigner())
		if result, err = c.Submit(ctx, &signed, options); !errors.Is(err, client.ErrInvalidSignature) {
			break
		}
	}
	report := describeResult(operation, result)
	if result.IsRepeat() && result.Status == client.StatusSent && errors.Is(err, client.ErrOutcomeUnknown) {
		printProgress(c.command, "No reachable node has the history that shows whether the first payment was credited or refunded.")
		report.CreditUnknown, err = true, nil
	}
	switch failure := cairnv1.ConvertError(err); {
	case failure != nil:
		report.Error = &errorReport{
			apiconv.FormatEnum(failure.Reason, "ERROR_REASON_"), apiconv.FormatEnum(failure.Effect, "ERROR_EFFECT_"), failure.Retryable, failure.Message,
		}
		err = fmt.Errorf("%w (%s)", err, explainEffect(failure, result.Status, operation))
		if failure.Is(client.ErrHoldNotOpen) {
			err = fmt.Errorf(`%w; an earlier capture may have paid it, which "cairn statement %d --events" shows`, err, operation.Chain)
		}
		if failure.Is(client.ErrExpired) || failure.Reason == cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST {
			err = errors.Join(err, c.checkLocalClock(ctx, operation.Chain))
		}
		if failure.Is(client.ErrInvalidSignature) {
			err = errors.Join(err, c.checkNetworkID(ctx))
		}
	case result.DeclineReason == protocol.ResultKeyConflict.String():
		err = fmt.Errorf("operation %v was declined: %s: operation %v has used the idempotency key with other fields", report.ID, result.DeclineReason, result.FirstID)
	case result.DeclineReason == protocol.ResultHoldExceeded.String():
		err = fmt.Errorf(`operation %v was declined: %s: the hold stays open; give one --amount for each leg, at most what "cairn hold list %d" shows`,
			report.ID, result.DeclineReason, operation.Chain)
	case result.Status == client.StatusRefunded && operation.Kind == protocol.OperationCloseChain:
		err = fmt.Errorf("chain %d is closed, but chain %d has refunded the sweep; repeat the command with another --sweep-to", operation.Chain, operation.Target)
	case result.Status == client.StatusDeclined:
		err = fmt.Errorf("operation %v was declined: %s", report.ID, result.DeclineReason)
	case result.Status == client.StatusRefunded:
		err = fmt.Errorf("payment %v was refunded: its recipient or relay has not been opened or is closed", report.ID)
	case result.Status == client.StatusPartiallyRefunded:
		err = fmt.Errorf("payment %v was partially refunded, because a recipient or relay has not been opened or is closed: "+
			"pay only the refunded legs again", report.ID)
	}
	outputErr := printResult(c.command, report, func(output io.Writer) {
		fmt.Fprintf(output, "id\t%v\nstatus\t%s\n", report.ID, report.Status)
		if report.Repeated {
			fmt.Fprintln(output, "repeated\tthis is the first operation with the idempotency key; the command had no further effect")
		}
		if report.Height > 0 {
			fmt.Fprintf(output, "block\theight %d of chain %d, in batch %d\n", report.Height, report.Chain, report.BatchHeight)
		}
		for _, leg := range report.Legs {
			fmt.Fprintf(output, "leg %d\t%s to chain %d: %s\n", leg.Index, formatAmount(c.Genesis(), uint64(leg.Amount)), leg.Recipient, leg.Status)
		}
	})
	if outputErr != nil {
		outputErr = fmt.Errorf("operation %v is %s, but its result could not be printed: %w", report.ID, report.Status, outputErr)
	}
	return errors.Join(err, outputErr)
}

// checkNotClosed refuses a new operation that would later pay a closed chain among ids. It only warns
// about one that may be a retry, whose first result must still be reported.
func (c *connection) checkNotClosed(ctx context.Context, ids ...client.ChainID) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	states, err := c.readChainKinds(ctx, ids)
	if err != nil { // The operation does not need the partitions of ids, and a refund protects its money.
		printProgress(c.command, "Warning: cannot check whether chains %v are closed: %v", ids, err)
	}
	for _, id := range ids {
		if !states[id].GetClosed() {
			continue
		}
		if flags := c.command.Flags(); !flags.Changed(operationIDFlag) && !flags.Changed("idempotency-key") {
			return fmt.Errorf("chain %d is closed, so it would refund the money; nothing was submitted", id)
		}
		printProgress(c.command, "Warning: chain %d is closed, and refunds what it is paid from now on.", id)
	}
	return nil
}

// describeResult returns the report of operation, without its error.
func describeResult(operation *client.Operation, result client.Result) operationReport {
	report := operationReport{ID: operation.ID, Status: result.Status, Chain: operation.Chain, DeclineReason: result.DeclineReason}
	if report.Repeated = result.IsRepeat(); report.Repeated {
		report.ID = result.FirstID // The result's block is not that of this operation.
	} else {
		report.Height, report.BatchHeight = uint64(result.BlockHeight), uint64(result.BatchHeight)
		report.FirstID = result.FirstID
	}
	if operation.Kind.HasPayout() {
		report.Legs = describeLegs(result.Payout, result.Credits)
	} else if result.Status == client.StatusPartiallyRefunded {
		report.Legs = describeLegs(operation.Legs, result.Credits)
	}
	return report
}

// describeLegs returns those of legs that have credits, with their statuses.
func describeLegs(legs []client.Leg, credits []*cairnv1.CreditResult) []legReport {
	reports := make([]legReport, len(credits))
	for index, credit := range credits {
		leg := &legs[index]
		reports[index] = legReport{
			Index: uint32(index), Recipient: leg.Recipient, Amount: leg.Amount, Reference: leg.Reference,
			Status: apiconv.FormatEnum(credit.Status, "STATUS_"),
		}
		if leg.HasVia {
			reports[index].Via = &leg.Via
		}
	}
	return reports
}

// checkNetworkID returns an error if the nodes have another network ID than the genesis file, because signatures cover that ID.
func (c *connection) checkNetworkID(ctx context.Context) error {
	if err := c.DiscoverNodes(ctx); errors.Is(err, client.ErrInvalidProof) {
		return fmt.Errorf("genesis.json is edited or belongs to another network: %w", err)
	}
	return nil // The caller reports the operation's own error.
}

// checkLocalClock returns an error if this machine's clock, which new operation IDs carry, differs from certified time.
func (c *connection) checkLocalClock(ctx context.Context, chain client.ChainID) error {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	certificate, err := c.GetCertificate(ctx, c.Network().PartitionOf(chain), client.ReadOptions{})
	if err != nil {
		return nil // The caller reports the operation's own error.
	}
	return describeClockOffset(time.Since(certificate.Header.Timestamp.Time()), c.Network().MaxClockSkew)
}

func describeClockOffset(offset, maxClockSkew time.Duration) error {
	if offset.Abs() <= 2*maxClockSkew {
		return nil
	}
	direction := "ahead of"
	if offset < 0 {
		direction = "behind"
	}
	return fmt.Errorf("this machine's clock is %v %s the network's, and operation IDs carry its time: synchronize it with NTP", offset.Abs().Round(time.Second), direction)
}

func explainEffect(failure *client.Error, status client.Status, operation *client.Operation) string {
	switch {
	case status == client.StatusSent:
		return fmt.Sprintf("the payment was sent and will be delivered; repeat the command with --id %v to keep waiting", operation.ID)
	case operation.Idempotency != nil && !failure.Is(client.ErrInvalidRequest): // No error says whether an earlier operation has used the key.
		return "retry only with the same --idempotency-key"
	case failure.Effect == client.EffectFinal:
		return "final: this operation will never execute"
	case failure.Effect == client.EffectNotApplied:
		return "not applied"
	default:
		return fmt.Sprintf("the outcome is unknown: retry only with --id %v", operation.ID)
	}
}
