package clientapi

import (
	"encoding/csv"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

// runCommand returns the standard output, the standard error and the exit code of a command line.
func (n *testNetwork) runCommand(line string) (stdout, stderr string, exitCode int) {
	return harness.RunCommand(n.ctx, append(strings.Fields(line), "--network", n.Path)...)
}

// requireReport runs a command with --json and requires its output to include the fields of expected.
func (n *testNetwork) requireReport(line string, expectedExitCode int, expected string) (report map[string]any) {
	n.t.Helper()
	stdout, stderr, exitCode := n.runCommand(line + " --json")
	require.Equal(n.t, expectedExitCode, exitCode, stderr)
	var expectedFields map[string]any
	require.NoError(n.t, errors.Join(json.Unmarshal([]byte(stdout), &report), json.Unmarshal([]byte(expected), &expectedFields)), stderr)
	require.Subset(n.t, report, expectedFields)
	return report
}

func (n *testNetwork) requireFailure(line, expectedCause string) {
	n.t.Helper()
	_, stderr, exitCode := n.runCommand(line)
	require.Equal(n.t, 1, exitCode)
	require.Contains(n.t, stderr, expectedCause)
}

// waitUntilDrained returns when every node has applied every ack, and so every credit.
func (n *testNetwork) waitUntilDrained() {
	for _, member := range n.client.ListNodes() {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.ctx, member)
			return err == nil && status.Partitions[0].Ledger.OutboxMessages == 0
		})
	}
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestPayrollReceiptAndStatement(t *testing.T) {
	n := startNetwork(t, nil)
	n.setFaults(n.ListNodes(), fault.Settings{HoldDelivery: true})
	payroll := "payroll --from 1 " + writeFile(t, "\ufeffMarch\r\n\r\nRecipient;Amount;Reference;Via\r\n2;12,50;=1+1;\r\n4;7;bonus;3\r\n")
	n.requireFailure(payroll, "line 4")
	n.requireFailure(payroll+" --decimal --total 19", "nothing was paid")
	id := n.requireReport(payroll+" --decimal --total 19.50 --wait sent", 0, `{"status": "sent"}`)["id"].(string)
	n.requireReport("chain checkpoint 1", 0, `{"unfinished_blocks": 1, "unfinished_messages": 2}`)
	n.requireReport("chain show 1 --validator 2 --min-height 2", 0, `{"balance": "98050", "outbox_messages": 2, "validator": "validator-2"}`)
	require.Len(t, n.requireReport("chain outbox 1", 0, `{}`)["entries"], 2)
	n.requireReport("receipt --from 1 --id "+id, 0, `{"status": "sent"}`)
	require.Len(t, n.requireReport("delivery explain --chain 1", 0, `{"messages": 2}`)["channels"], 2)

	n.setFaults(n.ListNodes(), fault.Settings{})
	n.requireReport(payroll+" --decimal --id "+id, 0, `{"status": "credited"}`)
	n.requireReport("payroll --from 1 "+writeFile(t, "to,amount\n2,1\n4,100000\n"), 1, `{"status": "declined"}`)
	refundedID := n.requireReport("pay --from 1 --to 999 --amount 010 --skip-recipient-check", 1, `{"status": "refunded"}`)["id"].(string)
	n.waitUntilDrained()
	receipt := writeFile(t, "")
	n.requireReport("receipt --from 1 --id "+refundedID, 0, `{"status": "refunded"}`)
	n.requireFailure("receipt --from 2 --id "+id, "can execute until")
	n.requireFailure("receipt --from 1 --output "+receipt+" --id "+id, "--leg")
	online := n.requireReport("receipt --from 1 --leg 1 --output "+receipt+" --id "+id, 0, `{"status": "credited"}`)

	stdout, stderr, _ := n.runCommand("statement 1")
	records, err := csv.NewReader(strings.NewReader(stdout)).ReadAll()
	require.NoError(t, err)
	var rows []string
	for _, record := range records {
		rows = append(rows, strings.Join(append(record[2:8], record[10]), ","))
	}
	require.Equal(t, []string{
		"kind,counterparty,via,debit,credit,balance,reference", "sent,2,,12.50,,987.50,'=1+1", "sent,4,3,7.00,,980.50,bonus",
		"sent,999,,0.10,,980.40,", "refund_received,999,,,0.10,980.50,",
	}, rows, stderr)
	n.requireReport("statement 3 --output "+writeFile(t, ""), 0, `{"rows": 2, "opening_balance": "100000", "closing_balance": "100000"}`)
	n.requireReport("statement 1 --to 31.1.2020 --output "+writeFile(t, ""), 0, `{"rows": 0, "closing_balance": "100000", "end": "2020-02-01T00:00:00.000Z"}`)
	n.requireFailure("statement 1 --from 01/02/2027", "unambiguous")
	n.requireFailure("statement 1 --from 2999-01-01", "in the future")

	n.stopNodes(n.ListNodes()...)
	require.Equal(t, online, n.requireReport("receipt verify "+receipt, 0, `{}`))

	laterEpoch := n.directory.Genesis.Committee
	laterEpoch.Epoch++
	require.NoError(t, config.WriteJSON(filepath.Join(n.Path, netdir.TrustedEpochFile), &laterEpoch, config.PublicFileMode))
	n.requireFailure("receipt verify "+receipt, "unknown epoch")
}

