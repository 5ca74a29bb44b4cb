package endpoint

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/sys/affinity"
)

// placement moves the process off the shards' home CPUs, where its priority would delay nodes that cannot move.
type placement struct {
	mutex       sync.Mutex
	isConfined  bool
	allowedCPUs unix.CPUSet
}

func (p *placement) setConfined(isConfined bool) (err error) {
	if isConfined == p.isConfined {
		return nil
	}
	if p.isConfined = isConfined; !isConfined {
		return affinity.ConfineProcess(&p.allowedCPUs)
	}
	if p.allowedCPUs, err = affinity.GetAllowed(); err != nil {
		return err
	}
	endpointCPUs, _ := affinity.SplitForEndpoints(p.allowedCPUs)
	return affinity.ConfineProcess(&endpointCPUs)
}

// updatePlacement is called by every worker that notices a change, since the others may be idle.
func (e *endpoint) updatePlacement(isConfined bool) {
	e.placement.mutex.Lock()
	defer e.placement.mutex.Unlock()
	if err := e.placement.setConfined(isConfined); err != nil {
		e.options.Logger.Warn("the endpoint stays on its previous CPUs", "error", err)
	}
}
