package chaos

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// leaderZone holds every leader of a zone scenario, and the most voters that a zone may hold in most shards.
const leaderZone = "z1"

// listZoneScenarios returns scenarios with more machines than replicas, so that they depend on the allocator.
func listZoneScenarios() []Scenario {
	scenarios := []Scenario{
		{Name: "zone-killed", Description: "the leaders' zone, of three, is killed and stays down; the other zones answer reads and elect leaders", clusterSteps: loseLeaderZone(keepDown())},
		{Name: "zone-paused", Description: "likewise, paused", clusterSteps: loseLeaderZone(pauseProcess())},
		{Name: "zone-cut", Description: "likewise, cut off from peers and from clients", clusterSteps: loseLeaderZone(cutPeersAndClients())},
		{Name: "zone-one-way-cut", Description: "likewise, able to receive but not to send", clusterSteps: loseLeaderZone(cutLinks(faultapi.DirectionOut))},
		{Name: "zone-link-cut", Description: "the leaders' zone loses one other zone; every gateway still reaches every leader", clusterSteps: cutZoneLink},
	}
	for index := range scenarios {
		scenarios[index].localArguments = []string{"--machines", "9", "--zones", "3", "--leader-zone", leaderZone}
	}
	return scenarios
}

func loseLeaderZone(kind faultKind) func(*script) {
	return func(s *script) { s.loseNodes(kind, s.listZoneNodes(leaderZone)) }
}

func (s *script) listZoneNodes(zone string) []topology.Node {
	return slices.DeleteFunc(slices.Clone(s.targetNodes), func(node topology.Node) bool { return node.Zone != zone })
}
