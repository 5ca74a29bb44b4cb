package server

import "testing"

func TestClientDeadlineRefusesOnlyLateDebits(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	client.sendCommands("CLIENT DEADLINE 1", "SET b 100", "RESET", "DEBIT b 1 first", "CLIENT DEADLINE -1")
	client.expectReplies(":...", "+OK", "+RESET", "*[:1 :99]", "-ERR time ... must be a non-negative 64-bit integer")
	client.sendCommands("CLIENT DEADLINE 9223372036854775807", "DEBIT b 1 second", "CLIENT DEADLINE 1", "DEBIT b 1 third")
	client.expectReplies(":...", "*[:1 :98]", ":...", "-TRYAGAIN the request arrived after its CLIENT DEADLINE")
}
