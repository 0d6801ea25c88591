package scenarios

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

// shell runs the built binary in a directory of its own. Command lines are split at spaces.
type shell struct {
	t         *testing.T
	directory string
}

func newShell(t *testing.T, processCount int) *shell {
	reserveCores(t, processCount)
	s := &shell{t: t, directory: t.TempDir()}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", s.directory, "../../cmd/cairn").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return s
}

func (s *shell) executeCommand(line string) (stdout, stderr *bytes.Buffer, err error) {
	// The context is not the test's, because cleanup runs a command too.
	ctx, cancel := context.WithTimeout(context.Background(), 2*harness.Timeout)
	defer cancel()
	stdout, stderr = &bytes.Buffer{}, &bytes.Buffer{}
	command := exec.CommandContext(ctx, filepath.Join(s.directory, "cairn"), strings.Fields(line)...)
	command.Dir, command.Stdout, command.Stderr = s.directory, stdout, stderr
	return stdout, stderr, command.Run()
}

// runCommand requires exit code 0. With --json it returns the document's fields as
// text, and requires that they include fieldNames.
func (s *shell) runCommand(line string, fieldNames ...string) map[string]string {
	s.t.Helper()
	stdout, stderr, err := s.executeCommand(line)
	require.NoError(s.t, err, "cairn %s\n%s%s", line, stdout, stderr)
	if !strings.Contains(line, "--json") {
		return nil
	}
	fields := parseDocument(s.t, stdout)
	for _, name := range fieldNames {
		require.Contains(s.t, fields, name, "cairn %s", line)
	}
	return fields
}

// requireFailure requires a positive exit code and a message that matches the regular expression cause.
func (s *shell) requireFailure(t require.TestingT, line, cause string) (stdout *bytes.Buffer) {
	stdout, stderr, err := s.executeCommand(line)
	var exit *exec.ExitError
	require.ErrorAs(t, err, &exit, "cairn %s\n%s", line, stdout)
	require.Positive(t, exit.ExitCode(), "cairn %s", line)
	require.Regexp(t, cause, stderr.String(), "cairn %s", line)
	return stdout
}

func (s *shell) waitForFailure(line, cause string) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(c *assert.CollectT) { s.requireFailure(c, line, cause) }, harness.Timeout, pollInterval)
}

func parseDocument(t *testing.T, stdout *bytes.Buffer) map[string]string {
	t.Helper()
	require.True(t, json.Valid(stdout.Bytes()), "expected one JSON document: %s", stdout)
	decoder := json.NewDecoder(stdout)
	decoder.UseNumber()
	var document map[string]any
	require.NoError(t, decoder.Decode(&document))
	fields := map[string]string{}
	for name, value := range document {
		fields[name] = fmt.Sprint(value)
	}
	return fields
}

func (s *shell) startNetwork(flags string) {
	s.runCommand("localnet up --network net --validators 4 --chains 100 --initial-balance 1000 --relay-chains 3,17 " + flags)
	s.t.Cleanup(func() { s.runCommand("localnet down --network net") })
}

func (s *shell) applyFaults(actions ...string) {
	s.t.Helper()
	for _, action := range actions {
		s.runCommand("localnet fault " + action + " --network net")
	}
}

func (s *shell) waitUntilDrained() {
	s.t.Helper()
	s.runCommand("localnet wait --network net --drained --timeout " + harness.Timeout.String())
}

var loadFields = []string{"submitted", "sent", "credited", "failed", "payments_per_second", "p50_ms", "p99_ms", "worst_window_p99_ms"}

func TestPaymentCommands(t *testing.T) {
	s := newShell(t, 9)
	s.startNetwork("--partitions 4 --nodes-per-validator 2 --archives 1 --state-bytes 1000000")

	payment := s.runCommand("pay --network net --from 1 --to 2 --amount 250 --via 3 --wait credited --json", "id")
	require.Equal(t, "credited", payment["status"])
	retry := s.runCommand("pay --network net --from 1 --to 2 --amount 250 --via 3 --wait credited --json --id " + payment["id"])
	require.Equal(t, []string{payment["id"], "credited"}, []string{retry["id"], retry["status"]})
	s.requireFailure(t, "pay --network net --from 1 --to 2 --amount 251 --json --id "+payment["id"], "other fields")
	declined := s.requireFailure(t, "pay --network net --from 1 --to 2 --amount 751 --json", "declined")
	require.Equal(t, "declined", parseDocument(t, declined)["status"])
	expired := s.requireFailure(t, "pay --network net --from 1 --to 2 --amount 1 --json --id 01700000-0000-7000-8000-000000000000", "expired")
	require.Equal(t, "expired", parseDocument(t, expired)["status"])
	s.requireFailure(t, "pay --network net --from 1 --to 100 --amount 1 --json", "100")
	s.requireFailure(t, "pay --network missing --from 1 --to 2 --amount 1 --json", "missing")

	chain := s.runCommand("chain show 2 --network net --json", "height", "state_hash", "checkpoint_height", "outbox_messages", "balance")
	s.waitUntilDrained()
	require.Len(t, chain["state_hash"], 64)
	require.Equal(t, "1250", s.runCommand("chain show 2 --network net --validator 3 --json")["balance"])
	s.requireFailure(t, "chain show 100 --network net --json", "100")
	s.requireFailure(t, "chain show 2 --network net --validator 4 --json", "validator")
	s.runCommand("status --network net --json", "validators", "partitions")

	// Chain 10 can make its first payment only after the third row, and its second payment must wait for that.
	trace := "offset_ms,sender,recipient,amount,via\n0,10,11,1500,\n10,10,12,500,17\n500,13,10,1000,\n"
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "trace.csv"), []byte(trace), 0o600))
	load := s.runCommand("load --network net --trace trace.csv --wait credited --history history.jsonl --json", loadFields...)
	require.Subset(t, load, map[string]string{"submitted": "3", "sent": "3", "credited": "3", "failed": "0"})
	s.waitUntilDrained()
	report := s.runCommand("audit --network net --history history.jsonl --balances balances.csv --json")
	require.Subset(t, report, map[string]string{"ok": "true", "violations": "[]"})
	balances, err := os.ReadFile(filepath.Join(s.directory, "balances.csv"))
	require.NoError(t, err)
	rows := strings.Fields(string(balances))
	require.Len(t, rows, 101)
	require.Equal(t, []string{"chain,balance", "0,1000", "1,750", "2,1250", "3,1000"}, rows[:5])
	require.Equal(t, []string{"10,0", "11,2500", "12,1500", "13,0"}, rows[11:15])

	history, err := os.ReadFile(filepath.Join(s.directory, "history.jsonl"))
	require.NoError(t, err)
	altered := bytes.ReplaceAll(history, []byte(`"amount":"500"`), []byte(`"amount":"501"`))
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "altered.jsonl"), altered, 0o600))
	report = parseDocument(t, s.requireFailure(t, "audit --network net --history altered.jsonl --json", "violation"))
	require.Equal(t, "false", report["ok"])
	require.NotEqual(t, "[]", report["violations"])

	load = s.runCommand("load --network net --rate 100 --duration 2s --wait sent --history history.jsonl --json", loadFields...)
	require.Equal(t, "200", load["submitted"])
	s.runCommand("audit --network net --history history.jsonl --json")
}

