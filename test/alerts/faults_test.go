package alerts

import (
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/test/harness"
)

const payerChain protocol.ChainID = 1

// alertFaults has, for each rule, a fault that must fire it. configure may be nil.
var alertFaults = map[string]struct {
	configure func(*testnet.Spec)
	inject    func(*network)
}{
	"CairnDeliveryStalled": {inject: func(n *network) {
		n.setFaults(fault.Settings{HoldDelivery: true})
		n.sendPayment()
	}},
	"CairnPartitionStalled": {inject: (*network).removeQuorum},
	"CairnDurabilityMarginLost": {
		configure: func(spec *testnet.Spec) { spec.Validators = 7 },
		// Every member keeps voting, but the sixth vote comes after the margin wait.
		inject: func(n *network) {
			n.setFaults(fault.Settings{FileSystem: fault.FileSystemSettings{Latency: 150 * time.Millisecond}}, 5, 6)
		},
	},
	"CairnSettlementSlow": {inject: func(n *network) {
		n.setFaults(fault.Settings{FileSystem: fault.FileSystemSettings{Latency: 150 * time.Millisecond}})
		connection := n.NewClient()
		n.runPeriodically(func() {
			for payer := range protocol.ChainID(8) {
				transfer := n.SignAsOwner(client.NewTransfer(payer+1, client.Leg{Recipient: payer + 10, Amount: 1}))
				connection.SubmitAsync(n.t.Context(), transfer, client.SubmitOptions{}, func(client.Result, error) {})
			}
		})
	}},
	"CairnMemberSlow": {inject: func(n *network) {
		n.setFaults(fault.Settings{FileSystem: fault.FileSystemSettings{Latency: 100 * time.Millisecond}}, 3)
	}},
	"CairnCheckpointsOverdue": {
		configure: func(spec *testnet.Spec) { spec.CheckpointInterval = protocol.DefaultParameters().CheckpointInterval },
		inject: func(n *network) {
			n.sendPayment()
			n.sendPayment() // The first block of an idle chain is a checkpoint.
			n.removeQuorum()
		},
	},
	"CairnHistoryMissing": {
		configure: func(spec *testnet.Spec) {
			spec.Config.Testing.InternalOptions.Set("storage.segment_bytes", "4096")
			spec.Config.Tuning.Set("replica.log_scrub_interval", "100ms")
		},
		inject: (*network).removeLogSegment,
	},
	"CairnArchiveLag": {
		configure: func(spec *testnet.Spec) { spec.Archives = 1 },
		inject:    func(n *network) { require.NoError(n.t, n.Kill(n.NewContext(), n.ListArchiveNodes())) },
	},
	"CairnEquivocation": {inject: (*network).sendConflictingVotes},
	"CairnNodeDown":     {inject: func(n *network) { n.applyAction(n.Kill, 3) }},
	"CairnNodeNotReady": {inject: func(n *network) {
		n.applyAction(n.Isolate, 3)
		n.applyAction(n.Wipe, 3)
	}},
	"CairnNodeBehind":    {inject: func(n *network) { n.applyAction(n.Isolate, 3) }},
	"CairnStorageFailed": {inject: func(n *network) { n.fillDisks(3) }},
	"CairnPartitionStopped": {inject: func(n *network) {
		n.sendPayment()
		n.applyAction(n.Wipe)
	}},
	"CairnChainsStopped": {inject: func(n *network) {
		n.setFaults(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(payerChain)}}, 3)
		n.sendPayment()
	}},
	"CairnChainsRefused": {inject: func(n *network) {
		n.setFaults(fault.Settings{CorruptSnapshots: fault.Rule{Probability: 1, Chain: new(payerChain)}})
		n.applyAction(n.Wipe, 3)
	}},
	"CairnDiskFillingUp": {inject: (*network).consumeDiskSpace},
	"CairnAdmissionThrottled": {
		configure: func(spec *testnet.Spec) { spec.Config.Testing.InternalOptions.Set("runtime.max_live_heap_bytes", "1") },
		inject:    func(*network) {},
	},
	"CairnDuplicateKey": {inject: func(n *network) { n.StartDuplicate(n.ListValidatorNodes(3)[0]) }},
	"CairnNodeWarning": {inject: func(n *network) {
		require.NoError(n.t, config.WriteFile(filepath.Join(n.Path, netdir.NodesFile), []byte("[[node"), config.PublicFileMode))
	}},
}

// network is a running network. Its methods that take validator indexes act on all validators if given none.
type network struct {
	*harness.Network
	t *testing.T
	// toolPath is a copy of the network directory, which no fault changes.
	toolPath string
}

func launchNetwork(t *testing.T, configure func(*testnet.Spec)) *network {
	harness.FindProgram(t, "promtool")
	spec := harness.DefaultSpec()
	if configure != nil {
		configure(&spec)
	}
	n := &network{harness.Launch(t, spec), t, t.TempDir()}
	require.NoError(t, netdir.WriteGenesis(filepath.Join(n.toolPath, netdir.GenesisFile), n.Directory.Genesis))
	require.NoError(t, netdir.WriteNodes(filepath.Join(n.toolPath, netdir.NodesFile), n.Directory.Nodes))
	return n
}

