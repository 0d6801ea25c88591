package clientapi

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	sentReport     = `{"status": "sent"}`
	creditedReport = `{"status": "credited"}`
)

func useAccountRules(spec *testnet.Spec) { spec.ProtocolVersion, spec.Archives = protocol.Version4, 1 }

// requireID is requireReport for a command that succeeds, and returns the ID that it prints.
func (n *testNetwork) requireID(line, expected string) string {
	n.t.Helper()
	return n.requireReport(line, 0, expected)["id"].(string)
}

// readStatement returns the rows of a statement, from the kind to the balance and from the reference on.
func (n *testNetwork) readStatement(arguments string) (rows []string) {
	n.t.Helper()
	stdout, stderr, exitCode := n.runCommand("statement " + arguments)
	require.Zero(n.t, exitCode, stderr)
	records, err := csv.NewReader(strings.NewReader(stdout)).ReadAll()
	require.NoError(n.t, err)
	for _, record := range records[1:] {
		rows = append(rows, strings.Join(append(record[2:8], record[10:]...), ","))
	}
	return rows
}

// findPayments returns the kind and the ID of each payment that "payment find" lists.
func (n *testNetwork) findPayments(arguments string) (found []string) {
	n.t.Helper()
	for _, payment := range n.requireReport("payment find "+arguments, 0, `{}`)["payments"].([]any) {
		fields := payment.(map[string]any)
		found = append(found, fmt.Sprint(fields["kind"], " ", fields["id"]))
	}
	return found
}

// requireReceipt saves the receipt of an operation, and requires that it proves the fields of expected.
func (n *testNetwork) requireReceipt(arguments, expected string) {
	n.t.Helper()
	path := writeFile(n.t, "")
	online := n.requireReport("receipt --output "+path+" "+arguments, 0, expected)
	require.Equal(n.t, online, n.requireReport("receipt verify "+path, 0, expected))
}

