package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/offline"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

// idleChain has no block before the conversion, and placeholderChain is opened only after it.
const payerChain, payeeChain, relayChain, idleChain, placeholderChain client.ChainID = 10, 11, 3, 12, 1 << 30

// sentPayment is a transfer with the status that it must keep.
type sentPayment struct {
	operation *client.Operation
	status    client.Status
}

// historyNetwork is a network of protocol version 3 with a history store and one client.
type historyNetwork struct {
	*releasedNetwork
	client   *client.Client
	payments []sentPayment
}

func launchHistoryNetwork(t *testing.T, snapshotInterval time.Duration) *historyNetwork {
	n := &historyNetwork{releasedNetwork: launchReleasedNetwork(t, harness.Version3Commit,
		"--partitions", "2", "--history-url", "file://"+harness.CreateDirectory(t), "--history-snapshot-interval", snapshotInterval.String())}
	n.applyAction(n.Kill, n.ListNodes())
	n.requireStartFromOwnData(n.Network.Network, n.ListNodes())
	n.client = n.NewClient()
	return n
}

func (n *historyNetwork) submitOperation(operation *client.Operation) client.Result {
	n.t.Helper()
	result, err := n.client.Submit(n.NewContext(), operation, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
	require.NoError(n.t, err)
	return result
}

func (n *historyNetwork) sendPayment(leg client.Leg, expected client.Status) {
	n.t.Helper()
	operation := n.SignAsOwner(client.NewTransfer(payerChain, leg))
	require.Equal(n.t, expected, n.submitOperation(operation).Status, "%+v", leg)
	n.payments = append(n.payments, sentPayment{operation, expected})
}

// requireSameAnswers submits each payment again, looks it up, and verifies both kinds of its receipt.
func (n *historyNetwork) requireSameAnswers() {
	t := n.t
	for _, payment := range n.payments {
		leg := payment.operation.Legs[0]
		require.Equal(t, payment.status, n.submitOperation(payment.operation).Status, "%+v", leg)
		for _, disclosesBlocks := range []bool{false, true} {
			response, err := n.client.GetReceipt(n.NewContext(), payerChain, payment.operation.ID, client.ReceiptOptions{DiscloseBlocks: disclosesBlocks})
			require.NoError(t, err, "%+v", leg)
			proven, err := client.VerifyReceipt(n.Directory.Genesis, nil, response.Receipt)
			require.NoError(t, err)
			require.Equal(t, "STATUS_"+strings.ToUpper(string(payment.status)), proven.Status.String(), "%+v", leg)
		}
	}
}

// waitUntilArchivesServeVersion4 is needed before a lookup in pruned history, because "committee submit" waits only for validators.
func (n *historyNetwork) waitUntilArchivesServeVersion4() {
	require.EventuallyWithT(n.t, func(c *assert.CollectT) {
		for _, archive := range n.ListArchiveNodes(0, 1) {
			for _, id := range []client.ChainID{payerChain, payeeChain, relayChain} {
				response, err := n.client.ConnectNode(client.Node{Key: archive.Key, Address: archive.Addresses.API}).GetChain(n.NewContext(), &cairnv1.GetChainRequest{Chain: uint64(id)})
				require.NoError(c, err)
				require.Equal(c, cairnv1.ChainStatus_CHAIN_STATUS_ACTIVE, response.Chain.Status, "only version 4 has a status")
			}
		}
	}, harness.Timeout, pollInterval)
}

// watchChain returns the heights of the blocks after token, and the token after them.
func (n *historyNetwork) watchChain(id client.ChainID, token string) (heights []uint64, nextToken string) {
	require.NoError(n.t, n.client.WatchChain(n.NewContext(), id, client.StreamOptions{ResumeToken: token}, func(update client.ChainUpdate) error {
		for _, block := range update.Blocks {
			heights = append(heights, block.Height)
		}
		nextToken = update.ResumeToken
		return nil
	}))
	return heights, nextToken
}

// followCredits watches chain id until it has consumed count messages, and then sends the result.
func (n *historyNetwork) followCredits(id client.ChainID, count int) <-chan error {
	result, errComplete := make(chan error, 1), errors.New("complete")
	ctx, cancel := context.WithCancel(n.t.Context())
	n.t.Cleanup(cancel)
	go func() {
		err := n.client.WatchChain(ctx, id, client.StreamOptions{Follow: true}, func(update client.ChainUpdate) error {
			for _, block := range update.Blocks {
				count -= len(block.Consumed)
			}
			if count <= 0 {
				return errComplete
			}
			return nil
		})
		if errors.Is(err, errComplete) && count == 0 {
			err = nil
		}
		result <- err
	}()
	return result
}

func (n *historyNetwork) readStatementRows(id client.ChainID) (rows []string) {
	_, err := n.client.StreamStatement(n.NewContext(), id, time.Time{}, time.Time{}, func(page []*cairnv1.StatementRow) error {
		for _, row := range page {
			rows = append(rows, row.String())
		}
		return nil
	})
	require.NoError(n.t, err)
	return rows
}

// waitUntilRecoverable returns the first plan of `archive recover` that keeps everything before end.
func (n *historyNetwork) waitUntilRecoverable(end time.Time) (plan offline.Recovery) {
	require.EventuallyWithT(n.t, func(c *assert.CollectT) {
		stdout, stderr, exitCode := harness.RunCommand(n.NewContext(), "archive", "recover", "--json", "--config", n.getArchiveConfig())
		require.Zero(c, exitCode, stderr)
		require.NoError(c, json.Unmarshal([]byte(stdout), &plan))
		require.True(c, plan.CompleteBefore.After(end), stdout)
	}, harness.Timeout, 10*pollInterval)
	return plan
}

func (n *historyNetwork) getArchiveConfig() string {
	return n.ListArchiveNodes(0)[0].GetPath(testnet.ConfigFile)
}

func TestHistorySpansTheConversion(t *testing.T) {
	n := launchHistoryNetwork(t, 2*time.Second)
	direct, viaPayer := client.Leg{Recipient: payeeChain, Amount: 1}, client.Leg{Recipient: payeeChain, Amount: 2, HasVia: true, Via: payerChain}
	relayed, unopened := client.Leg{Recipient: payeeChain, Amount: 3, HasVia: true, Via: relayChain}, client.Leg{Recipient: placeholderChain, Amount: 4}
	n.sendPayment(direct, client.StatusCredited)
	n.sendPayment(relayed, client.StatusCredited)
	n.sendPayment(viaPayer, client.StatusRefunded)
	n.sendPayment(unopened, client.StatusRefunded)
	n.sendPayment(client.Leg{Recipient: payeeChain, Amount: 1 << 60}, client.StatusDeclined)
	followed, earlierRows, tokens := n.followCredits(payeeChain, 5), n.readStatementRows(payerChain), map[client.ChainID]string{}
	for _, id := range []client.ChainID{payeeChain, idleChain, placeholderChain} {
		_, tokens[id] = n.watchChain(id, "")
	}
	exported, earlierSnapshot := n.ListValidatorNodes(3), filepath.Join(t.TempDir(), "earlier.snapshot")
	n.applyAction(n.Terminate, exported)
	runCurrent(t, "snapshot", "export", earlierSnapshot, "--config", exported[0].GetPath(testnet.ConfigFile))
	n.requireStartFromOwnData(n.Network.Network, exported)

	n.convertToVersion4()
	n.waitUntilArchivesServeVersion4()
	n.requireSameAnswers()
	for id, token := range tokens {
		_, err := n.client.GetChain(n.NewContext(), id, client.ReadOptions{})
		require.NoError(t, err)
		n.watchChain(id, token)
	}

	// The streams repeat the sequences of the channels, and a credit no longer shows its fate by the recipient's kind.
	n.sendPayment(unopened, client.StatusRefunded)
	opening := client.NewOpenChain(placeholderChain, n.Keyring.RegistrarKey.NewSigner().PublicKey(), protocol.ChainAccount)
	opening.Signature = n.Keyring.RegistrarKey.NewSigner().Sign(opening.ComputeDigest(n.client.Network().ID))
	require.Greater(t, n.submitOperation(opening).BlockHeight, client.BlockHeight(1))
	for _, leg := range []client.Leg{direct, relayed, viaPayer, unopened, {Recipient: idleChain, Amount: 5}} {
		n.sendPayment(leg, client.StatusCredited)
	}
	n.requireSameAnswers()
	select {
	case err := <-followed:
		require.NoError(t, err)
	case <-n.NewContext().Done():
		require.Fail(t, "the watch has not delivered the credits of version 4")
	}
	for id, token := range tokens {
		heights, _ := n.watchChain(id, token)
		require.NotEmpty(t, heights, "chain %d", id)
	}
	rows := n.readStatementRows(payerChain)
	require.Equal(t, earlierRows, rows[:len(earlierRows)])
	require.Greater(t, len(rows), len(earlierRows))
	require.False(t, n.RequireCleanAudit(audit.Options{StateOnly: true}).FromGenesis)

	// Both archives start from the store alone, and a validator from a file of version 3.
	n.waitUntilRecoverable(time.Now())
	archives := n.ListArchiveNodes(0, 1)
	n.applyAction(n.EraseData, append(archives, exported...))
	runCurrent(t, "snapshot", "import", earlierSnapshot, "--config", exported[0].GetPath(testnet.ConfigFile))
	n.applyAction(n.Start, append(archives, exported...))
	n.WaitUntilReady(n.ListNodes())
	n.requireSameAnswers()
	require.Equal(t, rows, n.readStatementRows(payerChain))
	report := n.RequireCleanAudit(audit.Options{})
	require.True(t, report.FromGenesis)
	n.applyAction(n.Terminate, n.ListNodes())
	laterSnapshot := filepath.Join(t.TempDir(), "later.snapshot")
	runCurrent(t, "snapshot", "export", laterSnapshot, "--config", exported[0].GetPath(testnet.ConfigFile))
	runCurrent(t, "snapshot", "verify", laterSnapshot, "--config", exported[0].GetPath(testnet.ConfigFile))
	runCurrent(t, "archive", "verify", "--config", n.getArchiveConfig())
}

// The first recovery ends before the upgrade, so the network has version 3 again. The second one executes the conversion.
func TestRecoveryFromTheStoreUndoesOrRepeatsTheConversion(t *testing.T) {
	n := launchHistoryNetwork(t, 24*time.Hour)
	direct := client.Leg{Recipient: payeeChain, Amount: 1}
	n.sendPayment(direct, client.StatusCredited)
	before := time.Now().UTC()
	n.convertToVersion4()
	n.submitOperation(n.SignAsOwner(client.NewTransfer(payerChain, direct)))
	require.EqualValues(t, 2, n.waitUntilRecoverable(time.Now()).Epoch)

	n.recoverNetwork("--before", before.Format(time.RFC3339Nano))
	n.convertToVersion4()
	n.sendPayment(direct, client.StatusCredited)

	n.waitUntilRecoverable(time.Now())
	n.recoverNetwork()
	n.sendPayment(direct, client.StatusCredited)
	n.requireSameAnswers()
	require.Len(t, n.readStatementRows(payeeChain), 3)
	require.True(t, n.RequireCleanAudit(audit.Options{}).FromGenesis)
}

// recoverNetwork erases every node, and resumes from the history store. flags are those of `archive recover`.
func (n *historyNetwork) recoverNetwork(flags ...string) {
	n.applyAction(n.EraseData, n.ListNodes())
	for _, node := range n.ListNodes() {
		require.NoError(n.t, os.RemoveAll(node.GetPath("launched")))
		require.NoError(n.t, os.RemoveAll(node.GetPath(testnet.TraceFile))) // The lost batches are certified again.
	}
	var applied struct {
		RecoveryID string `json:"recovery_id"`
	}
	output := runCurrent(n.t, append([]string{"archive", "recover", "--apply", "--json", "--config", n.getArchiveConfig()}, flags...)...)
	require.NoError(n.t, json.Unmarshal([]byte(output), &applied))
	n.applyAction(n.Start, n.ListNodes())
	n.resumeNetwork(applied.RecoveryID, n.ListValidatorNodes(0)[0])
	n.client = n.NewClient()
}

func (n *historyNetwork) resumeNetwork(recoveryID string, validator localnet.Node) {
	t, statement := n.t, filepath.Join(n.t.TempDir(), "resume.json")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := validator.Admin().GetStatus(t.Context())
		require.NoError(c, err)
		require.Equal(c, len(status.Partitions), strings.Count(strings.Join(status.Reasons, "\n"), "no member's log is intact"))
		_, stderr, exitCode := harness.RunCommand(n.NewContext(), "resume", "propose", "--recovery-id", recoveryID, "--output", statement)
		require.Zero(c, exitCode, stderr)
	}, harness.Timeout, pollInterval)
	for index, key := range n.Keyring.GovernanceKeys {
		keyPath := filepath.Join(t.TempDir(), fmt.Sprint(index))
		require.NoError(t, netdir.WriteKeyFile(keyPath, key))
		runCurrent(t, "resume", "sign", statement, "--key", keyPath)
	}
	runCurrent(t, "resume", "submit", statement, "--admin", validator.Addresses.Admin)
	n.WaitUntilDrained(n.ListNodes())
}
