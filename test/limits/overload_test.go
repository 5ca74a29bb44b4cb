package limits_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	overloadDuration = 6 * time.Second
	probeInterval    = time.Millisecond
	// overloadDescriptorLimit is below the largest connectionCount.
	overloadDescriptorLimit = 8000
)

// overload is the behavior of connectionCount clients. Each reconnects when run returns.
type overload struct {
	name            string
	connectionCount int
	run             clientFunc
}

type clientFunc func(ctx context.Context, c *cappedCluster) error

func encodeCommand(text string) []byte { return resp.AppendCommand(nil, strings.Fields(text)...) }

func listOverloads() []overload {
	largeSet := encodeCommand("SET {k}other " + largestValue)
	return []overload{
		{"none", 0, nil},
		{"idle-connections", 9000, sendSlowly(nil, "")},
		{"slow-senders", 5000, sendSlowly(largeSet[:8<<10], "v")},
		{"partial-requests", 2000, sendSlowly(largeSet[:len(largeSet)-100], "v")},
		{"unread-replies", 2000, sendSlowly(bytes.Repeat(encodeCommand("GET {k}large"), 1000), "")},
		{"few-unread-replies", 4, sendSlowly(bytes.Repeat(encodeCommand("GET {k}large"), 1000), "")},
		{"ping-after-large-reply", 2000, pingAfter("GET", "{k}large")},
		{"ping-after-large-request", 2000, pingAfter("DELIFEQ", "{k}small", largestValue)},
		{"oversized-requests", 4, sendPipeline("SET {k}other " + strings.Repeat(largestValue, 64))},
		{"small-gets", 4, sendPipeline("GET {k}small")},
		{"large-gets", 4, sendPipeline("GET {k}large")},
		{"small-sets", 4, sendPipeline("SET {k}other 1")},
		{"large-sets", 4, sendPipeline("SET {k}other " + largestValue)},
		{"largest-mgets", 4, sendPipeline("MGET" + strings.Repeat(" {k}large", 15))},
		{"oversized-mgets", 4, sendPipeline("MGET" + strings.Repeat(" {k}large", 17))},
		{"scans", 4, sendPipeline("SCAN 0 COUNT 1000 MATCH *none")},
		{"infos", 4, sendPipeline("INFO")},
		{"silent-client-port", 2000, staySilent(func(c *cappedCluster) int { return c.leader.ClientPort })},
		{"silent-peer-port", 2000, staySilent(func(c *cappedCluster) int { return c.leader.PeerPort })},
		{"silent-admin-port", 2000, staySilent(func(c *cappedCluster) int { return c.leader.AdminPort })},
	}
}

// sendSlowly sends first, and then next once a second. It never reads.
func sendSlowly(first []byte, next string) clientFunc {
	return func(ctx context.Context, c *cappedCluster) error {
		socket, err := c.dialClient(ctx)
		if err == nil {
			_, err = socket.Write(first)
		}
		for err == nil && clock.SleepUntilDone(ctx, time.Second) {
			_, err = io.WriteString(socket, next)
		}
		return err
	}
}

// pingAfter executes one command, and then keeps the connection in use.
func pingAfter(arguments ...string) clientFunc {
	request := resp.AppendCommand(nil, arguments...)
	var mutex sync.Mutex // One client at a time stays within the limits on the bytes in transit.
	return func(ctx context.Context, c *cappedCluster) error {
		socket, err := c.dialClient(ctx)
		if err != nil {
			return err
		}
		go func() { _, _ = io.Copy(io.Discard, socket) }()
		mutex.Lock()
		_, err = socket.Write(request)
		clock.SleepUntilDone(ctx, time.Millisecond)
		mutex.Unlock()
		for err == nil && clock.SleepUntilDone(ctx, 500*time.Millisecond) {
			_, err = io.WriteString(socket, "PING\r\n")
		}
		return err
	}
}

