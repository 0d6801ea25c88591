package breakdown

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/corvane-pay/cairn/internal/node/resources"
)

// WriteTables writes the report with a tab between cells, and an empty line after each table.
func (r *Report) WriteTables(output io.Writer) {
	if r.Rejoin != nil {
		r.Rejoin.writeTable(output)
	}
	r.writeHosts(output)
	r.Batches.writeTable(output, "batch", r.UntracedBatches)
	r.Payments.writeTable(output, "payment", r.UntracedPayments)
}

func (r *Rejoin) writeTable(output io.Writer) {
	limit := "no limit"
	if r.LimitSeconds > 0 {
		limit = fmt.Sprintf("%.1f times the limit of %.2f s", r.Seconds/r.LimitSeconds, r.LimitSeconds)
	}
	fmt.Fprintf(output, "The rejoin took %.2f s, %s: %s.\n", r.Seconds, limit, r.LimitBasis)
	fmt.Fprintln(output, "joiners' seconds until\thalf\t90%\tall")
	for _, phase := range r.Phases {
		fmt.Fprintf(output, "  %s\t%.2f\t%.2f\t%.2f\n", phase.Name, phase.HalfSeconds, phase.MostSeconds, phase.LastSeconds)
	}
	for _, late := range r.Last {
		fmt.Fprintf(output, "Last: %s at %s, %.2f s, mostly before %q: %s (%s).\n", late.Name, late.Address, late.Seconds, late.Phase, late.Cause, late.Evidence)
	}
	fmt.Fprintln(output)
}

// writeHosts writes the mean of each group of nodes, and the busiest node that is no joiner.
func (r *Report) writeHosts(output io.Writer) {
	if len(r.Hosts) == 0 {
		return
	}
	fmt.Fprint(output, "machines' time\tnode's cores")
	for _, use := range uses {
		fmt.Fprint(output, "\t", use.name)
	}
	fmt.Fprintln(output, "\tthrottled\tMB/s in\tout\tto disk")
	others := slices.DeleteFunc(slices.Clone(r.Hosts), func(host Host) bool { return host.IsJoiner })
	title := "all nodes"
	if r.Rejoin != nil {
		title = "other nodes"
		writeUsage(output, "joiners, downloading", r.Rejoin.Download)
		writeUsage(output, "joiners, catching up", r.Rejoin.Replay)
	}
	var total resources.Usage
	for _, host := range others {
		total.Add(host.Usage)
	}
	writeUsage(output, title, total)
	if len(others) > 1 {
		busiest := slices.MinFunc(others, func(a, b Host) int { return cmp.Compare(a.ComputeShare(a.IdleSeconds), b.ComputeShare(b.IdleSeconds)) })
		writeUsage(output, "busiest: "+busiest.Name, busiest.Usage)
	}
	fmt.Fprintln(output)
}

func writeUsage(output io.Writer, title string, usage resources.Usage) {
	if usage.Seconds == 0 {
		return
	}
	fmt.Fprintf(output, "  %s\t%.2f", title, usage.NodeSeconds/usage.Seconds)
	for _, use := range uses {
		fmt.Fprintf(output, "\t%.0f%%", 100*usage.ComputeShare(use.getSeconds(&usage)))
	}
	fmt.Fprintf(output, "\t%.0f%%", 100*usage.ComputeShare(usage.ThrottledSeconds))
	for _, byteCount := range []float64{usage.ReceivedBytes, usage.SentBytes, usage.WrittenBytes} {
		fmt.Fprintf(output, "\t%.0f", byteCount/1e6/usage.Seconds)
	}
	fmt.Fprintln(output)
}

// writeTable accepts a nil receiver.
func (s *Steps) writeTable(output io.Writer, subject string, untracedCount int) {
	if s == nil {
		return
	}
	fmt.Fprintf(output, "The median %s took %.1f ms, and its limit is %.1f ms: %s.\n", subject, s.Median.TotalMs, s.LimitMs, s.LimitBasis)
	fmt.Fprintf(output, "%s, ms (%d of %d)\tmedian\twaited for\tslowest 1%%\twaited for\n", subject, s.Count, s.Count+untracedCount)
	for index, step := range s.Median.Steps {
		fmt.Fprintf(output, "  %s\t%s\t%s\n", step.Name, step.formatCells(), s.Slowest.Steps[index].formatCells())
	}
	fmt.Fprintf(output, "  total\t%s\t%s\n\n", s.Median.formatCells(), s.Slowest.formatCells())
}

func (s *Step) formatCells() string {
	if s.Member == "" {
		return fmt.Sprintf("%.1f\t-", s.Ms)
	}
	return fmt.Sprintf("%.1f\t%s (%.0f%%)", s.Ms, s.Member, 100*s.MemberShare)
}

func (g *Group) formatCells() string {
	if g.Operations == 0 {
		return fmt.Sprintf("%.1f\t", g.TotalMs)
	}
	return fmt.Sprintf("%.1f\t%.0f operations", g.TotalMs, g.Operations)
}
