// The race detector makes sync.Pool, which crypto/tls uses, drop buffers.

//go:build !race

package eventloop_test

import (
	"crypto/tls"
	"testing"
)

// crypto/tls allocates once for each record that it reads, in the client too.
func TestTLSLayerAddsNoAllocation(t *testing.T) {
	server := startTLSServer(t, echoInput)
	roundTrip := newRoundTrip(t, tls.Client(dialServer(t, server.address), server.clientConfig))
	if expected, actual := 2.0, testing.AllocsPerRun(1000, roundTrip); actual > expected {
		t.Errorf("expected at most %v allocations in a round trip, actual %v", expected, actual)
	}
}
