package node

import (
	"log/slog"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/affinity"
)

// placer moves the process between the leaders' CPUs and the followers'.
type placer struct {
	leaderCPUs, followerCPUs unix.CPUSet
	isLeader                 bool
	logger                   *slog.Logger
}

func (n *node) startPlacer() error {
	if !n.options.PlacesByRole {
		return nil
	}
	cpus, err := affinity.GetAllowed()
	if err != nil {
		return err
	}
	n.placer = &placer{logger: n.logger}
	n.placer.leaderCPUs, n.placer.followerCPUs = affinity.SplitByRole(cpus)
	return affinity.ConfineProcess(&n.placer.followerCPUs)
}

func (p *placer) setLeader(isLeader bool) {
	if isLeader == p.isLeader {
		return
	}
	p.isLeader = isLeader
	cpus := &p.followerCPUs
	if isLeader {
		cpus = &p.leaderCPUs
	}
	if err := affinity.ConfineProcess(cpus); err != nil {
		p.logger.Warn("the node stays on its previous CPUs", "error", err)
	}
}
