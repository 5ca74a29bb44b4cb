package session

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestStartedNodeRedirectsNoWatchThatMayBeALastAttempt(t *testing.T) {
	watchCommand := Command{IsWatch: true, ReadsOnlyValues: true, AppendRead: getCommand.AppendRead}
	for ignoresRedirect, expected := range map[bool]string{true: "-TRYAGAIN", false: "-MOVED"} {
		h := newHarness(t)
		h.now, h.session.group.leaders = 0, leaderHistory{}
		h.session.SetLibrary(Library{IgnoresLastWatchRedirect: ignoresRedirect})
		h.changeRoute(replica.Route{Leader: 2, Term: 2})
		for _, expected := range []string{expected, "-MOVED"} {
			h.session.QueueRead(&watchCommand, resp.Version2, 0, [][]byte{testKey})
			h.session.FinishInput(1, 0, false)
			h.advanceTime(reconnectTime)
			h.expectReplies(expected)
		}
	}
}
