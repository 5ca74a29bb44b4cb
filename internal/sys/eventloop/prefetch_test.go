package eventloop_test

import (
	"crypto/tls"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// This fails if a release of Go renames the fields of crypto/tls.
func TestPrefetchListReachesTheKeysOfATLSSession(t *testing.T) {
	// The connection and the session take about 25 lines, and each of the two keys 12.
	const minLineCount = 45
	var lineCount atomic.Int64
	server := startTLSServer(t, func(conn *eventloop.Conn, input []byte) int {
		lineCount.Store(int64(conn.CountPrefetchedLines()))
		return echoInput(conn, input)
	})
	session := tls.Client(dialServer(t, server.address), server.clientConfig)
	for roundTrip, count := newRoundTrip(t, session), 0; count < 10; count++ {
		roundTrip()
	}
	if runtime.GOARCH != "amd64" || !strings.Contains(tls.CipherSuiteName(session.ConnectionState().CipherSuite), "AES") {
		t.Skip("the size of the keys is known only for AES on amd64")
	}
	require.GreaterOrEqual(t, lineCount.Load(), int64(minLineCount))
}
