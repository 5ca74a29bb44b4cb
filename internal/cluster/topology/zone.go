package topology

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ErrZoneRisk is the class of the refusals that --accept-zone-risk overrides.
var ErrZoneRisk = errors.New("the loss of one zone would leave no majority")

// HasZones reports whether any of machines has a zone. Those without one then count as one further zone.
func HasZones(machines []Machine) bool {
	return slices.ContainsFunc(machines, func(machine Machine) bool { return machine.Zone != "" })
}

// FormatZone returns the name of zone in messages.
func FormatZone(zone string) string { return cmp.Or(zone, "(none)") }

// ListZones returns the sorted names of the zones that have nodes.
func (c *Cluster) ListZones() []string {
	zones := map[string]bool{}
	for _, node := range c.Nodes {
		zones[node.Zone] = true
	}
	delete(zones, "")
	return slices.Sorted(maps.Keys(zones))
}

// FindZoneNodes returns the nodes of the named zone. It fails if there is none.
func (c *Cluster) FindZoneNodes(zone string) ([]Node, error) {
	switch zones := c.ListZones(); {
	case len(zones) == 0:
		return nil, fmt.Errorf("zone %q has no nodes: the cluster has no zones", zone)
	case !slices.Contains(zones, zone):
		return nil, fmt.Errorf("zone %q has no nodes; the zones are %s", zone, strings.Join(zones, ", "))
	}
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node Node) bool { return node.Zone != zone }), nil
}

// ZoneCounts holds the number of one shard's voters in each zone.
type ZoneCounts map[string]int

// CountZoneVoters counts those of nodes that are not learners.
func CountZoneVoters(nodes []Node) ZoneCounts {
	counts := ZoneCounts{}
	for _, node := range nodes {
		if !node.IsLearner {
			counts[node.Zone]++
		}
	}
	return counts
}

// AddVoters returns a copy with count more voters in zone. count may be negative.
func (z ZoneCounts) AddVoters(zone string, count int) ZoneCounts {
	z = maps.Clone(z)
	if z[zone] += count; z[zone] == 0 {
		delete(z, zone)
	}
	return z
}

func (z ZoneCounts) findLargestZone() (largest string, voterCount int) {
	for zone, count := range z {
		if voterCount += count; cmp.Or(z[largest]-count, cmp.Compare(zone, largest)) < 0 {
			largest = zone
		}
	}
	return largest, voterCount
}

// ComputeDeficit returns the number of voters that a majority lacks after the loss of the largest zone.
// It is 0 if the shard survives the loss of any zone, or has no zones.
func (z ZoneCounts) ComputeDeficit() int {
	largest, voterCount := z.findLargestZone()
	if z[""] == voterCount {
		return 0
	}
	return max(0, z[largest]-computeZoneLimit(voterCount))
}

// computeZoneLimit returns the number of a shard's voterCount voters that one zone may hold.
func computeZoneLimit(voterCount int) int { return voterCount - raft.ComputeQuorum(voterCount) }

// CheckZoneLoss returns an ErrZoneRisk unless ComputeDeficit is 0.
func (z ZoneCounts) CheckZoneLoss() error {
	if z.ComputeDeficit() == 0 {
		return nil
	}
	largest, voterCount := z.findLargestZone()
	return fmt.Errorf("%w: zone %s would hold %d of %d voters, and a majority needs %d",
		ErrZoneRisk, FormatZone(largest), z[largest], voterCount, raft.ComputeQuorum(voterCount))
}
