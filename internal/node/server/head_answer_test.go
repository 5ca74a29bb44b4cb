package server

import "testing"

func TestInfoReflectsExactlyTheWritesBeforeIt(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`
		SET b 1 => +OK
		INFO stats => ...applied_writes:1...
		SET b 2 => +OK
		GET b => 2
		INFO stats => ...applied_writes:2...`)
}

func TestRememberedErrorOfADebitHasItsOwnCode(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`
		SET b 1.5 => +OK
		INCR b => -ERR value is not an integer or out of range
		DEBIT b 1 first => -BADVALUE value is not an integer...use a new request_id
		SET b 9 => +OK
		FCALL debit 1 b 1 first => -BADVALUE value is not an integer...
		CREDIT b 9223372036854775807 second => -BADVALUE ...would overflow...`)
}
