package node

import "github.com/bellhaven-pay/leasekv/internal/sys/affinity"

// A leader leaves CPUs to the gateways only up to these rates per second, of the reads that it answers itself and of the
// host's load. Above them, the leaders need the CPUs. It returns to leaving them at half of those rates.
const maxYieldingReadRate, maxYieldingHostLoad = 400, 80_000

// newGatewayFollower returns a function that takes those rates, and gives the node the CPUs that its gateway has selected.
func (p *placer) newGatewayFollower() func(readRate, hostLoad float64) {
	allLeaderCPUs, allFollowerCPUs := p.leaderCPUs, p.followerCPUs
	var usage float64
	return func(readRate, hostLoad float64) {
		const smoothing = 8
		usage += (min(max(readRate/maxYieldingReadRate, hostLoad/maxYieldingHostLoad), 4) - usage) / smoothing
		cpus := allLeaderCPUs
		if client := p.node.logClient; client != nil && (usage < 0.5 || usage < 1 && p.leaderCPUs != allLeaderCPUs) {
			if selected := client.GetLeaderCPUs(); selected != nil {
				cpus = *selected
			}
		}
		if cpus == p.leaderCPUs {
			return
		}
		previous := *p.currentCPUs
		if p.leaderCPUs, p.followerCPUs = cpus, affinity.SelectFollowerCPUs(allFollowerCPUs, cpus); *p.currentCPUs != previous {
			if err := affinity.ConfineProcess(p.currentCPUs); err != nil {
				p.node.logger.Warn("the node stays on its previous CPUs", "error", err)
			}
		}
	}
}