// sendPipeline repeats a command without waiting for its replies, which it discards.
func sendPipeline(command string) clientFunc {
	request := encodeCommand(command)
	pipeline := bytes.Repeat(request, 1+(64<<10)/len(request))
	return func(ctx context.Context, c *cappedCluster) error {
		socket, err := c.dialClient(ctx)
		if err == nil {
			go func() { _, _ = io.Copy(io.Discard, socket) }()
		}
		for err == nil {
			_, err = socket.Write(pipeline)
		}
		return err
	}
}

// staySilent connects without a handshake, and waits until the node closes the connection.
func staySilent(getPort func(*cappedCluster) int) clientFunc {
	return func(ctx context.Context, c *cappedCluster) error {
		socket, err := c.dialPort(ctx, getPort(c))
		if secured, isSecured := socket.(interface{ NetConn() net.Conn }); isSecured {
			socket = secured.NetConn()
		}
		if err == nil {
			_, err = io.Copy(io.Discard, socket)
		}
		return err
	}
}

// BenchmarkOverload reports the read latency of one client, and the leader's memory, while other clients
// misbehave. It fails if a read fails, or the leader restarts or changes. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	for _, usesTLS := range []bool{false, true} {
		for _, current := range listOverloads() {
			b.Run(fmt.Sprintf("tls=%t/%s", usesTLS, current.name), func(b *testing.B) {
				measureOverload(b, startCluster(b, usesTLS, overloadDescriptorLimit), current)
			})
		}
	}
}

func measureOverload(b *testing.B, c *cappedCluster, current overload) {
	for index := range 40 {
		arguments := []string{"MSET"}
		for offset := range 250 {
			arguments = append(arguments, fmt.Sprint("{k}", index, "-", offset), "1")
		}
		c.executeCommand(arguments...)
	}
	startWriteCount := c.readInfo("applied_writes")
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	for index := range current.connectionCount {
		clients.Go(func() {
			// The clients connect during the first half of the run.
			for delay := overloadDuration / 2 * time.Duration(index) / time.Duration(current.connectionCount); clock.SleepUntilDone(ctx, delay); delay = time.Second {
				connectionCtx, closeConnection := context.WithCancel(ctx)
				_ = current.run(connectionCtx, c) // A refusal is expected.
				closeConnection()
			}
		})
	}
	latencies, probeCount := measureReads(c)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(c.readInfo("lease_reads")-probeCount)/overloadDuration.Seconds(), "other-reads/s")
	b.ReportMetric(float64(c.readInfo("applied_writes")-startWriteCount)/overloadDuration.Seconds(), "other-writes/s")
	b.ReportMetric(float64(c.readPeakMemory()>>20), "peak-rss-MiB")
	b.ReportMetric(float64(sumSocketQueues(b, c.leader.ClientPort)>>20), "socket-MiB")
}

// measureReads returns sorted latencies from the intended send times. A late reply delays the next read
// to the next intended time, and counts for each read that it has displaced.
func measureReads(c *cappedCluster) (latencies []time.Duration, readCount int) {
	start := time.Now()
	for intended := time.Duration(0); intended < overloadDuration; readCount++ {
		time.Sleep(intended - time.Since(start))
		intended = max(intended, time.Since(start)) // The lateness of this process's timer is not the node's.
		if actual := c.executeCommand("GET", "{k}small"); actual != "1" {
			c.t.Fatalf(`expected "1", actual %q`, actual)
		}
		for end := time.Since(start); intended < end; intended += probeInterval {
			latencies = append(latencies, end-intended)
		}
	}
	slices.Sort(latencies)
	return latencies, readCount
}

// sumSocketQueues returns the bytes that the kernel holds for the connections that port has accepted.
func sumSocketQueues(t testing.TB, port int) (totalSize int) {
	for line := range strings.Lines(readFile(t, "/proc/net/tcp")) {
		var sendSize, receiveSize int
		if fields := strings.Fields(line); strings.HasSuffix(fields[1], fmt.Sprintf(":%04X", port)) {
			_, err := fmt.Sscanf(fields[4], "%x:%x", &sendSize, &receiveSize)
			require.NoError(t, err)
		}
		totalSize += sendSize + receiveSize
	}
	return totalSize
}

func readFile(t testing.TB, path string) string {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}
