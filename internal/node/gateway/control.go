package gateway

import (
	"context"
	"encoding/json"
	"os"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
)

// serveSupervisor exchanges the messages that adminapi.GatewayReport describes. The gateway outlasts
// the end of that connection, because a supervisor closes it when it executes a new binary.
func (g *gateway) serveSupervisor(ctx context.Context) {
	defer context.AfterFunc(ctx, func() { g.options.Supervisor.Close() })()
	encoder, decoder := json.NewEncoder(g.options.Supervisor), json.NewDecoder(g.options.Supervisor)
	var faults faultapi.GatewayFaults
	for {
		var report adminapi.GatewayReport
		for _, w := range g.workers {
			if w.loop.Call(ctx, func() {
				w.loop.SetClientsCut(faults.IsCut)
				w.loopLag, report = faults.LoopLag, g.newReport(w)
			}) != nil {
				return
			}
		}
		if encoder.Encode(report) != nil {
			return
		}
		if faults = (faultapi.GatewayFaults{}); decoder.Decode(&faults) != nil {
			return
		}
	}
}

func (g *gateway) newReport(w *worker) adminapi.GatewayReport {
	total := g.sumStatistics(w)
	connections, requests := total.connections, total.requests
	return adminapi.GatewayReport{ProcessID: os.Getpid(), Version: adminapi.GetVersion(), ShardCount: len(w.backend.shards), Counters: map[string]uint64{
		"connected_clients": uint64(connections.ConnectedClients), "refused_connections": connections.RefusedConnections,
		"answered_reads": requests.answeredReads, "answered_writes": requests.answeredWrites,
		"refused_requests": requests.refusedRequests, "uncertain_writes": requests.uncertainWrites, "retries": requests.retries,
	}}
}