func TestChainCommands(t *testing.T) {
	n := startNetwork(t, nil)
	const sent = `{"status": "sent"}`
	n.requireReport("chain subscribe 2 1", 0, sent)
	n.requireReport("chain open 500", 0, sent)
	n.requireReport("chain open 1", 1, `{"status": "declined"}`)
	n.requireReport("chain change-owner 1", 0, sent)
	n.requireReport("pay --from 5 --to 500 --amount 9", 0, `{"status": "credited"}`)
	n.requireReport("chain record set 1 name Ada", 0, sent)
	n.requireReport("pay --from 500 --to 5 --amount 9", 0, `{"status": "credited"}`)
	n.requireReport("chain record get 1 name", 0, `{"value": "QWRh"}`)
	require.Len(t, n.requireReport("chain record list 1", 0, `{}`)["records"], 1)
	n.requireReport("chain record delete 1 name", 0, sent)
	n.waitUntilDrained()
	n.requireReport("chain publish 1 hello", 0, sent)
	n.waitUntil(func() bool {
		stdout, _, _ := n.runCommand("chain watch 2 --cursor 0 --follow=false")
		return strings.Contains(stdout, `data="hello"`)
	})
	n.requireFailure("chain record get 1 name", "has no record")

	owner := netdir.GenerateKey().NewSigner().PublicKey().FormatWithPrefix()
	open := "chain open --file " + writeFile(t, "ID,Owner key,Kind\n600,"+strings.ToUpper(owner)+",Relay\n601,"+owner+",\n")
	n.requireFailure("chain open --file "+writeFile(t, "id,owner\n600,"+owner+"\n600,"+owner+"\n"), "line 3: chain 600 is also on line 2")
	n.requireReport(open, 0, `{"opened": 2}`)
	n.requireReport(open, 0, `{"already_open": 2}`)
	n.requireFailure(open+" --concurrency 0", "expected at least 1")
	n.requireFailure("chain open --file "+writeFile(t, "id,owner\n602,"+owner+"\n7,"+owner+"\n"), "line 3: chain 7 is already open")
	n.requireFailure("chain show 602", "unknown chain")
}

func TestSubscriptionBeyondTheLimitIsReported(t *testing.T) {
	const firstSubscriber = 10
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Chains = firstSubscriber + protocol.MaxSubscribers })
	var submissions errgroup.Group
	for offset := range client.ChainID(protocol.MaxSubscribers) {
		operation := n.signOperation(client.NewSubscribe(firstSubscriber+offset, 1))
		submissions.Go(func() error {
			_, err := n.client.Submit(n.ctx, operation, client.SubmitOptions{})
			return errors.Join(err, n.client.ConfirmSubscription(n.ctx, operation.Chain, 1))
		})
	}
	require.NoError(t, submissions.Wait())

	n.requireFailure("chain subscribe 2 1", "chain 2 is not subscribed to chain 1, which has 64 subscribers")
	require.ErrorIs(t, n.client.ConfirmSubscription(n.ctx, 2, 1), client.ErrNotSubscribed)
	n.requireFailure("chain subscribe 2 9999", "chain 2 is not subscribed to chain 9999")

	n.requireStatus(client.StatusSent, client.NewUnsubscribe(firstSubscriber, 1))
	require.ErrorIs(t, n.client.ConfirmSubscription(n.ctx, firstSubscriber, 1), client.ErrNotSubscribed)
	n.requireReport("chain subscribe 2 1", 0, `{"status": "sent"}`)
}

func TestStatusJudgesAWipe(t *testing.T) {
	n := startNetwork(t, nil)
	n.requireReport("status --can-wipe 0 --node-timeout 1m", 0, `{"quorum": 3}`)
	n.stopNodes(n.ListValidatorNodes(1)[0])
	n.requireFailure("status --can-wipe 0", "a quorum is 3")
	n.requireFailure("status --can-wipe 4", "index from 0 to 3")
	n.stopNodes(n.ListNodes()...)
	n.requireFailure("status", "none of the 8 nodes answered")
}
