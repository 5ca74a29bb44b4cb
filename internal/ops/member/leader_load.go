package member

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// SpreadLeaderLoad changes only the preferred leaders that topology.SpreadLeaderLoad selects for loads.
func (p *Plan) SpreadLeaderLoad(loads []float64) error {
	if len(loads) < len(p.targets) {
		return fmt.Errorf("the cluster has %d shards instead of %d: %w", len(p.targets), len(loads), ErrConcurrentChange)
	}
	p.KeepsLeaders = true
	topology.SpreadLeaderLoad(p.targets, p.cluster.LeaderZone, loads)
	return nil
}
