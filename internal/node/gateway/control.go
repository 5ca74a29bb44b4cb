package gateway

import (
	"context"
	"encoding/json"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// serveSupervisor exchanges the messages that adminapi.GatewayReport describes. The gateway outlasts
// the end of that connection, because a supervisor closes it when it executes a new binary.
func (g *gateway) serveSupervisor(ctx context.Context) {
	// The connection stays open for the heartbeats of waitForRelays.
	defer context.AfterFunc(ctx, func() { _ = g.options.Supervisor.SetReadDeadline(time.Now()) })()
	encoder, decoder := json.NewEncoder(g.options.Supervisor), json.NewDecoder(g.options.Supervisor)
	g.goroutines.Go(func() { g.sendHeartbeats(ctx) })
	var faults faultapi.GatewayFaults
	var cutRemotes []netip.AddrPort
	for {
		formerRemotes := cutRemotes
		cutRemotes = g.applyCuts(faults)
		var report adminapi.GatewayReport
		var usersDigests []string
		for _, w := range g.workers {
			if w.loop.Call(ctx, func() {
				w.loop.SetClientsCut(faults.IsCut)
				w.loop.CutRemotes(formerRemotes, false)
				w.loop.CutRemotes(cutRemotes, true)
				w.backend.local.clock.setStopped(faults.IsClockStopped)
				w.loopLag, report = faults.LoopLag, g.newReport(w)
				usersDigests = append(usersDigests, w.server.GetUsersDigest())
			}) != nil {
				return
			}
		}
		if len(slices.Compact(usersDigests)) == 1 {
			report.Users = usersDigests[0]
		}
		if g.addServiceReport(ctx, faults, &report) != nil || encoder.Encode(report) != nil {
			return
		}
		if faults = (faultapi.GatewayFaults{}); decoder.Decode(&faults) != nil {
			return
		}
	}
}

// sendHeartbeats writes white space between the reports while all event loops run.
func (g *gateway) sendHeartbeats(ctx context.Context) {
	for ; ctx.Err() == nil; clock.SleepUntilDone(ctx, adminapi.GatewayHeartbeatInterval) {
		// These calls fail only for a loop that has stopped, which is no stall.
		for _, w := range g.workers {
			_ = w.loop.Call(ctx, func() {})
		}
		if g.service != nil {
			_ = g.service.WaitForIteration(ctx)
		}
		if _, err := io.WriteString(g.options.Supervisor, "\n"); err != nil {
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
		"shared_reads": requests.sharedReads, "tunnels": uint64(g.options.paths.relay.CountTunnels()),
	}}
}
