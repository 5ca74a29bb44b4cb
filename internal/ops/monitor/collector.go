package monitor

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/procfs"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// NewNodeMetricsHandler returns the handler of /metrics on a node's own admin port.
func NewNodeMetricsHandler(node topology.Node, getStatus func(context.Context) (adminapi.NodeStatus, error)) http.Handler {
	return newMetricsHandler(newNodeCollector(func() []nodeSample { return []nodeSample{sampleNode(node, getStatus)} }))
}

func newMetricsHandler(collectors ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors...)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

var (
	configurationGroupUp = newGauge("configuration_group_up", "1 if the machine has heard of a leader of the configuration group within 10 s.")
	healingPlans         = newGauge("self_healing_plans", "Running plans that self-healing has made.")
	healingBlocked       = newGauge("self_healing_blocked", "1 if self-healing waits for another reason than timer, drained or spread.")
	healingWaiting       = newGauge("self_healing_waiting", "Self-healing does not move nodes from or to the machine subject, for reason; always 1.", "subject", "reason")
)

func newMachineCollector(getStatus func() adminapi.MachineStatus) prometheus.Collector {
	return collector(func(output chan<- prometheus.Metric) {
		status, problems := getStatus(), problemSet{}
		output <- prometheus.MustNewConstMetric(machineInfo, prometheus.GaugeValue, 1, status.Name, status.ClusterID, adminapi.GetVersion())
		writer := metricWriter{output, []string{status.Name, "", ""}}
		writer.writeDiskSpace(status.Disk) // A full disk ends the nodes, so they could not report it.
		writer.writeGateway(status.Gateway)
		if status.HasGroupLeader != nil {
			writer.writeFlag(configurationGroupUp, *status.HasGroupLeader)
			writer.writeValue(healingPlans, float64(status.HealingPlanCount))
			writer.writeFlag(healingBlocked, slices.ContainsFunc(status.HealingWaits, configuration.HealingWait.NeedsOperator))
		}
		for _, wait := range status.HealingWaits {
			writer.writeValue(healingWaiting, 1, wait.Machine, string(wait.Reason))
		}
		problems.addProblems("", health.ListMachineProblems(status))
		problems.writeProblems(output)
	})
}

var shardConfigured = prometheus.NewDesc("leasekv_shard_configured", "A shard of the cluster that has started and is not retired; always 1.", []string{"machine", "shard"}, nil)

// newShardCollector lets an alert tell a retired shard from one whose machines are all down.
func newShardCollector(machineName string, getCluster func() *topology.Cluster) prometheus.Collector {
	return collector(func(output chan<- prometheus.Metric) {
		cluster := getCluster()
		for shard := range cluster.ShardCount {
			if !cluster.IsShardStarting(shard) {
				output <- prometheus.MustNewConstMetric(shardConfigured, prometheus.GaugeValue, 1, machineName, strconv.Itoa(shard))
			}
		}
	})
}

// collector is an unchecked collector, which describes nothing in advance, because nodes and problems change at run time.
type collector func(chan<- prometheus.Metric)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(output chan<- prometheus.Metric) { c(output) }

func newNodeCollector(getSamples func() []nodeSample) prometheus.Collector {
	return collector(func(output chan<- prometheus.Metric) { writeNodes(output, getSamples()) })
}

func writeNodes(output chan<- prometheus.Metric, samples []nodeSample) {
	problems := problemSet{}
	for _, sample := range samples {
		problems.addNode(sample)
		node, status := sample.node, sample.status
		writer := metricWriter{output, []string{node.Machine, strconv.Itoa(node.Shard), formatNodeID(node.ID)}}
		writer.writeFlag(nodeUp, status != nil)
		writer.writeFlag(nodeReady, health.CheckReady(status) == nil)
		if status != nil {
			writer.writeFlag(canRead, health.CanRead(status))
			writer.writeFlag(canWrite, health.CanWrite(status))
			writer.writeReplica(status)
			writer.writeFollowers(status)
			writer.writeElections(&status.Metrics)
			writer.writeCounters(counterMetrics, status.Counters)
			writer.writeSecurity(status.Security)
			writer.writeProcess(status.ProcessID)
		}
	}
	problems.writeProblems(output)
}

// metric is a gauge or a counter with the labels of a node.
type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
}

func newDescription(name, help string, extraLabels ...string) *prometheus.Desc {
	return prometheus.NewDesc("leasekv_"+name, help, append([]string{"machine", "shard", "node"}, extraLabels...), nil)
}

func newGauge(name, help string, extraLabels ...string) metric {
	return metric{newDescription(name, help, extraLabels...), prometheus.GaugeValue}
}

func newCounter(name, help string, extraLabels ...string) metric {
	return metric{newDescription(name, help, extraLabels...), prometheus.CounterValue}
}

// metricWriter emits the metrics of one node.
type metricWriter struct {
	output chan<- prometheus.Metric
	labels []string
}

func (w metricWriter) writeValue(m metric, value float64, extraLabels ...string) {
	w.output <- prometheus.MustNewConstMetric(m.description, m.valueType, value, slices.Concat(w.labels, extraLabels)...)
}

func (w metricWriter) writeFlag(m metric, isSet bool, extraLabels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeValue(m, value, extraLabels...)
}

func (w metricWriter) writeHistogram(description *prometheus.Desc, histogram *eventloop.Histogram) {
	buckets, sampleCount := map[float64]uint64{}, uint64(0)
	for index, count := range histogram.Counts {
		sampleCount += count
		if index < len(eventloop.HistogramBounds) {
			buckets[eventloop.HistogramBounds[index].Seconds()] = sampleCount
		}
	}
	w.output <- prometheus.MustNewConstHistogram(description, sampleCount, histogram.Sum.Seconds(), buckets, w.labels...)
}

// writeProcess reads /proc, which costs the node nothing. It writes nothing if the process has exited.
func (w metricWriter) writeProcess(processID int) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		w.writeValue(residentMemory, float64(stat.ResidentMemory()))
		w.writeValue(cpuTime, stat.CPUTime())
	}
}
