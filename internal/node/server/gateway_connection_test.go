package server

import (
	"errors"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestWriteOfAGatewayCannotOvertakeAnUncertainOneOfAnEarlierTerm(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME "+SerialGatewayName, "DEBIT b 1 first")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, errors.New("no quorum"))
		h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		h.replica.commitsAtOnce = true
	})
	client.sendCommands("DEBIT b 1 second")
	client.expectReplies("+OK", "-UNCERTAIN ...", "-TRYAGAIN this connection has written in an earlier term")
}

// A command that uses connection.node without a check would end a gateway.
func TestNoCommandNeedsANode(t *testing.T) {
	h := startCommittingHarness(t)
	var names []string
	for _, command := range commands {
		names = append(names, command.name)
		for _, subcommand := range command.subcommands {
			names = append(names, command.name+" "+subcommand.name)
		}
	}
	for _, name := range names {
		for _, arguments := range []string{"", " 3", " on", " off", " 127.0.0.1:1", " on 1", " lib-name redis-py", " b 1 id"} {
			client := h.connectClient()
			client.runScript("PING => +PONG")
			h.callOnLoop(func() { h.lastHandler.(*connection).node = nil })
			client.sendCommands(name + arguments)
			if actual := client.readReply(); actual == "EOF" {
				t.Errorf("%s%s: expected a reply, actual EOF", name, arguments)
			}
			client.socket.Close()
		}
	}
}