func TestHoldAndIdempotencyCommands(t *testing.T) {
	n := startNetwork(t, useAccountRules)
	const create = "hold create --from 1 --to 2 --amount 60000 --expires 7d --reference order-1"
	hold := n.requireID(create+" --idempotency-key order-1", sentReport)
	n.requireReport(create+" --idempotency-key order-1", 0, `{"repeated": true, "id": "`+hold+`"}`)
	n.requireReport(create+" --idempotency-key order-1 --id "+hold, 0, `{"id": "`+hold+`"}`)
	n.requireReport("pay --from 1 --to 999999 --amount 1 --idempotency-key order-1", 1, `{"decline_reason": "key_conflict", "first_id": "`+hold+`"}`)
	n.requireFailure("hold create --from 1 --to 2 --amount 1 --expires 15", "expected a number and a unit")
	n.requireFailure("payment find --chain 1 --reference order-1 --from 2020-01-01 --to 2019-01-01", "--to 2019-01-01 is before --from")
	n.requireReport("chain show 1", 0, `{"balance": "100000", "held": "60000", "available": "40000", "status": "active"}`)
	require.Len(t, n.requireReport("hold list 1", 0, `{"held": "60000"}`)["holds"], 1)
	n.requireReport(create, 1, `{"decline_reason": "insufficient_funds"}`)
	n.requireReport("pay --from 1 --to 4 --amount 40001", 1, `{"decline_reason": "insufficient_funds"}`)
	n.requireFailure("payroll --dry-run --from 1 "+writeFile(t, "to,amount\n4,40001\n"), "has 400.00 XTS available")
	n.requireReport("hold capture "+hold+" --payer 1 --amount 60001", 1, `{"decline_reason": "hold_exceeded"}`)
	payerKey, err := n.keyring.ListOwnerKeys(1)[0].MarshalText()
	require.NoError(t, err)
	n.requireFailure("hold void "+hold+" --payer 1 --key "+writeFile(t, string(payerKey)), "signature")

	capture := n.requireID("hold capture "+hold+" --payer 1 --amount 500", creditedReport)
	require.Len(t, n.requireReport("hold capture "+hold+" --payer 1 --amount 500 --id "+capture, 0, creditedReport)["legs"], 1)
	n.requireReport("chain show 1", 0, `{"balance": "99500", "held": "0"}`)
	n.requireReport("hold list 1", 0, `{"holds": []}`)
	voided := n.requireID("hold create --from 1 --to 2 --amount 7 --expires 1h", sentReport)
	n.requireReport("hold void "+voided+" --payer 1", 0, sentReport)
	n.requireFailure("hold capture "+voided+" --payer 1", "hold is not open")
	n.requireFailure("hold void "+hold+" --payer 1", "final")
	n.requireFailure("hold create --from 1 --to 2 --amount 7 --expires 0s", "--expires is 0s")
	n.requireFailure("hold void 7 --payer 1", "hold ID")

	const pay = "pay --from 1 --to 4 --amount 250 --reference order-2 --idempotency-key order-2"
	payment := n.requireID(pay, creditedReport)
	repeat := client.NewOperationID().String()
	n.requireReport(pay+" --id "+repeat, 0, `{"status": "credited", "repeated": true, "id": "`+payment+`"}`)
	n.requireReport(pay+" --amount 251", 1, `{"decline_reason": "key_conflict", "first_id": "`+payment+`"}`)
	n.requireFailure("pay --from 1 --to 4 --amount 250 --idempotency-key=", "idempotency key has 0 bytes")
	payroll := "payroll --from 5 --idempotency-key march " + writeFile(t, "to,amount\n4,1\n6,2\n")
	n.requireReport(payroll, 0, `{"status": "credited", "repeated": true, "id": "`+n.requireID(payroll, creditedReport)+`"}`)
	n.requireReport("chain show 4", 0, `{"balance": "100251"}`)

	n.requireReceipt("--from 1 --id "+payment, `{"status": "credited", "kind": "transfer"}`)
	n.requireReceipt("--from 1 --id "+repeat, `{"status": "repeated", "first_id": "`+payment+`"}`)
	n.requireReceipt("--from 1 --id "+capture, `{"status": "credited", "kind": "capture_hold", "hold": {"id": "`+hold+`"}}`)
	n.requireReceipt("--from 1 --disclose-blocks --id "+hold, `{"status": "sent", "kind": "create_hold"}`)
	require.NotContains(t, n.requireReport("receipt --from 1 --id "+hold, 0, `{}`), "legs", "a hold is no payment")

	require.Equal(t, []string{"sent,2,,5.00,,995.00,order-1", "sent,4,,2.50,,992.50,order-2"}, n.readStatement("1"))
	require.Equal(t, []string{
		"hold_created,2,,,,1000.00,order-1,600.00,", "repeated,,,,,1000.00,,," + hold,
		"sent,2,,5.00,,995.00,order-1,,", "hold_captured,,,,,995.00,,," + hold,
		"hold_created,2,,,,995.00,,0.07,", "hold_voided,,,,,995.00,,," + voided,
		"sent,4,,2.50,,992.50,order-2,,", "repeated,,,,,992.50,,," + payment,
	}, n.readStatement("1 --events"))
	require.Equal(t, []string{"sent " + payment}, n.findPayments("--chain 1 --reference order-2"))
	require.Equal(t, []string{"received " + capture}, n.findPayments("--chain 2 --reference order-1"))
	require.Equal(t, []string{"hold_created " + hold, "sent " + capture}, n.findPayments("--chain 1 --reference order-1 --events"))
	require.Empty(t, n.findPayments("--chain 1 --reference order"))
	stdout, _, _ := n.runCommand("chain watch 1 --cursor 0 --follow=false")
	require.Contains(t, stdout, "executed capture_hold "+capture+": applied hold="+hold)
	require.Contains(t, stdout, `repeated idempotency_key="order-2" first_id=`+payment)
	n.requireReport("audit", 0, `{"ok": true}`)
}

