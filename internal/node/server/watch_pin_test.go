package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// watchBeforeTransfer returns a client that has watched the key "b" on a node that is now a follower, and that node's redirect.
func watchBeforeTransfer(t *testing.T, setup string, canRead bool) (client *testClient, redirect string) {
	h := startCommittingHarness(t).trackChanges()
	client = h.connectClient()
	client.runScript(setup + "\nWATCH b => +OK")
	h.callOnLoop(func() {
		h.replica.canReadWithoutLeader, redirect = canRead, "-MOVED 3300 "+h.server.directory.findNode(2).address
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
	})
	return client, redirect
}

func TestConnectionWithAWatchIsRedirectedOnlyAfterExec(t *testing.T) {
	for _, setup := range []string{"PING => +PONG", "READONLY => +OK"} {
		client, redirect := watchBeforeTransfer(t, setup, true)
		client.runScript("GET {b}other => nil")
		client.runScript("MULTI => +OK\nINCR b => +QUEUED\nEXEC => nil")
		client.runScript("WATCH b => " + redirect)
	}
}

func TestFirstRedirectOfAWatchedSlotIsARefusal(t *testing.T) {
	for _, command := range []string{"GET b", "SET {b}other 1", "WATCH {b}other", "EVAL_RO return(1) 1 b"} {
		for setup, refusal := range map[string]string{"PING => +PONG": "-TRYAGAIN ...", "CLIENT SETINFO LIB-NAME redis-py => +OK": "-UNCERTAIN send the request again..."} {
			client, redirect := watchBeforeTransfer(t, setup, false)
			client.runScript("GET c => -MOVED ...")
			client.runScript(command + " => " + refusal)
			client.runScript(command + " => " + redirect)
		}
	}
}

func TestReadBehindARedirectedWatchIsRedirectedToo(t *testing.T) {
	h, redirect := startFollowerHarness(t)
	h.trackChanges().connectClient().runScript("WATCH b => " + redirect + "\nGET b => " + redirect)
}

func TestRefusedExecWithAWatchReturnsNil(t *testing.T) {
	for setup, expected := range map[string]string{"WATCH b => +OK": "nil", "PING => +PONG": "-TRYAGAIN ..."} {
		h := startHarness(t).trackChanges()
		h.callOnLoop(func() { h.replica.proposeErrors = []error{replica.ErrOverloaded} })
		client := h.connectClient()
		client.runScript(setup)
		client.runScript("MULTI => +OK\nINCR b => +QUEUED\nEXEC => " + expected)
	}
}

func TestCloseAfterARefusedWriteWaitsForAWatchOnlyUntilItsTimeout(t *testing.T) {
	h := startHarness(t).trackChanges()
	client, handler := h.connectWithHandler()
	h.callOnLoop(func() { h.replica.proposeErrors = []error{replica.ErrOverloaded} })
	client.runScript("WATCH b => +OK")
	h.callOnLoop(func() {
		handler.transaction.watches.pin.startTime = handler.transaction.watches.pin.startTime.AddDate(1, 0, 0)
	})
	client.runScript("INCR c => -TRYAGAIN ...")
	h.callOnLoop(func() { h.advanceTime(maxWatchCloseDelay) })
	h.callOnLoop(func() {
		require.True(t, handler.node.IsCloseDue())
		handler.advanceQueue()
	})
	client.runScript("PING => +PONG")
	h.callOnLoop(func() {
		handler.transaction.watches.pin.startTime = handler.transaction.watches.pin.startTime.AddDate(-2, 0, 0)
	})
	h.callOnLoop(func() { h.advanceTime(maxWatchCloseDelay) })
	client.expectReplies("EOF")
}
