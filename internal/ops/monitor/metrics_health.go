package monitor

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/health"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var (
	canRead  = newGauge("can_read", "1 if the node answers the reads of any client, as the leader or in its place.")
	canWrite = newGauge("can_write", "1 if the node leads a caught-up majority, and accepts writes that add data.")
	// A leader reports the problems of its followers, so several targets may have one problem.
	problemInfo = newGauge("problem", "1 for each problem. The labels name the machine and the node that have it.", "kind", "class")

	zoneNeeded    = newGauge("zone_needed", "1 if the leader's shard has no caught-up majority without the zone.", "zone")
	machineNeeded = newGauge("machine_needed", "1 if the leader's shard has no caught-up majority without that machine.", "needed_machine")

	availableSpace = newGauge("disk_available_bytes", "Free space of the file system of the data directory.")
	totalSpace     = newGauge("disk_size_bytes", "Size of the file system of the data directory.")
)

func (w metricWriter) writeDiskSpace(disk adminapi.DiskSpace) {
	if disk.TotalBytes > 0 {
		w.writeValue(availableSpace, float64(disk.AvailableBytes))
		w.writeValue(totalSpace, float64(disk.TotalBytes))
	}
}

// problemSet holds label values. A series that occurred twice would fail the whole scrape.
type problemSet map[problemLabels]bool

type problemLabels struct {
	machine, shard, node string
	kind                 health.Kind
}

func (s problemSet) addProblems(shard string, problems health.Problems) {
	for _, problem := range problems {
		labels := problemLabels{machine: problem.Machine, shard: shard, kind: problem.Kind}
		if problem.Node != raft.None {
			labels.node = formatNodeID(problem.Node)
		}
		s[labels] = true
	}
}

func (s problemSet) addNode(sample nodeSample) {
	problems := health.Problems{{Kind: health.Down, Node: sample.node.ID}}
	if sample.status != nil {
		problems = health.ListProblems(sample.status)
	}
	problems.AssignMachines(func(id raft.NodeID) string {
		if id == sample.node.ID {
			return sample.node.Machine
		}
		return sample.status.Conditions.Locations[id].Machine
	})
	s.addProblems(strconv.Itoa(sample.node.Shard), problems)
}

func (s problemSet) writeProblems(output chan<- prometheus.Metric) {
	for labels := range s {
		metricWriter{output, []string{labels.machine, labels.shard, labels.node}}.writeValue(problemInfo, 1, string(labels.kind), string(labels.kind.GetClass()))
	}
}

func formatNodeID(id raft.NodeID) string { return strconv.FormatUint(uint64(id), 10) }

// writeTolerance takes the status of a leader.
func (w metricWriter) writeTolerance(status *adminapi.NodeStatus) {
	voters := health.ListVoters(status)
	w.writeValue(toleratedFailures, float64(voters.CountToleratedFailures()))
	tolerance := health.ComputeTolerance(voters)
	for zone, shardCount := range tolerance.Zones {
		w.writeValue(zoneNeeded, float64(shardCount), zone)
	}
	for machine, shardCount := range tolerance.Machines {
		w.writeValue(machineNeeded, float64(shardCount), machine)
	}
}
