package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestExpireTimeReturnsTheTimeThatWasSet(t *testing.T) {
	h := startCommittingHarness(t).trackChanges()
	client := h.connectClient()
	for _, commands := range [][]string{
		{"SET b 1 PXAT 4000000000000"}, {"SET b 1 LIMIT 5 EXAT 4000000000", "INCR b"}, {"SET b 1", "GETEX b EXAT 4000000000"},
		{"HSET b f 1", "EXPIREAT b 4000000000", "HSET b g 2"}, {"SET {b}old 1 EXAT 4000000000", "RENAME {b}old b"},
		{"MULTI", "SET b 1", "PEXPIREAT b 4000000000000", "EXEC"}, {"EVAL return(redis.call('set','b','x','exat',4000000000)) 1 b"},
	} {
		client.sendCommands(commands...)
		for range commands {
			require.NotRegexp(t, "^-", client.readReply(), commands)
		}
		// The log clock differs from the wall clock.
		h.callOnLoop(func() { h.replica.state.AdvanceTime(h.replica.state.GetTime() + raft.LogTime(time.Hour)) })
		client.runScript(`EXPIRETIME b => :4000000000
			PEXPIRETIME b => :4000000000000
			EVAL return(redis.call('pexpiretime','b')) 1 b => :4000000000000
			EXPIREAT b 4000000000 GT => :0
			EXPIREAT b 4000000000 LT => :0
			EXPIREAT b 3999999999 LT => :1
			EXPIRETIME b => :3999999999
			PERSIST b => :1
			EXPIRETIME b => :-1
			DEL b => :1`)
	}
}

func TestUnixTimeIsProposedOnlyFromItsFeatureVersion(t *testing.T) {
	limited := limitedReplica{featureVersion: kv.UnixExpiryVersion - 1}
	h := startHarness(t, limited.wrapReplica)
	h.connectClient().sendCommands("SET b 1 EXAT 4000000000", "MULTI", "EXPIREAT b 4000000000", "EXEC")
	h.waitForProposals(2)
	var proposals []proposal
	h.callOnLoop(func() { proposals = h.replica.proposals })
	for _, proposed := range proposals {
		require.Less(t, kv.GetRequiredVersion(proposed.command), kv.UnixExpiryVersion)
	}
}
