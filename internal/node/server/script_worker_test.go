package server

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// occupyWorker sends a script on the key "b", whose first run in the background lasts until releaseWorker.
func (h *harness) occupyWorker(source string) (client *testClient, releaseWorker func(advancesFirst ...*connection)) {
	var startJob func()
	var scheduled []*connection
	h.callOnLoop(func() {
		scriptCache.RemoveAll()
		runInBackground := h.server.sessions.RunInBackground
		h.server.sessions.RunInBackground = func(job, complete func()) {
			h.server.sessions.RunInBackground, startJob = runInBackground, func() {
				runInBackground(job, func() {
					for _, handler := range scheduled {
						handler.ScheduleAdvance()
					}
					complete()
				})
			}
		}
	})
	client = h.connectClient()
	client.sendCommands("EVAL " + source + " 1 b")
	h.waitUntil("a run in the background", func() bool { return startJob != nil })
	return client, func(advancesFirst ...*connection) {
		scheduled = advancesFirst
		h.callOnLoop(startJob)
	}
}

func TestScriptsGetTheWorkerInOrderOfArrival(t *testing.T) {
	const increment = "string.rep('x',1e5);return(redis.call('incr',KEYS[1]))"
	h := startCommittingHarness(t)
	h.callOnLoop(func() { h.replica.proposeErrors = []error{kv.ErrStaleCopies} })
	first, releaseWorker := h.occupyWorker(increment)
	var clients []*testClient
	var lastHandler *connection
	for index := range 8 {
		clients = append(clients, h.connectClient())
		clients[index].sendCommands(fmt.Sprintf("EVAL %s--%d 1 b", increment, index))
		h.waitUntil("a waiting script", func() bool { return len(h.server.polled) == index+2 })
	}
	h.callOnLoop(func() {
		lastHandler = slices.MaxFunc(h.server.polled, func(left, right *connection) int { return cmp.Compare(left.id, right.id) })
	})
	releaseWorker(lastHandler)
	for index, client := range append([]*testClient{first}, clients...) {
		client.expectReplies(fmt.Sprint(":", index+1))
	}
}

func TestScriptThatWaitsForTheWorkerDelaysNoWrite(t *testing.T) {
	h := startCommittingHarness(t)
	first, releaseWorker := h.occupyWorker("return(0)")
	h.callOnLoop(func() {
		require.NoError(t, scriptCache.AddScript([]byte("return(1)")).Compile())
		h.replica.commitsAtOnce = false
	})
	writer := h.connectClient()
	writer.sendCommands("SET {b}large " + strings.Repeat("x", 40<<10))
	h.waitForProposals(1)
	// This script reserves the slot until that write is applied, and is then too large for the event loop.
	waiting := h.connectClient()
	waiting.sendCommands("EVAL return(1) 1 {b}large")
	h.waitUntil("a reservation", func() bool { return h.server.sessions.CountThrottled() == 1 })
	h.advanceTime(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, nil)
		h.replica.commitsAtOnce = true
	})
	writer.expectReplies("+OK")
	writer.runScript("INCR {b}other => :1")
	releaseWorker()
	first.expectReplies(":0")
	waiting.expectReplies(":1")
}

func TestRequestIDBesideAScriptFailsTheWholeTransaction(t *testing.T) {
	client := startCommittingHarness(t).trackChanges().connectClient()
	for _, write := range []string{"SET b 1 ID x", "DEBIT b 1 x"} {
		client.sendCommands("MULTI", write, "EVAL return(redis.call('set',KEYS[1],7)) 1 b", "EXEC", "EXISTS b")
		client.expectReplies("+OK", "+QUEUED", "+QUEUED")
		require.Regexp(t, "^-.*in a transaction with one", client.readReply(), write)
		client.expectReplies(":0")
	}
}

func TestFollowerRefusesToLoadInvalidSource(t *testing.T) {
	h, _ := startFollowerHarness(t)
	client := h.connectClient()
	for source, expected := range map[string]string{"ret urn": "^-ERR Error compiling", "goto x ::x::": "^-ERR Error compiling", "return 5": "[0-9a-f]{40}$"} {
		client.sendBytes(resp.AppendCommand(nil, "SCRIPT", "LOAD", source))
		require.Regexp(t, expected, client.readReply())
		require.Equal(t, source == "return 5", scriptCache.HasSource([]byte(source)))
	}
}

func TestNodeReturnsTheScriptBacklogOfAGateway(t *testing.T) {
	const script, requestTimeout = "EVAL string.rep('x',1e5);return(1) 1 {b}%d", time.Hour
	for library, expected := range map[string][]string{PipeliningGatewayName: {":1", "-TRYAGAIN the script has waited...", "-TRYAGAIN ..."}, "unknown": {":1", ":1", ":1"}} {
		h := startCommittingHarness(t, withRequestTimeout(requestTimeout))
		client := h.connectClient()
		client.runScript("CLIENT SETINFO LIB-NAME " + library + " => +OK")
		h.callOnLoop(func() {
			scriptCache.RemoveAll()
			runInBackground := h.server.sessions.RunInBackground
			h.server.sessions.RunInBackground = func(job, complete func()) {
				runInBackground(job, func() {
					h.advanceTime(requestTimeout)
					complete()
				})
			}
		})
		client.sendCommands(fmt.Sprintf(script, 1), fmt.Sprintf(script, 2), fmt.Sprintf(script, 3))
		client.expectReplies(expected...)
	}
}
