package security_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

var (
	stormClientCount = flag.Int("storm-clients", 0, "measure reconnect storms of this many clients")
	stormTimeout     = flag.Duration("storm-timeout", 2*time.Second, "each client's timeout for connect, handshake and AUTH together")
)

const (
	stormDuration   = 20 * time.Second
	stormRetryDelay = 10 * time.Millisecond
	// probeVariable holds the address, the authority file and the secret file of TestLatencyProbe, one on each line.
	probeVariable = "LEASEKV_TEST_PROBE"
)

type lineConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c lineConn) sendRequest(request string, deadline time.Time) (reply string, err error) {
	_ = c.SetDeadline(deadline) // If it fails, so does the write.
	if _, err := io.WriteString(c, request+"\r\n"); err != nil {
		return "", err
	}
	return c.reader.ReadString('\n')
}

func dialAndAuthenticate(address string, login credentials.Credentials, timeout time.Duration) (lineConn, error) {
	deadline := time.Now().Add(timeout)
	socket, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", address, login.TLS)
	if err != nil {
		return lineConn{}, err
	}
	conn := lineConn{socket, bufio.NewReaderSize(socket, 64)}
	if reply, err := conn.sendRequest("AUTH "+login.User+" "+login.Secret, deadline); reply != "+OK\r\n" {
		socket.Close()
		return lineConn{}, fmt.Errorf("AUTH returned %q: %w", reply, err)
	}
	return conn, nil
}

// TestLatencyProbe sends PING until its standard input ends. It is a child process of TestMeasureStorm,
// whose goroutines would otherwise delay it.
func TestLatencyProbe(t *testing.T) {
	arguments := strings.Split(os.Getenv(probeVariable), "\n")
	if len(arguments) != 3 {
		t.Skip("TestMeasureStorm runs it")
	}
	login, err := credentials.NewFileSource(arguments[1], "reader", arguments[2])()
	require.NoError(t, err)
	conn, err := dialAndAuthenticate(arguments[0], login, stormDuration)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = io.ReadAll(os.Stdin)
		cancel()
	}()
	fmt.Println("ready")
	var latencies []time.Duration
	for len(latencies) == 0 || clock.SleepUntilDone(ctx, time.Millisecond) {
		startTime := time.Now()
		_, err := conn.sendRequest("PING", startTime.Add(stormDuration))
		require.NoError(t, err)
		latencies = append(latencies, time.Since(startTime).Round(10*time.Microsecond))
	}
	slices.Sort(latencies)
	fmt.Printf("p50 %v, p99 %v, maximum %v\n", latencies[len(latencies)/2], latencies[len(latencies)*99/100], slices.Max(latencies))
}

func (c *securedCluster) startLatencyProbe(node topology.Node) (stop func() (summary string)) {
	probe := exec.CommandContext(c.t.Context(), os.Args[0], "-test.run=^TestLatencyProbe$")
	probe.Env = append(os.Environ(), probeVariable+"="+node.GetClientAddress()+"\n"+c.files.GetAuthorityFile()+"\n"+c.files.GetSecretFile("reader"))
	input, err := probe.StdinPipe()
	require.NoError(c.t, err)
	output, err := probe.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, probe.Start())
	lines := bufio.NewScanner(output)
	lines.Scan()
	require.Equal(c.t, "ready", lines.Text())
	return func() string {
		input.Close()
		lines.Scan()
		require.NoError(c.t, probe.Wait())
		return lines.Text()
	}
}

func (c *securedCluster) readCPUSeconds(node topology.Node) float64 {
	status, err := c.Admin.GetStatus(c.t.Context(), node)
	require.NoError(c.t, err)
	process, err := procfs.NewProc(status.ProcessID)
	require.NoError(c.t, err)
	statistics, err := process.Stat()
	require.NoError(c.t, err)
	return statistics.CPUTime()
}

// storm is a set of clients that each retry until they have one authenticated connection to address.
type storm struct {
	t            *testing.T
	address      string
	login        credentials.Credentials
	attemptCount atomic.Int64
	connectTimes chan time.Time
}

func (s *storm) connectClient(ctx context.Context) {
	for isRunning := ctx.Err() == nil; isRunning; isRunning = clock.SleepUntilDone(ctx, stormRetryDelay) {
		s.attemptCount.Add(1)
		if conn, err := dialAndAuthenticate(s.address, s.login, *stormTimeout); err == nil {
			s.t.Cleanup(func() { conn.Close() })
			if ctx.Err() == nil {
				s.connectTimes <- time.Now()
			}
			return
		}
	}
}

func waitForRedirect(ctx context.Context, conn lineConn) {
	defer conn.Close()
	for clock.SleepUntilDone(ctx, 100*time.Millisecond) {
		if reply, err := conn.sendRequest("GET missing", time.Now().Add(stormDuration)); err != nil || strings.HasPrefix(reply, "-MOVED") {
			return
		}
	}
}

// TestMeasureStorm reports how clients connect to one node when all start at once, and when a transfer redirects them.
func TestMeasureStorm(t *testing.T) {
	if *stormClientCount == 0 {
		t.Skip("set -storm-clients to measure")
	}
	t.Run("connect", func(t *testing.T) { measureStorm(t, false) })
	t.Run("transfer", func(t *testing.T) { measureStorm(t, true) })
}

func (c *securedCluster) findOtherNode(excluded topology.Node) topology.Node {
	return c.Topology.Nodes[slices.IndexFunc(c.Topology.Nodes, func(node topology.Node) bool { return node.ID != excluded.ID })]
}

func measureStorm(t *testing.T, isTransfer bool) {
	c := startCluster(t, 1)
	leader := c.WaitForLeader(0)
	target, login := leader, c.readCredentials("reader")
	var oldConns []lineConn
	if isTransfer {
		target = c.findOtherNode(leader)
		for range *stormClientCount {
			conn, err := dialAndAuthenticate(leader.GetClientAddress(), login, stormDuration)
			require.NoError(t, err)
			oldConns = append(oldConns, conn)
		}
	}
	stopProbe := c.startLatencyProbe(target)
	time.Sleep(2 * time.Second)
	t.Log("PING before the storm:", stopProbe())

	if isTransfer {
		c.runCommand("transfer", "--shard", "0", "--to-node", fmt.Sprint(target.ID))
	}
	s := &storm{t: t, address: target.GetClientAddress(), login: login, connectTimes: make(chan time.Time, *stormClientCount)}
	stopProbe = c.startLatencyProbe(target)
	stopControlProbe := c.startLatencyProbe(c.findOtherNode(target))
	startCPUSeconds, startTime := c.readCPUSeconds(target), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), stormDuration)
	defer cancel()
	var clients sync.WaitGroup
	for index := range *stormClientCount {
		clients.Go(func() {
			if isTransfer {
				waitForRedirect(ctx, oldConns[index])
			}
			s.connectClient(ctx)
		})
	}
	clients.Wait()
	duration, connectedCount := min(time.Since(startTime), stormDuration), len(s.connectTimes)
	t.Log("PING during the storm:", stopProbe())
	t.Log("PING of another node, for the host's share of the delay:", stopControlProbe())
	close(s.connectTimes)
	countsBySecond := make([]int, duration/time.Second+1)
	for connectTime := range s.connectTimes {
		countsBySecond[min(connectTime.Sub(startTime), duration)/time.Second]++
	}
	t.Logf("%d of %d clients connected in %.2f s, with %d attempts and %.2f s of the node's CPU; in each second: %v",
		connectedCount, *stormClientCount, duration.Seconds(), s.attemptCount.Load(), c.readCPUSeconds(target)-startCPUSeconds, countsBySecond)
}