func TestFaultCommands(t *testing.T) {
	const (
		showOnValidator3 = "chain show 2 --network net --validator 3 --json"
		pay              = "pay --network net --from 1 --to 2 --amount 1 --json"
	)
	s := newShell(t, 4)
	s.startNetwork("--prune")
	s.requireFailure(t, "localnet fault explode --network net", "explode")
	s.requireFailure(t, "localnet fault kill --network net --validators 4", "no validator 4")
	s.requireFailure(t, "localnet fault rollback --network net --validators 3", "no backup")

	s.applyFaults("hold-delivery")
	require.Equal(t, "sent", s.runCommand(pay + " --wait sent")["status"])
	checkpoint := s.runCommand("chain checkpoint 1 --network net --json", "height")
	require.Subset(t, checkpoint, map[string]string{"unfinished_blocks": "1", "unfinished_messages": "1"})
	s.applyFaults("wipe --validators 3")
	s.runCommand("localnet wait --network net --validators 2,3 --timeout " + harness.Timeout.String())
	require.Equal(t, "1", s.runCommand("chain show 1 --network net --validator 3 --json")["outbox_messages"])
	s.requireFailure(t, "localnet wait --network net --drained --timeout 3s", "outbox")
	s.applyFaults("release-delivery")
	s.waitUntilDrained()

	balance := 1001
	for _, step := range []struct {
		begin, end []string
		// refusal matches the error of validator 3 while the fault lasts.
		refusal string
	}{
		{[]string{"kill --validators 3 --node 0"}, []string{"start --validators 3"}, "refused"},
		{[]string{"pause --validators 3"}, []string{"resume --validators 3"}, ""},
		{[]string{"partition --validators 3"}, []string{"heal"}, ""},
		{[]string{"backup --validators 3"}, []string{"rollback --validators 3"}, ""},
		{[]string{"disk-full --validators 3"}, []string{"disk-free", "kill --validators 3", "start"}, "no space left"},
		{[]string{"fail-writes --validators 3 --chain 2 --probability 1"}, []string{"fail-writes --probability 0", "kill", "start"}, "stopped"},
		{[]string{"corrupt-snapshots --chain 2 --probability 1", "wipe --validators 3"}, []string{"corrupt-snapshots --probability 0"}, "is refused: chain 2"},
		{[]string{"replace --validators 3"}, nil, ""},
	} {
		t.Log(step.begin)
		s.applyFaults(step.begin...)
		require.Equal(t, "credited", s.runCommand(pay + " --wait credited")["status"])
		balance++
		s.runCommand("chain checkpoint --all --network net --json")
		if step.refusal != "" {
			s.waitForFailure(showOnValidator3, step.refusal)
		}
		s.applyFaults(step.end...)
		s.waitUntilDrained()
		require.Equal(t, fmt.Sprint(balance), s.runCommand(showOnValidator3)["balance"])
	}
	require.Equal(t, "true", s.runCommand("audit --network net --json")["ok"])
}

func TestBenchCommands(t *testing.T) {
	// The latency limit is out of reach, so that the result does not depend on the machine.
	const flags = " --validators 4 --chains 500 --state-bytes 1MB --rate 100 --latency-limit 2m --json"
	s := newShell(t, 4)

	rejoin := s.runCommand("bench rejoin --wipe-after 2s"+flags, "rejoin_seconds", "wipes", "load")
	require.Equal(t, "true", rejoin["voting_proven"])
	capacity := s.runCommand("bench capacity --max-rate 100 --duration 2s"+flags, "trials")
	require.Equal(t, "100", capacity["payments_per_second"])
}

// The archive makes the audit replay from genesis, where the sequences continue those of the past load.
func TestBenchOnANetworkWithAPastLoad(t *testing.T) {
	const command = "bench rejoin --wipe-after 2s --archives 1 --chains 500 --state-bytes 1MB --past-load 15m --past-rate 300 --rate 100 --latency-limit 2m --json"
	rejoin := newShell(t, 5).runCommand(command, "wipes")
	require.Equal(t, "true", rejoin["voting_proven"])
	require.Contains(t, rejoin["audit"], "passed")
}
