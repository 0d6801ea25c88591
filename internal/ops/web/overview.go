package web

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/health"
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
	// Problems omits the joins that advance, which Validators shows.
	Problems health.Problems `json:"problems"`
	// OldestSender sent the oldest overdue message, if OldestUndeliveredMs is not 0.
	OldestSender        client.ChainID `json:"oldest_sender"`
	OldestUndeliveredMs int64          `json:"oldest_undelivered_ms"`
	Samples             []sample       `json:"samples"`
	// The data is AgeMs old, and comes from AnsweredCount of NodeCount nodes.
	AgeMs         int64 `json:"age_ms"`
	AnsweredCount int   `json:"answered_count"`
	NodeCount     int   `json:"node_count"`
}

type validatorRow struct {
	*netstatus.ValidatorSummary
	// Replicas is indexed by partition.
	Replicas []replicaCell `json:"replicas"`
	// Restore adds up the downloads of the nodes that are not ready.
	Restore health.RestoreProgress `json:"restore"`
}

type replicaCell struct {
	State   string `json:"state"`
	Address string `json:"address,omitempty"`
	Height  uint64 `json:"height,omitempty"`
	Detail  string `json:"detail,omitempty"`
	// RestoredFraction is in the range [0, 1].
	RestoredFraction float64 `json:"restored_fraction,omitempty"`
}

func (s *Server) readOverview(ctx context.Context, network *client.Client, _ *http.Request) (any, error) {
	observed, err := s.observeNetwork(ctx, network)
	if err != nil {
		return nil, err
	}
	document := buildOverview(observed.survey)
	document.Name, document.Samples, document.AgeMs = network.Genesis().Name, observed.samples, time.Since(observed.startTime).Milliseconds()
	return document, nil
}

func buildOverview(survey *netstatus.Survey) *overview {
	committee := survey.Committee
	document := &overview{
		Epoch: uint64(committee.Epoch), Members: len(committee.Members), Quorum: committee.Quorum(), Margin: committee.Margin(),
		Partitions: survey.SummarizePartitions(), AnsweredCount: survey.CountAnswers(), NodeCount: len(survey.Nodes),
		Problems: slices.DeleteFunc(survey.ListProblems(), func(problem health.Problem) bool { return problem.Kind == health.Joining }),
	}
	for _, summary := range document.Partitions {
		if summary.IsOverdue() && summary.OldestUndeliveredMs > document.OldestUndeliveredMs {
			document.OldestUndeliveredMs, document.OldestSender = summary.OldestUndeliveredMs, summary.OldestSender
		}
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
		rows[report.Node.Key].addNode(survey, report)
	}
	return document
}

func (row *validatorRow) addNode(survey *netstatus.Survey, report *netstatus.NodeReport) {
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
		row.Restore.AddNode(report.Status)
	}
	for _, status := range report.Status.GetPartitions() {
		if int(status.Partition) >= survey.PartitionCount {
			continue
		}
		row.Replicas[status.Partition] = describeReplica(report.Node.Address, status, row.Member, survey.IsVoter(report, status))
	}
}

func describeReplica(address string, status *cairnv1.PartitionStatus, isMember, isVoter bool) replicaCell {
	cell := replicaCell{Address: address, Height: status.BatchHeight, Detail: strings.Join(status.Reasons, "; ")}
	switch unavailableCount := status.Ledger.GetUnavailableChainCount(); {
	case status.Failure != "":
		cell.State = "stopped"
	case status.Phase == "stale":
		cell.State = "degraded"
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

// explainOldestMessage returns the channel with a chain's oldest undelivered message or, if all have arrived, its oldest missing ack, or nil.
func (s *Server) explainOldestMessage(ctx context.Context, network *client.Client, request *http.Request) (any, error) {
	id, err := parseInteger("chain", request.PathValue("chain"))
	if err != nil {
		return nil, err
	}
	observed, err := s.observeNetwork(ctx, network)
	if err != nil {
		return nil, err
	}
	report, err := observed.survey.ExplainDelivery(ctx, network, client.ChainID(id))
	if err != nil || len(report.Channels) == 0 {
		return nil, err
	}
	return report.Channels[0], nil
}
