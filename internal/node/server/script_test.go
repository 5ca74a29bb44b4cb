package server

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/node/script"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

// A blocked script continues at the next poll.
func (f *fakeReplica) CopyKeys(copies *kv.KeyCopies) error {
	prediction := kv.NewPrediction(f.state, 0)
	for _, proposed := range f.proposals {
		prediction.AddCommand(proposed.command)
	}
	return prediction.CopyKeys(copies, f.state.GetTime())
}

func (f *fakeReplica) ProposeEffects(write *writepolicy.Write, _ *kv.KeyCopies, waiter replica.WriteWaiter) error {
	return f.ProposeWrite(write, waiter)
}

func (*fakeReplica) CountCompletedBatches() uint64 { return 0 }

func (*fakeReplica) ObserveReservations(func(int) time.Duration) {}

func TestScriptKeepsItsPositionInAPipeline(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`SET b 1 => +OK
		EVAL return(redis.call('incr',KEYS[1])) 1 b => :2
		GET b => 2
		EVALSHA unknown 1 b => -NOSCRIPT No matching script. Please use EVAL.
		INCR b => :3`)
}

func TestScriptHasOneReadingOfTheClock(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	// The loop takes several milliseconds, and the log time of the harness stands still.
	for _, call := range []string{"'set',KEYS[1],1,'pxat',t", "'pexpireat',KEYS[1],t", "'getex',KEYS[1],'pxat',t"} {
		client.sendBytes(resp.AppendCommand(nil, "EVAL", `local start = redis.call('time')
			local t = start[1] * 1000 + math.floor(start[2] / 1000) + 60000
			redis.call('set', KEYS[1], 1)
			for i = 1, 1e5 do end
			redis.call(`+call+`)
			return {redis.call('pttl', KEYS[1]), redis.call('pexpiretime', KEYS[1]) - t, redis.call('time')[2] - start[2]}`, "1", "b"))
		client.expectReplies("*[:60000 :0 :0]")
	}
}

func TestScriptThatIsAlwaysOvertakenIsRefused(t *testing.T) {
	h := startCommittingHarness(t)
	h.callOnLoop(func() { h.replica.proposeErrors = slices.Repeat([]error{kv.ErrStaleCopies}, 100) })
	h.connectClient().runScript("EVAL return(1) 1 b => -TRYAGAIN the keys of the script have changed during each of its 8 runs")
}

func TestScriptRunsAgainAfterItsEffectsWereDropped(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("EVAL return(redis.call('incr',KEYS[1])) 1 b")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, replica.ErrNotLeader)
		h.replica.commitsAtOnce = true
	})
	client.expectReplies(":1")
	client.runScript("GET b => 1")
}

func TestWaitingScriptsKeepNoCopiesOfTheirKeys(t *testing.T) {
	const clientCount, valueSize = 100, 1 << 20
	h := startCommittingHarness(t)
	h.connectClient().runScript("SET b " + strings.Repeat("x", valueSize) + " => +OK")
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	var jobs []func()
	runInBackground := h.server.sessions.RunInBackground
	h.callOnLoop(func() {
		h.replica.commitsAtOnce = false
		h.server.sessions.RunInBackground = func(job, complete func()) { jobs = append(jobs, func() { runInBackground(job, complete) }) }
	})
	initialSize := measureHeap()
	for range clientCount {
		h.connectClient().sendCommands("EVAL return(#redis.call('get',KEYS[1])) 1 b")
	}
	h.waitUntil(fmt.Sprint(clientCount, " waiting scripts"), func() bool { return len(h.server.polled) == clientCount })
	require.Less(t, measureHeap()-initialSize, clientCount*valueSize/4, "before their runs")
	h.callOnLoop(func() {
		h.server.sessions.RunInBackground = runInBackground
		jobs[0]()
	})
	h.waitForProposals(clientCount)
	require.Less(t, measureHeap()-initialSize, clientCount*valueSize/4, "before their commits")
}

// The gateway's client relies on the reply for a transaction that another leader may execute.
func TestScriptExistsForAGatewayOnlyIfTheShardStoresIt(t *testing.T) {
	const source = "return('exists')"
	h, exists := startCommittingHarness(t), "SCRIPT EXISTS "+script.NewScript([]byte(source)).Digest
	client, gateway := h.connectClient(), h.connectClient()
	client.runScript("EVAL " + source + " 1 b => exists\n" + exists + " => *[:1]")
	gateway.runScript("CLIENT SETINFO LIB-NAME " + PipeliningGatewayName + " => +OK\n" + exists + " => *[:0]")
	gateway.runScript("SHARDSCRIPT LOAD " + source + " => ...")
	gateway.runScript(exists + " => *[:1]")
}
