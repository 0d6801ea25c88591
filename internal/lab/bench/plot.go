package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/go-analyze/charts"
)

// The files that WritePlots writes.
const (
	TimelinePlotFile = "rejoin-timeline.svg"
	HistoryPlotFile  = "rejoin-history.svg"
)

// The size of one chart, in pixels.
const (
	chartWidth  = 900
	chartHeight = 300
)

// WritePlots writes to directory the rate and latency through the wipes and, if replays
// from genesis were measured, their times beside the rejoin times.
func (r *Rejoin) WritePlots(directory string) error {
	if len(r.Wipes) == 0 {
		return nil
	}
	err := writeCharts(filepath.Join(directory, TimelinePlotFile), r.buildTimelineCharts()...)
	if r.Wipes[0].ReplaySeconds > 0 {
		err = errors.Join(err, writeCharts(filepath.Join(directory, HistoryPlotFile), r.buildHistoryChart()))
	}
	return err
}

func (r *Rejoin) buildTimelineCharts() []charts.LineChartOption {
	var labels, intervals []string
	var scheduled, settled, p50, p99 []float64
	seconds := r.Load.Seconds
	// The schedule ends within its last second, which is therefore left out.
	for index := 0; index+1 < len(seconds) && seconds[index+1].Scheduled > 0; index++ {
		second := seconds[index]
		labels = append(labels, strconv.Itoa(index))
		scheduled, settled = append(scheduled, float64(second.Scheduled)), append(settled, float64(second.Settled))
		p50, p99 = append(p50, second.P50), append(p99, second.P99)
	}
	for _, wipe := range r.Wipes {
		intervals = append(intervals, fmt.Sprintf("%.1f to %.1f", wipe.OffsetSeconds, wipe.OffsetSeconds+wipe.Seconds))
	}
	timeTitle := "seconds (rejoin from " + strings.Join(intervals, ", ") + ")"
	return []charts.LineChartOption{
		newChart(timeTitle, "payments/s", labels, charts.LineSeriesList{{Name: "scheduled", Values: scheduled}, {Name: "settled", Values: settled}}),
		newChart(timeTitle, "settlement latency, ms", labels, charts.LineSeriesList{{Name: "p50", Values: p50}, {Name: "p99", Values: p99}}),
	}
}

func (r *Rejoin) buildHistoryChart() charts.LineChartOption {
	var labels []string
	var rejoins, replays []float64
	for _, wipe := range r.Wipes {
		labels = append(labels, humanize.Comma(wipe.HistoryPayments))
		rejoins, replays = append(rejoins, wipe.Seconds), append(replays, wipe.ReplaySeconds)
	}
	return newChart("payments in history", "seconds to ready", labels,
		charts.LineSeriesList{{Name: "rejoin from checkpoints", Values: rejoins}, {Name: "replay from genesis", Values: replays}})
}

func newChart(xTitle, yTitle string, labels []string, series charts.LineSeriesList) charts.LineChartOption {
	const maxLabelCount = 12
	formatValue := func(value float64) string { return humanize.FtoaWithDigits(value, 2) }
	chart := charts.NewLineChartOptionWithSeries(series)
	chart.XAxis.Title, chart.XAxis.Labels, chart.XAxis.LabelCount = xTitle, labels, min(len(labels), maxLabelCount)
	chart.YAxis = []charts.YAxisOption{{Title: yTitle, Min: new(0.0), PreferNiceIntervals: new(true), ValueFormatter: formatValue}}
	return chart
}

// writeCharts writes an SVG file with one chart below the other.
func writeCharts(path string, rows ...charts.LineChartOption) error {
	painter := charts.NewPainter(charts.PainterOptions{OutputFormat: charts.ChartOutputSVG, Width: chartWidth, Height: len(rows) * chartHeight})
	for index, chart := range rows {
		area := charts.NewBox(0, index*chartHeight, chartWidth, (index+1)*chartHeight)
		if err := painter.Child(charts.PainterBoxOption(area)).LineChart(chart); err != nil {
			return fmt.Errorf("draw %s: %w", path, err)
		}
	}
	image, err := painter.Bytes()
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, image, 0o644)
}