func (n *network) applyAction(action func(context.Context, []localnet.Node) error, indexes ...int) {
	require.NoError(n.t, action(n.NewContext(), n.ListValidatorNodes(indexes...)))
}

func (n *network) setFaults(settings fault.Settings, indexes ...int) {
	require.NoError(n.t, n.UpdateFaults(n.NewContext(), n.ListValidatorNodes(indexes...), func(current *fault.Settings) { *current = settings }))
}

func (n *network) fillDisks(indexes ...int) { n.setFaults(fault.Settings{DiskFull: true}, indexes...) }

// removeLogSegment deletes a closed segment of a validator that no peer can refill.
func (n *network) removeLogSegment() {
	var segments []string
	for len(segments) < 3 {
		n.sendPayment()
		var err error
		segments, err = filepath.Glob(n.ListValidatorNodes(3)[0].GetPath("*/log-0/*.log"))
		require.NoError(n.t, err)
		require.NotEmpty(n.t, segments)
	}
	n.applyAction(n.Isolate, 3)
	require.NoError(n.t, os.Remove(segments[1]))
}

func (n *network) removeQuorum() { n.applyAction(n.Kill, 2, 3) }

func (n *network) sendPayment() {
	transfer := n.SignAsOwner(client.NewTransfer(payerChain, client.Leg{Recipient: 2, Amount: 5}))
	_, err := n.NewClient().Submit(n.NewContext(), transfer, client.SubmitOptions{})
	require.NoError(n.t, err)
}

// runPeriodically calls action once a second until the test ends.
func (n *network) runPeriodically(action func()) {
	var running sync.WaitGroup
	n.t.Cleanup(running.Wait)
	running.Go(func() {
		for async.Sleep(n.t.Context(), time.Second) == nil {
			action()
		}
	})
}

// consumeDiskSpace writes to the nodes' file system at a rate that would fill it in six hours.
func (n *network) consumeDiskSpace() {
	usage, err := vfs.Default.GetDiskUsage(n.Path)
	require.NoError(n.t, err)
	file, err := os.Create(filepath.Join(n.t.TempDir(), "filler"))
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, file.Close()) })
	n.runPeriodically(func() {
		_, err := io.CopyN(file, rand.Reader, int64(usage.AvailBytes)/int64(6*time.Hour/time.Second))
		assert.NoError(n.t, err)
	})
}

// idleReceiver is a peer.Receiver that ignores everything.
type idleReceiver struct{}

func (idleReceiver) HandleMessage(protocol.PublicKey, protocol.PartitionID, peer.Lane, []byte) {}
func (idleReceiver) HandleUnreachable(protocol.PublicKey, protocol.PartitionID)                {}

// sendConflictingVotes replaces validator 3 by a mock that sends validator 0 votes for different batches at one position.
func (n *network) sendConflictingVotes() {
	const wireVersion, voteKind, height, round = 1, 2, 1, 0
	n.applyAction(n.Kill, 3)
	replaced, recipient := n.ListValidatorNodes(3)[0], n.ListValidatorNodes(0)[0]
	key, err := netdir.ReadKeyFile(replaced.GetPath(testnet.KeyFile))
	require.NoError(n.t, err)
	verifier, err := protocol.NewVerifier(n.Directory.Genesis, protocol.Ed25519, nil)
	require.NoError(n.t, err)
	partitions := []protocol.PartitionID{0}
	transport, err := peer.NewTransport(peer.Config{
		PrivateKey: key, Partitions: partitions, Address: replaced.Addresses.Peer, Verifier: verifier, Now: time.Now,
		Receiver: idleReceiver{}, Logger: slog.New(slog.DiscardHandler), Options: peer.DefaultOptions(),
	})
	require.NoError(n.t, err)
	listener, err := net.Listen("tcp", replaced.Addresses.Peer)
	require.NoError(n.t, err)
	transport.SetNodes([]peer.Node{{Info: peer.Info{Key: recipient.Key, Name: recipient.Name}, Partitions: partitions, Address: recipient.Addresses.Peer}})
	transport.Start(listener)
	n.t.Cleanup(transport.Close)
	n.runPeriodically(func() {
		for _, headerHash := range []protocol.Hash{{1}, {2}} {
			digest := protocol.ComputeVoteDigest(verifier.Network().ID, 0, 0, height, round, protocol.PhasePrepare, headerHash, nil)
			vote := protocol.Vote{Member: 3, Signature: key.NewSigner().Sign(digest)}
			prefix := []byte{wireVersion, voteKind, height, round, byte(protocol.PhasePrepare)}
			transport.Send(recipient.Key, 0, peer.LaneConsensus, slices.Concat(prefix, headerHash[:], codec.Encode(&vote)))
		}
	})
}
