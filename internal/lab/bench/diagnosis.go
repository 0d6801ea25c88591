package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// profiledNodeCount nodes with the highest lag are profiled, beside two leaders.
	profiledNodeCount = 3
	profileTimeout    = admin.ProfileDuration + 10*time.Second
)

// Diagnostics is the evidence from which to find the cause of a failed run.
type Diagnostics struct {
	// Timeline has one element per second.
	Timeline []Sample `json:"timeline"`
	// PeakPending divides the pending payments of the element of Timeline that has the most.
	PeakPending []RouteCount `json:"peak_pending"`
	// Unsettled divides the payments that were not credited when their load ended.
	Unsettled []RouteCount `json:"unsettled"`
	Captures  []Capture    `json:"captures"`
}

// RouteCount is a number of payments from one partition to another.
type RouteCount struct {
	Source      int   `json:"source_partition"`
	Destination int   `json:"destination_partition"`
	Payments    int64 `json:"payments"`
}

// Capture is the state of the network when a load or a rejoin had just failed.
type Capture struct {
	Time     time.Time     `json:"time"`
	Pending  []RouteCount  `json:"pending"`
	Profiles []NodeProfile `json:"profiles"`
}

// NodeProfile names the profiles of one node.
type NodeProfile struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// Reason says why the node was chosen.
	Reason string `json:"reason"`
	// FilePrefix begins the names of the files that WriteProfiles writes, unless Error is set.
	FilePrefix string `json:"file_prefix"`
	Error      string `json:"error,omitempty"`

	node     netdir.Node
	contents map[string][]byte
}

// WriteProfiles writes every profile to directory, in pprof format.
func (d *Diagnostics) WriteProfiles(directory string) (err error) {
	for _, capture := range d.Captures {
		for _, profile := range capture.Profiles {
			for kind, content := range profile.contents {
				name := filepath.Base(fmt.Sprintf("%s-%s.pprof", profile.FilePrefix, kind))
				err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, config.PublicFileMode))
			}
		}
	}
	return err
}

// diagnosis collects Diagnostics. It is safe for concurrent use.
type diagnosis struct {
	monitor *monitor
	// controller is nil if the nodes cannot be profiled.
	controller nodeController
	parameters *protocol.Parameters
	// pending and failed count payments by the index of locateRoute.
	pending, failed []atomic.Int64

	mutex     sync.Mutex
	result    Diagnostics
	peakCount int64
}

func newDiagnosis(monitor *monitor, controller nodeController, parameters *protocol.Parameters) *diagnosis {
	routeCount := parameters.PartitionCount * parameters.PartitionCount
	return &diagnosis{
		monitor: monitor, controller: controller, parameters: parameters,
		pending: make([]atomic.Int64, routeCount), failed: make([]atomic.Int64, routeCount),
	}
}

func (d *diagnosis) locateRoute(sender, recipient protocol.ChainID) int {
	return int(d.parameters.PartitionOf(sender))*d.parameters.PartitionCount + int(d.parameters.PartitionOf(recipient))
}

func (d *diagnosis) addPending(sender, recipient protocol.ChainID, change int64) {
	d.pending[d.locateRoute(sender, recipient)].Add(change)
}

func (d *diagnosis) addFailed(sender, recipient protocol.ChainID) {
	d.failed[d.locateRoute(sender, recipient)].Add(1)
}

// listRoutes returns the routes with payments, the highest count first.
func (d *diagnosis) listRoutes(counts []atomic.Int64) (routes []RouteCount, total int64) {
	routes = []RouteCount{}
	for index := range counts {
		if count := counts[index].Load(); count > 0 {
			routes = append(routes, RouteCount{index / d.parameters.PartitionCount, index % d.parameters.PartitionCount, count})
			total += count
		}
	}
	slices.SortStableFunc(routes, func(a, b RouteCount) int { return cmp.Compare(b.Payments, a.Payments) })
	return routes, total
}

func (d *diagnosis) recordSample() {
	routes, total := d.listRoutes(d.pending)
	sample := d.monitor.buildSample()
	sample.PendingPayments = total
	for _, route := range routes {
		sample.Partitions[route.Source].PendingFrom += route.Payments
		sample.Partitions[route.Destination].PendingTo += route.Payments
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.result.Timeline = append(d.result.Timeline, sample)
	if total >= d.peakCount {
		d.peakCount, d.result.PeakPending = total, routes
	}
}

// captureFailure records the pending payments, and profiles the slowest nodes.
func (d *diagnosis) captureFailure(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, profileTimeout)
	defer cancel()
	capture := Capture{Time: time.Now().UTC()}
	capture.Pending, _ = d.listRoutes(d.pending)
	if d.controller != nil {
		capture.Profiles = d.monitor.selectSlowestNodes(capture.Pending)
	}
	var requests sync.WaitGroup
	for index := range capture.Profiles {
		profile := &capture.Profiles[index]
		profile.FilePrefix = fmt.Sprintf("%s-%s-%d", capture.Time.Format("150405.000"), profile.Name, index)
		requests.Go(func() {
			var err error
			if profile.contents, err = d.controller.CaptureProfiles(ctx, profile.node); err != nil {
				profile.contents, profile.Error = nil, err.Error()
			}
		})
	}
	requests.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.result.Captures = append(d.result.Captures, capture)
}

func (d *diagnosis) buildDiagnostics() Diagnostics {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.result.Unsettled, _ = d.listRoutes(d.failed)
	return d.result
}
