package clustersim

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/sim"
	"github.com/bellhaven-pay/leasekv/internal/check/simkernel"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
)

// checkLastingFault expects that each gateway writes to each slot within two election timeouts of a fault that does not
// end: the loss or a pause of one machine, or a cut between two.
func (r *run) checkLastingFault() {
	order := r.random.Perm(len(r.machines))
	target, other := r.machines[order[0]], r.machines[order[1]]
	f := fault{run: r, target: target, duration: time.Hour}
	r.healFunctions = nil
	r.runAction("lasting-fault", []action{
		{"power-loss", 1, func() bool { return f.powerOff(target) }},
		{"pause-machine", 1, func() bool { return f.pauseMachine(target.Machine) }},
		{"cut-one-link", 2, func() bool {
			r.writeTrace("fault: cut %s from %s", target.Name, other.Name)
			f.scheduleHealing(target.CutLink(other.Machine))
			target = nil
			return true
		}},
	})
	ctx, cancel := context.WithTimeout(context.Background(), 2*r.cluster.Timing.ElectionTimeout)
	defer cancel()
	for _, m := range r.machines {
		// A machine without nodes runs no gateway.
		if m != target && slices.ContainsFunc(listServers(m.Machine), func(p *simkernel.Process) bool { return getCommandName(p) == "node" && !isRemoved(p) }) {
			r.writeThroughGateway(ctx, m)
		}
	}
	r.healFaults()
}

func isRemoved(node *simkernel.Process) bool {
	return bytes.Contains(node.Output, []byte("this node has been removed"))
}

func (r *run) writeThroughGateway(ctx context.Context, m *machine) {
	connection := &respconn.Conn{Address: r.getGatewayAddress(m), Dial: r.dialSocket}
	defer connection.Close()
	for shard := range r.settings.ShardCount {
		key := "lasting:" + r.getHashTag(shard)
		for {
			reply, err := connection.Execute(ctx, "SET", key, "1")
			if err == nil && reply.Kind != resp.KindError {
				break
			}
			if time.Sleep(r.settings.RequestInterval); ctx.Err() != nil {
				r.failCheck(sim.CheckLiveness, "the gateway of %s has not written %s within two election timeouts of a lasting fault: %s", m.Name, key, fmt.Sprint(err, " ", string(reply.Bytes)))
			}
		}
	}
}
