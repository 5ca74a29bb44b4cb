package history

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

//go:embed timeline.html
var timelineTemplate string

const (
	// The latency axis is logarithmic, from 10 microseconds to 100 seconds.
	minLatencyExponent, maxLatencyExponent = -5, 2
	// minDrawnGap hides the gaps that scheduling alone causes.
	minDrawnGap = 50 * time.Millisecond
	colorCount  = 5
)

// timelineView is the data of the template. Positions are percentages of the plot's width or height.
type timelineView struct {
	*Report
	TimeTicks, LatencyTicks []tick
	Curves                  []curve
	RateCurve               string
	MaxRate                 string
	Rows                    []shardRow
	Machines                []bar
}

type tick struct {
	Position float64
	Label    string
}

type curve struct{ Class, Label, Points string }

type shardRow struct {
	Shard int
	Bars  []bar
}

type bar struct {
	Class, Label, Title string
	Left, Width         float64
}

// SaveTimeline writes a self-contained HTML page with the verdicts, latencies, leases and faults.
func (r *Report) SaveTimeline(path string) error {
	page, err := template.New("timeline").Parse(timelineTemplate)
	if err != nil {
		return err
	}
	view := &timelineView{Report: r}
	view.addTicks()
	view.addCurves()
	for shard := range r.Run.Shards {
		view.Rows = append(view.Rows, shardRow{shard, view.listBars(shard)})
	}
	var output bytes.Buffer
	if err := page.Execute(&output, view); err != nil {
		return err
	}
	return os.WriteFile(path, output.Bytes(), 0o644)
}

func (v *timelineView) convertTime(instant time.Duration) float64 {
	return math.Round(1e6*min(max(instant.Seconds()/v.Run.Duration.Seconds(), 0), 1)) / 1e4
}

func convertLatency(latency time.Duration) float64 {
	exponent := min(max(math.Log10(latency.Seconds()), minLatencyExponent), maxLatencyExponent)
	return 100 * (maxLatencyExponent - exponent) / (maxLatencyExponent - minLatencyExponent)
}

func (v *timelineView) addTicks() {
	const maxTickCount = 20
	step := time.Second
	for factors, index := []float64{2, 2.5, 2}, 0; v.Run.Duration/step > maxTickCount; index++ {
		step = time.Duration(float64(step) * factors[index%len(factors)])
	}
	for index := range v.Run.Duration/step + 1 {
		instant := time.Duration(int64(index) * int64(step))
		v.TimeTicks = append(v.TimeTicks, tick{v.convertTime(instant), fmt.Sprintf("%.0f s", instant.Seconds())})
	}
	for latency := 100 * time.Microsecond; latency <= 10*time.Second; latency *= 10 {
		v.LatencyTicks = append(v.LatencyTicks, tick{convertLatency(latency), latency.String()})
	}
}

func (v *timelineView) addCurves() {
	series := v.Run.Load.Series
	// An interval without a request has no latency, and interrupts the curve.
	tracePath := func(getHeight func(bench.Point) (height float64, isDefined bool)) string {
		var path strings.Builder
		operator := 'M'
		for _, point := range series {
			if height, isDefined := getHeight(point); isDefined && point.Start <= v.Run.Duration {
				fmt.Fprintf(&path, "%c%.3f %.2f", operator, v.convertTime(point.Start), height)
				operator = 'L'
			} else {
				operator = 'M'
			}
		}
		return path.String()
	}
	addCurve := func(class, label string, getLatency func(bench.Point) time.Duration) {
		v.Curves = append(v.Curves, curve{class, label, tracePath(func(point bench.Point) (float64, bool) {
			return convertLatency(getLatency(point)), getLatency(point) > 0
		})})
	}
	addCurve("color0", "read p50", func(point bench.Point) time.Duration { return point.Reads.P50 })
	addCurve("color1", "read p99", func(point bench.Point) time.Duration { return point.Reads.P99 })
	addCurve("color2", "write p99", func(point bench.Point) time.Duration { return point.Writes.P99 })

	// The backlog that follows a gap would otherwise set the scale.
	maxRate := max(2*v.Run.Load.Options.ReadRate, 1)
	v.MaxRate = fmt.Sprintf("%.0f", maxRate)
	v.RateCurve = tracePath(func(point bench.Point) (float64, bool) { return 100 - 100*min(point.Reads.Rate/maxRate, 1), true })
}

func (v *timelineView) newBar(class string, span Span, format string, values ...any) bar {
	left := v.convertTime(span.Start)
	title := fmt.Sprintf("%s, %s to %s", fmt.Sprintf(format, values...), formatTime(span.Start), formatTime(span.End))
	return bar{Class: class, Title: title, Left: left, Width: math.Round(1e4*(v.convertTime(span.End)-left)) / 1e4}
}

// getMachineClass returns the color of the node's machine, and adds the machine to the legend.
func (v *timelineView) getMachineClass(shard int, id raft.NodeID) string {
	machine := "unknown"
	for _, node := range v.Run.Shards[shard].Nodes {
		if node.ID == id {
			machine = node.Machine
		}
	}
	index := slices.IndexFunc(v.Machines, func(entry bar) bool { return entry.Label == machine })
	if index < 0 {
		index = len(v.Machines)
		v.Machines = append(v.Machines, bar{Class: fmt.Sprint("color", index%colorCount), Label: machine})
	}
	return v.Machines[index].Class
}

func (v *timelineView) listBars(shard int) (bars []bar) {
	for _, node := range v.Run.Shards[shard].Nodes {
		v.getMachineClass(shard, node.ID) // orders the legend as the cluster file does
	}
	for _, interval := range v.Run.Shards[shard].ServingIntervals {
		lease := v.newBar("lease "+v.getMachineClass(shard, interval.Node), interval.Span, "node %d served term %d", interval.Node, interval.Term)
		lease.Label = fmt.Sprint("n", interval.Node)
		bars = append(bars, lease)
	}
	// Short faults are drawn last, on top of the long ones.
	faults := slices.DeleteFunc(slices.Clone(v.Run.Faults), func(fault Fault) bool { return !fault.affectsShard(shard) })
	slices.SortStableFunc(faults, func(a, b Fault) int { return int(b.GetDuration() - a.GetDuration()) })
	for _, fault := range faults {
		nodes := slices.DeleteFunc(slices.Clone(fault.Nodes), func(id raft.NodeID) bool {
			return !slices.ContainsFunc(v.Run.Shards[shard].Nodes, func(node Node) bool { return node.ID == id })
		})
		current := v.newBar("fault", fault.Span, "nodes %v: %s", nodes, fault.Description)
		current.Label = fmt.Sprintf("%v %s", nodes, fault.Description)
		if fault.IsOutage {
			current.Class = "fault outage"
		}
		bars = append(bars, current)
	}
	for _, gap := range v.Run.Load.Gaps {
		if gap.Shard == shard && gap.GetDuration() >= minDrawnGap {
			bars = append(bars, v.newBar("gap", Span{gap.Start, gap.End}, "read gap of %s", formatDuration(gap.GetDuration())))
		}
	}
	for _, verdict := range v.Verdicts {
		for _, finding := range verdict.Findings {
			if finding.Shard == shard {
				bars = append(bars, v.newBar("finding", Span{finding.Time, finding.Time}, "%s: %s", verdict.Promise, finding.Detail))
			}
		}
	}
	return bars
}
