package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

type controlsReport struct {
	RecordBytes         uint64           `json:"record_bytes,string"`
	UnpaidBytesPerHour  uint64           `json:"unpaid_bytes_per_hour,string"`
	PlaceholdersPerHour uint64           `json:"placeholders_per_hour,string"`
	LiveKeys            uint64           `json:"live_keys,string,omitempty"`
	HoldBytes           uint64           `json:"hold_bytes,string,omitempty"`
	SubscriptionPolicy  string           `json:"subscription_policy"`
	ApprovedSubscribers []client.ChainID `json:"approved_subscribers,omitempty"`
}

func newChainControlsCommand() *cobra.Command {
	command := &cobra.Command{Use: "controls ID", Short: "Show a chain's quotas, subscription policy and approved subscribers", Args: cobra.ExactArgs(1)}
	return withChainRead(command, func(ctx context.Context, read chainRead, _ []string) error {
		response, err := read.GetChain(ctx, read.id, read.options)
		if err != nil {
			return err
		}
		quota := response.Chain.GetQuota()
		report := controlsReport{
			RecordBytes: quota.GetRecordBytes(), UnpaidBytesPerHour: quota.GetUnpaidBytesPerHour(), PlaceholdersPerHour: quota.GetPlaceholdersPerHour(),
			LiveKeys: quota.GetLiveKeys(), HoldBytes: quota.GetHoldBytes(),
			SubscriptionPolicy: apiconv.FormatEnum(response.Chain.SubscriptionPolicy, "SUBSCRIPTION_POLICY_"),
		}
		for _, approved := range response.Chain.ApprovedSubscribers {
			report.ApprovedSubscribers = append(report.ApprovedSubscribers, client.ChainID(approved))
		}
		return printResult(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "record bytes\t%d\nunpaid bytes per hour\t%d\n", report.RecordBytes, report.UnpaidBytesPerHour)
			if report.LiveKeys > 0 { // Protocol version 4 has no placeholders.
				fmt.Fprintf(output, "live keys\t%d\nhold bytes\t%d\n", report.LiveKeys, report.HoldBytes)
			} else {
				fmt.Fprintf(output, "placeholders per hour\t%d\n", report.PlaceholdersPerHour)
			}
			fmt.Fprintf(output, "subscription policy\t%s\napproved subscribers\t%v\n", report.SubscriptionPolicy, report.ApprovedSubscribers)
		})
	})
}

func newChainQuotaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "quota ID",
		Short: "Change a chain's quotas with the keyring's registrar key; omitted ones stay as they are",
		Args:  cobra.ExactArgs(1),
	}
	var recordBytes, unpaidBytes, holdBytes config.ByteSize
	command.Flags().TextVar(&recordBytes, "record-bytes", recordBytes, "total `bytes` of the chain's records, such as 64MiB")
	command.Flags().TextVar(&unpaidBytes, "unpaid-bytes-per-hour", unpaidBytes, "`bytes` of operations that move no money")
	command.Flags().TextVar(&holdBytes, "hold-bytes", holdBytes, "total `bytes` of the chain's open holds, at most 1MiB")
	hideDefaults(command.Flags(), "record-bytes", "unpaid-bytes-per-hour", "hold-bytes")
	liveKeys := addDecimalFlag(command, "live-keys", "`number` of idempotency keys in use at once")
	placeholders := addDecimalFlag(command, "placeholders-per-hour", "`number` of unopened chains paid and new publishers contacted")
	command.MarkFlagsOneRequired("record-bytes", "unpaid-bytes-per-hour", "placeholders-per-hour", "live-keys", "hold-bytes")
	addOperationIDFlag(command)
	return withConnection(command, operationTimeout, func(ctx context.Context, network *connection, arguments []string) error {
		id, err := parseChainID(arguments[0])
		if err != nil {
			return err
		}
		quota := client.Quota{
			RecordBytes: uint64(recordBytes), UnpaidBytesPerHour: uint64(unpaidBytes), PlaceholdersPerHour: uint64(*placeholders),
			LiveKeys: uint64(*liveKeys), HoldBytes: uint64(holdBytes),
		}
		for name, limit := range map[string]uint64{
			"record-bytes": quota.RecordBytes, "unpaid-bytes-per-hour": quota.UnpaidBytesPerHour, "placeholders-per-hour": quota.PlaceholdersPerHour,
			"live-keys": quota.LiveKeys, "hold-bytes": quota.HoldBytes,
		} {
			if command.Flags().Changed(name) && limit == 0 {
				return fmt.Errorf("--%s is 0, expected at least 1", name)
			}
		}
		registrar, err := network.findRegistrarKey()
		if err != nil {
			return err
		}
		return network.submitOperation(ctx, client.NewSetQuota(id, quota), registrar, client.SubmitOptions{})
	})
}

func (c *connection) findRegistrarKey() (netdir.PrivateKey, error) {
	keyring, err := netdir.OpenKeyring(c.directory.Path)
	if err != nil {
		return netdir.PrivateKey{}, err
	}
	return keyring.FindRegistrarKey()
}

func newChainSubscribersCommand() *cobra.Command {
	return newCommandGroup("subscribers", "Choose who receives a chain's events",
		newTargetCommand("approve ID SUBSCRIBER", "Let a chain subscribe", client.NewApproveSubscriber),
		newTargetCommand("remove ID SUBSCRIBER", "End a chain's subscription and its approval", client.NewRemoveSubscriber),
		newOwnerCommand("policy ID open|approved", "Accept every new subscriber, or only approved ones",
			func(id client.ChainID, arguments []string) (*client.Operation, error) {
				for _, policy := range []client.SubscriptionPolicy{client.SubscriptionsOpen, client.SubscriptionsApproved} {
					if arguments[1] == policy.String() {
						return client.NewSetSubscriptionPolicy(id, policy), nil
					}
				}
				return nil, fmt.Errorf("policy is %q, expected open or approved", arguments[1])
			}),
	)
}
