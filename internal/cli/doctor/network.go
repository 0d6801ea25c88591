package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	probeTimeout = 3 * time.Second
	syncTimeout  = 10 * time.Second
	// A clock offset is a warning above MaxClockSkew/skewWarningDivisor. It is an
	// error above half of MaxClockSkew, because two such clocks can then disagree too much.
	skewWarningDivisor = 10
)

// probe is what one node answered.
type probe struct {
	label              string
	status             *cairnv1.NodeStatus
	statusErr, peerErr error
	// minClockOffset is the part of the node's clock offset that the round trip cannot explain.
	minClockOffset time.Duration
}

// CheckNetwork checks the nodes that directory lists, from this machine.
func CheckNetwork(ctx context.Context, directory *netdir.Directory) *Report {
	report := &Report{}
	report.checkNetwork(ctx, directory, false)
	return report
}

// checkNetwork takes in hasRunHere whether this machine has a record of a certified batch.
func (r *Report) checkNetwork(ctx context.Context, directory *netdir.Directory, hasRunHere bool) {
	network, err := netclient.Connect(ctx, directory)
	if r.addProblem("genesis", LevelError, err, "copy the network's genesis.json again") {
		return
	}
	defer network.Close()
	probes := make([]probe, len(directory.Nodes))
	var group sync.WaitGroup
	for index, entry := range directory.Nodes {
		group.Go(func() { probes[index] = probeNode(ctx, network, entry) })
	}
	group.Wait()

	var answeredCount int
	var hasLaunched bool
	var reportedEpoch uint64
	for index, result := range probes {
		r.checkReachability(&result)
		if result.status != nil {
			answeredCount++
			r.checkStatus(&result, &directory.Nodes[index], directory.Genesis.MaxClockSkew)
		}
		for _, partition := range result.status.GetPartitions() {
			hasLaunched = hasLaunched || partition.GetConsensus().GetCertifiedHeight() > 0
			reportedEpoch = max(reportedEpoch, partition.GetConsensus().GetEpoch())
		}
	}
	isCommitteeCurrent := r.syncCommittee(ctx, network, reportedEpoch)
	if deadline := directory.Genesis.LaunchDeadline.Time(); !hasLaunched && time.Now().After(deadline) {
		r.addProblem("genesis", LevelWarning, fmt.Errorf("the launch window closed at %s, and no reachable node has a certified batch", deadline),
			"start the nodes that have data; only if the network never ran, create a new genesis")
		isCommitteeCurrent = false
	}
	r.addSuccess("genesis", "network ID %s", network.Network().ID)
	r.addSuccess("reachability", "%d of %d nodes answer", answeredCount, len(probes))
	if answeredCount > 0 {
		r.addSuccess("clock", "%d nodes agree with this machine", answeredCount)
	}
	r.checkCoverage(directory, network.LatestEpoch(), isCommitteeCurrent)
	// Before the launch, nodes may be down. After the launch window, a network that never ran cannot start.
	mustRun := hasLaunched || hasRunHere || network.LatestEpoch().Epoch > 0 || time.Now().After(directory.Genesis.LaunchDeadline.Time())
	if answeredCount > 0 || mustRun {
		survey := netstatus.NewSurvey(network)
		for index, result := range probes {
			survey.Nodes = append(survey.Nodes, netstatus.NodeReport{Node: netclient.ConvertNode(directory.Nodes[index]), Status: result.status, Err: result.statusErr})
		}
		r.checkHealth(survey, mustRun)
		r.checkLogGrowth(survey)
	}
}

// syncCommittee verifies the committee changes up to reportedEpoch, and reports whether it could.
func (r *Report) syncCommittee(ctx context.Context, network *client.Client, reportedEpoch uint64) bool {
	if reportedEpoch <= uint64(network.LatestEpoch().Epoch) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_, err := network.SyncEpochs(ctx, reportedEpoch)
	return !r.addProblem("committee", LevelError, err,
		"use a current trust root from \"cairn committee show --output\", or list a running archive in the nodes file")
}

func (r *Report) checkCoverage(directory *netdir.Directory, committee *protocol.EpochRecord, isCurrent bool) {
	err := netdir.CheckCoverage(directory.Nodes, committee.Members, directory.Genesis.PartitionCount)
	if isCurrent {
		r.addProblem("coverage", LevelError, err, "add the missing entries to the nodes file")
	} else {
		r.addProblem("coverage", LevelWarning, err,
			fmt.Sprintf("run doctor again when a current node answers; the committee of epoch %d may have been replaced", committee.Epoch))
	}
	r.addSuccess("coverage", "each of the %d members of epoch %d has a node for every partition", len(committee.Members), committee.Epoch)
}

func probeNode(ctx context.Context, network *client.Client, entry netdir.Node) probe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	result := probe{label: fmt.Sprintf("%s at %s", entry.Name, entry.APIAddress)}
	start := time.Now()
	if result.status, result.statusErr = network.GetNodeStatus(ctx, netclient.ConvertNode(entry)); result.statusErr != nil {
		return result
	}
	nodeTime := time.UnixMilli(result.status.TimeMs)
	result.minClockOffset = max(start.Sub(nodeTime), time.Until(nodeTime)).Round(time.Millisecond)
	if entry.PeerAddress != "" {
		var socket net.Conn
		if socket, result.peerErr = new(net.Dialer).DialContext(ctx, "tcp", entry.PeerAddress); result.peerErr == nil {
			result.peerErr = socket.Close()
		}
	}
	return result
}

func (r *Report) checkReachability(result *probe) {
	switch {
	case errors.Is(result.statusErr, client.ErrInvalidProof):
		r.addProblem("genesis", LevelError, fmt.Errorf("%s: %w", result.label, result.statusErr),
			"give every node the same genesis.json, and the nodes file the right key and address")
	case errors.Is(result.statusErr, client.ErrUnauthenticated) || errors.Is(result.statusErr, client.ErrPermissionDenied):
		r.addProblem("reachability", LevelWarning, fmt.Errorf("%s: %w", result.label, result.statusErr),
			"use a token with read-all or operate, and give that node the current credentials.toml and nodes.toml")
	case result.statusErr != nil:
		r.addProblem("reachability", LevelWarning, fmt.Errorf("%s: %w", result.label, result.statusErr),
			"start the node, or correct its api_address, api.listen or firewall")
	case result.peerErr != nil:
		r.addProblem("reachability", LevelError, fmt.Errorf("%s runs, but its peer port is unreachable: %w", result.label, result.peerErr),
			"correct its peer_address, peer.listen or firewall")
	}
}

func (r *Report) checkStatus(result *probe, entry *netdir.Node, maxClockSkew time.Duration) {
	if result.minClockOffset > maxClockSkew/skewWarningDivisor {
		level := LevelWarning
		if result.minClockOffset > maxClockSkew/2 {
			level = LevelError
		}
		r.addProblem("clock", level, fmt.Errorf("%s differs from this machine by at least %s; proposals fail at %s",
			result.label, result.minClockOffset, maxClockSkew), "synchronize both clocks with NTP")
	}
	var hosted []protocol.PartitionID
	for _, partition := range result.status.GetNode().GetPartitions() {
		hosted = append(hosted, protocol.PartitionID(partition))
	}
	if !slices.Equal(hosted, entry.Partitions) {
		r.addProblem("coverage", LevelError, fmt.Errorf("%s hosts partitions %v, but the nodes file says %v", result.label, hosted, entry.Partitions),
			"correct the nodes file, or restart the node with those partitions")
	}
}
