package supervisor

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// maxSilentCheckCount is a count and not a duration, so that a pause of the whole machine adds only one check.
const maxSilentCheckCount = 10

// controlReader reads the output of a gateway, and records that it runs.
type controlReader struct{ process *gatewayProcess }

func (r controlReader) Read(buffer []byte) (int, error) {
	defer r.process.silentCheckCount.Store(0)
	return r.process.control.Read(buffer)
}

// killIfStalled frees the port of a stalled process, and the address of its service, for a successor. An injected pause
// or lag stands for that of the machine, which would stop this function too.
func (r *gatewayRunner) killIfStalled(ctx context.Context, process *gatewayProcess) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-process.hasExited:
			return
		case <-time.After(adminapi.GatewayHeartbeatInterval):
		}
		var isInjected bool
		if r.runLocked(func() { isInjected = r.faults.IsPaused || r.faults.LoopLag > 0 }); isInjected {
			process.silentCheckCount.Store(0)
		} else if process.silentCheckCount.Add(1) == maxSilentCheckCount {
			r.supervisor.Logger.Warn("killing a stalled gateway", "machine", r.machineName, "process_id", process.Pid,
				"timeout", maxSilentCheckCount*adminapi.GatewayHeartbeatInterval)
			_ = process.Kill() // It fails only after the exit.
		}
	}
}
