package server

import "testing"

func TestInfoCountsExpiringKeys(t *testing.T) {
	client := startCommittingHarness(t).connectClient()
	client.runScript("SET b 1 => +OK")
	client.runScript("INFO keyspace => ...db0:keys=1,expires=0,avg_ttl=0...")
	client.runScript("SET {b}1 1 EX 100 => +OK")
	client.runScript("SET {b}2 1 EX 300 => +OK")
	client.runScript("INFO keyspace => ...db0:keys=3,expires=2,avg_ttl=200000...")
}
