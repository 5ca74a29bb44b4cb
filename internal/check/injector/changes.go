package injector

import (
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// AddLinkRule disturbs the links to rule.Peers, or all links if that is empty.
func AddLinkRule(rule faultapi.LinkRule) Change {
	return func(settings *faultapi.Settings) { settings.Links = append(settings.Links, rule) }
}

// IsolateNodes cuts the links between nodes and the rest of cluster. Links among nodes stay intact,
// as they do when a machine is disconnected.
func IsolateNodes(cluster *topology.Cluster, nodes []topology.Node, direction faultapi.Direction) Change {
	isolated := GetNodeIDs(nodes)
	others := slices.DeleteFunc(GetNodeIDs(cluster.Nodes), func(id raft.NodeID) bool { return slices.Contains(isolated, id) })
	if len(nodes) == 1 {
		others = nil // An empty list matches every peer. So isolating all nodes cuts every link.
	}
	return AddLinkRule(faultapi.LinkRule{Peers: others, Direction: direction, IsCut: true})
}

// CutClients stops or resumes the traffic of the client port.
func CutClients(areCut bool) Change {
	return func(settings *faultapi.Settings) { settings.AreClientsCut = areCut }
}

// GetNodeIDs returns the IDs of nodes.
func GetNodeIDs(nodes []topology.Node) []raft.NodeID {
	var ids []raft.NodeID
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// ClockSource selects the clocks that a change affects.
type ClockSource string

// The values of ClockSource.
const (
	BothClocks ClockSource = "both"
	RawClock   ClockSource = "raw"
	BootClock  ClockSource = "boot"
)

// Validate returns an error for an unknown source.
func (s ClockSource) Validate() error {
	if s != BothClocks && s != RawClock && s != BootClock {
		return fmt.Errorf("clock source %q must be %s, %s or %s", s, BothClocks, RawClock, BootClock)
	}
	return nil
}

func changeClocks(source ClockSource, change func(*faultapi.ClockSettings)) Change {
	return func(settings *faultapi.Settings) {
		if source != BootClock {
			change(&settings.RawClock)
		}
		if source != RawClock {
			change(&settings.BootClock)
		}
	}
}

// SkewClock sets the error of the clock's rate: -0.005 is 0.5% slow.
func SkewClock(source ClockSource, skew float64) Change {
	return changeClocks(source, func(clock *faultapi.ClockSettings) { clock.Skew = skew })
}

// StepClock moves the clock forward by step.
func StepClock(source ClockSource, step time.Duration) Change {
	return changeClocks(source, func(clock *faultapi.ClockSettings) { clock.Step += step })
}

// FreezeClock stops or continues the clock.
func FreezeClock(source ClockSource, isFrozen bool) Change {
	return changeClocks(source, func(clock *faultapi.ClockSettings) { clock.IsFrozen = isFrozen })
}

// LagLoop delays every iteration of the event loop by lag.
func LagLoop(lag time.Duration) Change {
	return func(settings *faultapi.Settings) { settings.LoopLag = lag }
}

// SetDiskFaults replaces the disk faults.
func SetDiskFaults(disk faultapi.DiskSettings) Change {
	return func(settings *faultapi.Settings) { settings.Disk = disk }
}
