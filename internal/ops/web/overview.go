package web

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// overview is the document behind the page's main view.
type overview struct {
	Name       string                       `json:"name"`
	Epoch      uint64                       `json:"epoch"`
	Members    int                          `json:"members"`
	Quorum     int                          `json:"quorum"`
	Margin     int                          `json:"margin"`
	Partitions []netstatus.PartitionSummary `json:"partitions"`
	Validators []*validatorRow              `json:"validators"`
	// OldestSender sent the oldest undelivered message, if OldestUndeliveredMs is not 0.
	OldestSender        uint64   `json:"oldest_sender,string"`
	OldestUndeliveredMs int64    `json:"oldest_undelivered_ms"`
	Samples             []sample `json:"samples"`
}

type validatorRow struct {
	*netstatus.ValidatorSummary
	// Replicas is indexed by partition.
	Replicas []replicaCell `json:"replicas"`
	// Restore adds up the downloads of the nodes that are not ready.
	Restore restoreProgress `json:"restore"`
}

type replicaCell struct {
	State   string `json:"state"`
	Address string `json:"address,omitempty"`
	Height  uint64 `json:"height,omitempty"`
	Detail  string `json:"detail,omitempty"`
	// RestoredFraction is in the range [0, 1].
	RestoredFraction float64 `json:"restored_fraction,omitempty"`
}

type restoreProgress struct {
	DoneBytes  uint64 `json:"done_bytes"`
	TotalBytes uint64 `json:"total_bytes"`
	// EtaMs is 0 if it is unknown.
	EtaMs int64 `json:"eta_ms"`
}

func (s *Server) readOverview(ctx context.Context, network *client.Client, _ *http.Request) (any, error) {
	survey, samples, err := s.refreshSurvey(ctx, network)
	if err != nil {
		return nil, err
	}
	document := buildOverview(survey)
	document.Name, document.Samples = network.Genesis().Name, samples
	return document, nil
}

func buildOverview(survey *netstatus.Survey) *overview {
	committee := survey.Committee
	document := &overview{
		Epoch: uint64(committee.Epoch), Members: len(committee.Members), Quorum: committee.Quorum(), Margin: committee.Margin(),
		Partitions: survey.SummarizePartitions(),
	}
	rows := map[client.PublicKey]*validatorRow{}
	for _, summary := range survey.SummarizeValidators() {
		row := &validatorRow{ValidatorSummary: summary, Replicas: make([]replicaCell, survey.PartitionCount)}
		for partition := range row.Replicas {
			row.Replicas[partition] = replicaCell{State: "unreachable", Detail: "no known node hosts this partition"}
		}
		document.Validators, rows[summary.Key] = append(document.Validators, row), row
	}
	for index := range survey.Nodes {
		report := &survey.Nodes[index]
		document.addNode(survey, report, rows[report.Node.Key])
	}
	return document
}

func (o *overview) addNode(survey *netstatus.Survey, report *netstatus.NodeReport, row *validatorRow) {
	// A node that could not open its data directory reports warnings and no partitions.
	absent := replicaCell{State: "stopped", Address: report.Node.Address, Detail: strings.Join(report.Status.GetWarnings(), "; ")}
	if report.Err != nil {
		absent.State, absent.Detail = "unreachable", report.Err.Error()
	}
	for partition := range row.Replicas {
		if report.Node.HostsPartition(client.PartitionID(partition)) {
			row.Replicas[partition] = absent
		}
	}
	if !report.Status.GetReady() {
		row.Restore.addNode(report.Status)
	}
	for _, status := range report.Status.GetPartitions() {
		if int(status.Partition) >= survey.PartitionCount {
			continue
		}
		row.Replicas[status.Partition] = describeReplica(report.Node.Address, status, row.Member, survey.IsVoter(report, status))
		// Only the replica that the partition's summary describes counts: a lagging one lacks acks.
		if ageMs := status.Ledger.GetOldestUndeliveredMs(); ageMs > o.OldestUndeliveredMs && ageMs == o.Partitions[status.Partition].OldestUndeliveredMs {
			o.OldestUndeliveredMs, o.OldestSender = ageMs, status.Ledger.OldestSender
		}
	}
}

// addNode estimates the remaining time from the node's total rate, because its
// partitions share one download budget. Compressed pages make the estimate too long.
func (p *restoreProgress) addNode(node *cairnv1.NodeStatus) {
	var remainingBytes, downloadedBytes, elapsedMs float64
	for _, status := range node.GetPartitions() {
		if restore := status.Restore; restore != nil {
			p.DoneBytes, p.TotalBytes = p.DoneBytes+restore.DoneBytes, p.TotalBytes+restore.TotalBytes
			remainingBytes += float64(restore.TotalBytes) - float64(restore.DoneBytes)
			downloadedBytes += float64(restore.DownloadedBytes)
			elapsedMs = max(elapsedMs, float64(node.TimeMs-restore.StartTimeMs))
		}
	}
	if downloadedBytes > 0 {
		p.EtaMs = max(p.EtaMs, int64(remainingBytes/downloadedBytes*elapsedMs))
	}
}

func describeReplica(address string, status *cairnv1.PartitionStatus, isMember, isVoter bool) replicaCell {
	cell := replicaCell{Address: address, Height: status.BatchHeight, Detail: strings.Join(status.Reasons, "; ")}
	switch unavailableCount := status.Ledger.GetUnavailableChainCount(); {
	case status.Failure != "":
		cell.State = "stopped"
	case !status.Ready:
		cell.State = "joining"
		if totalBytes := status.Restore.GetTotalBytes(); totalBytes > 0 {
			cell.RestoredFraction = min(1, float64(status.Restore.DoneBytes)/float64(totalBytes))
		}
	case isMember && !isVoter:
		cell.State, cell.Detail = "degraded", "has not voted for a recent batch"
	case unavailableCount > 0:
		cell.State, cell.Detail = "degraded", fmt.Sprintf("unavailable chains: %d", unavailableCount)
	case isVoter:
		cell.State = "voting"
	default:
		cell.State = "following"
	}
	return cell
}

// explainOldestMessage returns the channel with a chain's oldest undelivered message, or nil.
func (s *Server) explainOldestMessage(ctx context.Context, network *client.Client, request *http.Request) (any, error) {
	id, err := parseInteger("chain", request.PathValue("chain"))
	if err != nil {
		return nil, err
	}
	survey, _, err := s.refreshSurvey(ctx, network)
	if err != nil {
		return nil, err
	}
	report, err := survey.ExplainDelivery(ctx, network, client.ChainID(id))
	if err != nil || len(report.Channels) == 0 {
		return nil, err
	}
	return report.Channels[0], nil
}
