package server

import (
	"errors"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

func TestWriteOfAGatewayCannotOvertakeAnUncertainOneOfAnEarlierTerm(t *testing.T) {
	h := startHarness(t)
	client := h.connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME leasekv-gateway", "DEBIT b 1 first")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		h.replica.completeWrites(1, errors.New("no quorum"))
		h.changeRoute(replica.Route{Leader: selfID, Term: 3})
		h.replica.commitsAtOnce = true
	})
	client.sendCommands("DEBIT b 1 second")
	client.expectReplies("+OK", "-UNCERTAIN ...", "-TRYAGAIN this connection has written in an earlier term")
}
