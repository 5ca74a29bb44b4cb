package clustersim

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// operatorCount commands can run at one time.
const operatorCount = 2

// runCommands runs one operator's command after another. Any of them may fail under the faults.
func (r *run) runCommands(ctx context.Context) {
	for clock.SleepUntilDone(ctx, r.random.drawInterval(r.settings.FaultDuration/10)) {
		r.runAction("command", r.listCommands())
	}
}

func (r *run) listCommands() []action {
	target, destination := drawElement(r.random, r.machines...).Name, drawElement(r.random, r.machines...).formatArgument()
	shard := strconv.Itoa(r.random.IntN(r.settings.ShardCount))
	newAction := func(name string, weight int, arguments ...string) action {
		return action{name, weight, func() bool { return r.attemptCommand(arguments...) }}
	}
	return []action{
		newAction("shard-move", 12, "shard", "move", "--key", r.drawKey(), "--key", r.drawKey(), "--to", shard),
		newAction("shard-resize", 3, "shard", "resize", strconv.Itoa(1+r.random.IntN(r.settings.ShardCount+1)), "--retire-after", retirementDelay.String()),
		newAction("shard-isolate", 1, "shard", "move", "--key", r.drawKey(), "--to", strconv.Itoa(r.settings.ShardCount)),
		newAction("shard-rebalance", 2, "shard", "rebalance"),
		newAction("transfer", 4, "transfer", "--all", "--to-machine", target),
		newAction("drain", 1, "drain", target),
		newAction("undrain", 1, "drain", target, "--undo"),
		newAction("restart", 1, "restart", target),
		newAction("member-move", 4, "member", "move", "--from", target, destination),
		newAction("member-replace", 6, "member", "replace", "--node", fmt.Sprint(drawElement(r.random, r.cluster.Nodes...).ID), destination),
		newAction("member-grow", 1, "member", "grow", destination),
		newAction("member-add", 1, "member", "add", "--shard", shard, destination),
		newAction("setting", 1, "setting", "set", fmt.Sprintf("memory_limit_mib=%d", 1024+r.random.IntN(1024))),
		newAction("setting-with-restart", 1, "setting", "set", fmt.Sprintf("request_timeout=%dms", 1000+r.random.IntN(500))),
		newAction("plan-cancel", 1, "plan", "cancel"),
		{"export", 4, r.checkExport},
		{"backup", 1 + weighIf(r.settings.EndsWithRestore, 12), r.checkBackup},
		{"user", weighIf(r.settings.UsesTLS, 16), r.changeUser},
	}
}

// retirementDelay outlasts a run, so that the consumers can read every feed to its end.
const retirementDelay = 10 * time.Minute

// attemptCommand leaves a plan running when its timeout ends, so that plans overlap.
func (r *run) attemptCommand(arguments ...string) (isSuccess bool) {
	timeout := r.random.drawLogUniform(r.settings.FaultDuration/20, r.settings.FaultDuration).Round(time.Millisecond)
	_, isSuccess = r.executeCommand(append(arguments, "--config", clusterFile, "--timeout", timeout.String())...)
	return isSuccess
}
