package server

import "testing"

func TestSetAcceptsRepeatedOptionsAndRefusesConflictingOnes(t *testing.T) {
	startCommittingHarness(t).connectClient().runScript(`
		SET b 1 NX NX => +OK
		SET b 2 NX NX => nil
		SET {b}1 2 XX XX => nil
		SET b 2 XX EX 5 XX EX 7 => +OK
		PTTL b => :7000
		SET b 3 PX 0 PX 9000 => +OK
		SET b 4 KEEPTTL GET KEEPTTL GET => 3
		PTTL b => :9000
		SET b 5 EX 5 EX 0 => -ERR invalid expire time in 'set' command
		SET b 5 NX XX => -ERR syntax error
		SET b 5 XX IFEQ 4 => -ERR syntax error
		SET b 5 IFEQ 3 IFEQ 4 => -ERR syntax error
		SET b 5 EX 5 PX 5 => -ERR syntax error
		SET b 5 PX 5 EX 5 => -ERR syntax error
		SET b 5 PX 5 KEEPTTL => -ERR syntax error
		SET b 5 KEEPTTL EX 5 => -ERR syntax error
		SET b 5 EX 5 EX => -ERR syntax error
		GET b => 4`)
}
