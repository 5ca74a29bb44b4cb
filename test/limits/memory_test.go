package limits_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// BenchmarkConnectionMemory reports the growth of the leader's peak resident memory for each open connection
// that has completed one request and reply of the given size. Run it with -benchtime 1x.
func BenchmarkConnectionMemory(b *testing.B) {
	for _, usesTLS := range []bool{false, true} {
		for _, messageSize := range []int{16, 16 << 10} {
			b.Run(fmt.Sprintf("tls=%t/size=%d", usesTLS, messageSize), func(b *testing.B) {
				measureConnectionMemory(b, startCluster(b, usesTLS, overloadDescriptorLimit), strings.Repeat("v", messageSize))
			})
		}
	}
}

func measureConnectionMemory(b *testing.B, c *cappedCluster, message string) {
	const connectionCount, concurrency = 5000, 8
	startSize := c.readPeakMemory()
	var clients errgroup.Group
	clients.SetLimit(concurrency)
	for range connectionCount {
		clients.Go(func() error {
			socket, err := c.dialClient(b.Context())
			if err != nil {
				return err
			}
			reply, err := wrapSocket(socket).Execute(b.Context(), "ECHO", message)
			if err == nil && string(reply.Bytes) != message {
				return fmt.Errorf("ECHO: expected the %d bytes sent, actual %.64q", len(message), reply.Bytes)
			}
			return err
		})
	}
	require.NoError(b, clients.Wait())
	require.GreaterOrEqual(b, c.readInfo("connected_clients"), connectionCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(c.readPeakMemory()-startSize)/connectionCount/(1<<10), "KiB/connection")
}

// readPeakMemory returns the leader's peak resident memory in bytes.
func (c *cappedCluster) readPeakMemory() int {
	return findInteger(c.t, readFile(c.t, fmt.Sprintf("/proc/%d/status", c.readInfo("process_id"))), "VmHWM") << 10
}