func TestControlCommands(t *testing.T) {
	n := startNetwork(t, useAccountRules)
	n.requireReport("chain freeze 1", 0, sentReport)
	n.requireReport("pay --from 1 --to 2 --amount 5", 1, `{"decline_reason": "chain_frozen"}`)
	n.requireReport("pay --from 2 --to 1 --amount 5", 0, creditedReport)
	n.requireReport("chain show 1", 0, `{"status": "frozen", "balance": "100005"}`)
	n.requireFailure("payroll --dry-run --from 1 "+writeFile(t, "to,amount\n2,1\n"), "chain 1 is frozen")
	n.requireReport("chain unfreeze 1", 0, sentReport)

	owner := netdir.GenerateKey().NewSigner().PublicKey().FormatWithPrefix()
	n.requireReport("chain recover 1 --owner "+owner, 0, sentReport)
	n.requireReport("chain show 1", 0, `{"status": "active", "recovered_owner": "`+owner+`"}`)
	n.requireReport("chain cancel-recovery 1", 0, sentReport)
	require.NotContains(t, n.requireReport("chain show 1", 0, `{}`), "recovered_owner")
	n.requireReport("chain cancel-recovery 1", 1, `{"decline_reason": "no_recovery"}`)

	n.requireFailure("chain close 1 --sweep-to 999", "recipient chain 999 has not been opened")
	n.requireFailure("chain close 1 --sweep-to 1", "cannot be swept")
	closure := n.requireID("chain close 1 --sweep-to 4", creditedReport)
	n.requireReport("chain show 4", 0, `{"balance": "200005"}`)
	n.requireReport("pay --from 2 --to 1 --amount 5", 1, `{"status": "refunded"}`)
	n.requireReport("pay --from 1 --to 2 --amount 5", 1, `{"decline_reason": "chain_closed"}`)
	n.requireFailure("payroll --from 2 "+writeFile(t, "to,amount\n4,1\n1,1\n"), "line 3: chain 1 is closed; this run sent nothing")
	n.requireFailure("hold create --from 2 --to 1 --amount 5 --expires 1h", "chain 1 is closed")
	n.requireFailure("chain close 5 --sweep-to 1", "chain 1 is closed, so it would refund")
	n.requireReport("chain show 5", 0, `{"status": "active"}`)
	n.requireReport("chain close 1 --sweep-to 4", 0, sentReport)
	n.requireReport("chain show 1", 0, `{"status": "closed", "balance": "0"}`)
	n.requireReceipt("--from 1 --id "+closure, `{"status": "credited", "kind": "close_chain"}`)
	require.Equal(t, []string{
		"frozen,,,,,1000.00,,,", "received,2,,,0.05,1000.05,,,", "unfrozen,,,,,1000.05,,,",
		"recovery_started,,,,,1000.05,,,", "recovery_cancelled,,,,,1000.05,,,",
		"sent,4,,1000.05,,0.00,,,", "closed,4,,,,0.00,,,", "received,2,,,0.05,0.05,,,", "refund_sent,2,,0.05,,0.00,,,", "closed,4,,,,0.00,,,",
	}, n.readStatement("1 --events"))

	n.requireReport("chain quota 2 --live-keys 1 --hold-bytes 1KiB", 0, sentReport)
	n.requireReport("chain controls 2", 0, `{"live_keys": "1", "hold_bytes": "1024"}`)

	n.requireReport("hold create --from 2 --to 4 --amount 70 --expires 1h", 0, sentReport)
	n.requireReport("chain freeze 4", 0, sentReport)
	export := filepath.Join(t.TempDir(), "statements")
	exportLine := "statement --all " + export + " --to " + time.Now().UTC().Format(time.RFC3339Nano)
	n.requireReport(exportLine+" --events", 0, `{"resumed": 0}`)
	exported, err := os.ReadFile(filepath.Join(export, "1.csv"))
	require.NoError(t, err)
	require.Contains(t, string(exported), ",recovery_cancelled,")
	n.requireFailure(exportLine, "with events, expected")

	path := writeFile(t, "")
	n.requireReport("audit --restrictions "+path, 0, `{"ok": true}`)
	restrictions, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "chain,status,held\n1,closed,0\n2,active,70\n4,frozen,0\n", string(restrictions))
}

func TestRecoveredKeyReplacesTheLostOne(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		useOnePartition(spec)
		spec.RecoveryDelay = time.Millisecond
	})
	lostOwner := n.requireReport("chain show 1", 0, `{}`)["owner"]
	n.requireReport("chain recover 1", 0, sentReport)
	n.waitUntil(func() bool {
		stdout, _, exitCode := n.runCommand("chain show 1")
		return exitCode == 0 && !strings.Contains(stdout, lostOwner.(string))
	})
	n.requireReport("pay --from 1 --to 2 --amount 5", 0, creditedReport)
	// The test's keyring was read before the command added the new key.
	_, err := n.client.Submit(n.ctx, n.signOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5})), client.SubmitOptions{})
	require.ErrorIs(t, err, client.ErrInvalidSignature)
}

func TestAccountRulesNameTheVersionThatTheyNeed(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.ProtocolVersion, spec.NodesPerValidator = protocol.Version3, 1 })
	payment := n.requireID("pay --from 1 --to 2 --amount 5 --reference order-1", creditedReport)
	for _, line := range []string{
		"chain freeze 1", "chain recover 1", "chain cancel-recovery 1", "chain close 1 --sweep-to 2", "chain quota 1 --live-keys 5",
		"hold create --from 1 --to 2 --amount 5 --expires 1h", "hold void " + payment + " --payer 1",
		"pay --from 1 --to 2 --amount 5 --idempotency-key order-1",
	} {
		n.requireFailure(line, "protocol version 4")
	}
	require.Equal(t, []string{"received " + payment}, n.findPayments("--chain 2 --reference order-1"))
}
