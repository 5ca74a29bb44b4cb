package chaos

import (
	"context"

	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// probeGateway reads a sampled key as a plain client does. It replaces a connection whose read is overdue, because
// later reads of that slot would wait behind it, and never reach the memory of a deposed leader.
func (w *shardWorkload) probeGateway(ctx context.Context, address string) {
	s := w.session
	connection := &respconn.Conn{Address: address, Dial: respconn.NewSecureDialer(respconn.DialTCP, adminclient.GetCredentialSource(s.cluster))}
	defer connection.Close()
	for ; ctx.Err() == nil; clock.SleepUntilDone(ctx, w.getSpacedProbeInterval()) {
		operation := history.Operation{Command: history.Get, Key: w.getRegister(), Span: history.Span{Start: s.readClock()}}
		callContext, cancel := context.WithTimeout(ctx, s.scaleTimeout(0.25))
		reply, err := connection.Execute(callContext, "GET", operation.Key)
		if cancel(); err != nil {
			connection.Close()
			continue
		}
		operation.End = s.readClock()
		decodeReply(&operation, reply)
		w.recorder.Record(w.shard, operation)
	}
}

// listGatewayAddresses returns those of the machines that hold the shard's first members, unless the cluster is external.
func (w *shardWorkload) listGatewayAddresses() (addresses []string) {
	for _, node := range w.session.cluster.GetShardNodes(w.shard) {
		if address, found := w.session.cluster.FindGatewayAddress(node.Machine); found && w.session.local != nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
