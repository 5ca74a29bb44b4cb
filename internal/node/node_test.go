package node_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
)

// testCluster runs its nodes in the test's process, where the race detector sees them.
type testCluster struct {
	t            *testing.T
	ctx          context.Context
	topology     *topology.Cluster
	admin        *adminclient.Client
	directory    string
	enableFaults bool
	// stopFunctions stop a node and return the result of Run.
	stopFunctions map[raft.NodeID]func() error
}

func newCluster(t *testing.T, shardCount int, timing raft.Timing, enableFaults bool) *testCluster {
	const replicaCount = 3
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: shardCount, ReplicaCount: replicaCount, BasePort: testcluster.ReservePorts(t, shardCount*replicaCount)})
	require.NoError(t, err)
	cluster.Timing = timing
	return &testCluster{
		t: t, ctx: testcluster.NewContext(t), topology: cluster, admin: adminclient.NewClient(cluster),
		directory: t.TempDir(), enableFaults: enableFaults, stopFunctions: map[raft.NodeID]func() error{},
	}
}

func startCluster(t *testing.T, shardCount int, timing raft.Timing, enableFaults bool) *testCluster {
	c := newCluster(t, shardCount, timing, enableFaults)
	for _, member := range c.topology.Nodes {
		c.startNode(member)
	}
	_, err := c.admin.WaitForNodes(c.ctx, c.topology.Nodes)
	require.NoError(c.t, err)
	_, err = c.admin.InitializeCluster(c.ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, c.admin.WaitUntilServing(c.ctx))
	return c
}

func (c *testCluster) getOptions(member topology.Node) node.Options {
	return node.Options{
		Cluster: c.topology, ID: member.ID, EnableFaults: c.enableFaults,
		DataDirectory: filepath.Join(c.directory, fmt.Sprint("node-", member.ID)),
		Logger:        slog.New(slog.NewTextHandler(c.t.Output(), nil)),
	}
}

func (c *testCluster) startNode(member topology.Node) { c.startNodeWithOptions(c.getOptions(member)) }

func (c *testCluster) startNodeWithOptions(options node.Options) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, options) }()
	stop := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	c.stopFunctions[options.ID] = stop
	c.t.Cleanup(func() { _ = stop() }) // Tests that depend on the result call stop themselves.
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	clocktest.WaitUntil(c.t, testcluster.Timeout, description, condition)
}

// executeCommand returns the text of the reply, or of the connection's error.
func (c *testCluster) executeCommand(member topology.Node, arguments ...string) string {
	conn := respconn.Conn{Address: member.GetClientAddress()}
	defer conn.Close()
	reply, err := conn.Execute(c.ctx, arguments...)
	if err != nil {
		return err.Error()
	}
	if reply.Kind == resp.KindInteger {
		return strconv.FormatInt(reply.Integer, 10)
	}
	return string(reply.Bytes)
}

// findServingNode repeats a command on the candidates until one of them replies with expected.
func (c *testCluster) findServingNode(candidates []topology.Node, expected string, arguments ...string) topology.Node {
	c.t.Helper()
	index := -1
	c.waitUntil(fmt.Sprintf("%q returns %q", arguments, expected), func() bool {
		index = slices.IndexFunc(candidates, func(member topology.Node) bool { return c.executeCommand(member, arguments...) == expected })
		return index >= 0
	})
	return candidates[index]
}

func (c *testCluster) listOtherNodes(excluded topology.Node) []topology.Node {
	return slices.DeleteFunc(slices.Clone(c.topology.Nodes), func(member topology.Node) bool { return member == excluded })
}

func TestEveryNodeRedirectsToTheLeaderOfAnotherShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, raft.NewDefaultTiming(), false)
	leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	// A leader other than the preferred one can only be known from hints.
	members := c.topology.GetShardNodes(leader.Shard)
	target := members[(leader.Replica+1)%len(members)]
	c.waitUntil("the leader knows that the target has synced its log", func() bool {
		status, err := c.admin.GetStatus(c.ctx, leader)
		return err == nil && slices.ContainsFunc(status.Replica.Peers, func(peer raft.PeerStatus) bool {
			return peer.ID == target.ID && !peer.IsRecovering && peer.MatchIndex == status.Replica.LastIndex
		})
	})
	_, err := c.admin.TransferLeadership(c.ctx, leader.Shard, target.ID)
	require.NoError(c.t, err)
	c.findServingNode([]topology.Node{target}, "100", "GET", "card")
	for _, member := range c.listOtherNodes(target) {
		c.waitUntil("the redirect names the leader", func() bool {
			return strings.HasSuffix(c.executeCommand(member, "GET", "card"), " "+target.GetClientAddress())
		})
	}

	status, err := c.admin.GetStatus(c.ctx, target)
	require.NoError(c.t, err)
	for _, name := range []string{"accepted_connections", "peer_connected_links", "hint_sent_messages"} {
		if status.Counters[name] == 0 {
			t.Errorf("expected counter %s to be positive, actual counters %v", name, status.Counters)
		}
	}
	if status.Loop.IterationCount == 0 {
		t.Errorf("expected loop statistics, actual %+v", status.Loop)
	}
	if _, err := fault.ReadServingIntervals(c.getOptions(target).DataDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("expected no serving record without faults, actual error %v", err)
	}
}

func TestWriteAfterAnIdlePeriodIsAnnouncedInTheLabel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, raft.NewDefaultTiming(), false)
	start := time.Now()
	time.Sleep(250 * time.Millisecond)
	leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	// The followers can commit the write before the leader starts its own.
	c.waitUntil("the label has the time of the write", func() bool {
		const timeOffset, labelSize = 24, 32
		label := make([]byte, labelSize)
		_, err := unix.Getxattr(c.getOptions(leader).DataDirectory, "user.leasekv", label)
		return err == nil && int64(binary.LittleEndian.Uint64(label[timeOffset:])) > start.UnixNano()
	})
}

// The election timeout exceeds the test's timeout, so only a handover can produce a new leader.
func TestStoppedLeaderHandsOverAndRejoins(t *testing.T) {
	t.Parallel()
	timing := raft.NewDefaultTiming()
	timing.ElectionTimeout = 10 * testcluster.Timeout
	c := startCluster(t, 1, timing, false)
	leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	require.NoError(c.t, c.stopFunctions[leader.ID]())
	c.findServingNode(c.listOtherNodes(leader), "OK", "SET", "other", "1")
	c.startNode(leader)
	c.waitUntil("the restarted node has both keys", func() bool {
		status, err := c.admin.GetStatus(c.ctx, leader)
		return err == nil && status.Replica.KeyCount == 2 && !status.Replica.IsRecovering
	})
}

// The election timeout exceeds the test's timeout, so only the delayed release can produce a new leader.
func TestStopDeliversTheReleaseOfAnEarlierHandover(t *testing.T) {
	t.Parallel()
	timing := raft.NewDefaultTiming()
	timing.ElectionTimeout = 10 * testcluster.Timeout
	c := startCluster(t, 1, timing, true)
	leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	others := c.listOtherNodes(leader)
	c.waitUntil("both followers have synced the log", func() bool {
		status, err := c.admin.GetStatus(c.ctx, leader)
		return err == nil && status.Replica.Role == raft.RoleLeader && !slices.ContainsFunc(status.Replica.Peers, func(peer raft.PeerStatus) bool {
			return peer.IsRecovering || peer.MatchIndex != status.Replica.LastIndex
		})
	})
	rule := faultapi.LinkRule{Direction: faultapi.DirectionOut, Delay: 500 * time.Millisecond}
	require.NoError(t, c.admin.SetFaults(c.ctx, leader, faultapi.Settings{Links: []faultapi.LinkRule{rule}}))

	transferContext, cancelTransfer := context.WithCancel(c.ctx)
	defer cancelTransfer()
	// The result does not matter, because the stop interrupts the request.
	go func() { _, _ = c.admin.TransferLeadership(transferContext, leader.Shard, others[0].ID) }()
	c.waitUntil("the leader has stepped down", func() bool {
		status, err := c.admin.GetStatus(c.ctx, leader)
		return err == nil && status.Replica.Role != raft.RoleLeader
	})
	cancelTransfer()
	require.NoError(t, c.stopFunctions[leader.ID]())
	c.findServingNode(others, "OK", "SET", "other", "1")
}

// A busy host can delay any single stop, so the test repeats it until one meets the limit.
func TestLeaderStopsWithinTwoSecondsWhileAClientIgnoresRedirects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, raft.NewDefaultTiming(), false)
	c.waitUntil("a leader stops within 2 s", func() bool {
		leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
		conn := respconn.Conn{Address: leader.GetClientAddress()}
		defer conn.Close()
		_, err := conn.Execute(c.ctx, "GET", "card")
		require.NoError(t, err)
		var writer sync.WaitGroup
		writer.Go(func() {
			for ; err == nil; time.Sleep(time.Millisecond) {
				_, err = conn.Execute(c.ctx, "SET", "card", "1")
			}
		})
		startTime := time.Now()
		require.NoError(t, c.stopFunctions[leader.ID]())
		stopDuration := time.Since(startTime)
		t.Logf("node %d stopped in %v", leader.ID, stopDuration)
		writer.Wait()
		c.startNode(leader)
		return stopDuration <= 2*time.Second
	})
}

func TestCutOffLeaderServesNoStaleReadAndIntervalsDoNotOverlap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, topology.NewFastTiming(), true)
	c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "old")
	var oldLeader topology.Node
	c.waitUntil("a lease read is recorded", func() bool {
		oldLeader = c.findServingNode(c.topology.Nodes, "old", "GET", "card")
		return len(c.readIntervals(oldLeader)) > 0
	})
	skew := faultapi.ClockSettings{Skew: -0.005, Step: time.Hour}
	require.NoError(c.t, c.admin.SetFaults(c.ctx, oldLeader, faultapi.Settings{RawClock: skew, BootClock: skew, Links: []faultapi.LinkRule{{IsCut: true}}}))
	others := c.listOtherNodes(oldLeader)
	c.findServingNode(others, "OK", "SET", "card", "new")
	if actual := c.executeCommand(oldLeader, "GET", "card"); actual == "old" {
		t.Error("the deposed leader returned a stale value")
	}
	var newIntervals []fault.ServingInterval
	c.waitUntil("a lease read of the new leader is recorded", func() bool {
		newIntervals = c.readIntervals(c.findServingNode(others, "new", "GET", "card"))
		return len(newIntervals) > 0
	})
	oldIntervals := c.readIntervals(oldLeader)
	if before, after := oldIntervals[len(oldIntervals)-1], newIntervals[len(newIntervals)-1]; before.End >= after.Start || before.Term >= after.Term {
		t.Errorf("expected %+v to precede %+v", before, after)
	}

	require.NoError(c.t, c.stopFunctions[oldLeader.ID]())
	c.startNode(oldLeader)
	c.waitUntil("the restarted node is still cut off", func() bool {
		status, err := c.admin.GetFaults(c.ctx, oldLeader)
		return err == nil && status.Counters.Inbound.Cut > 0 && status.Counters.Outbound.Cut > 0
	})
	require.NoError(c.t, c.admin.SetFaults(c.ctx, oldLeader, faultapi.Settings{}))
	c.waitUntil("the healed node follows the new leader", func() bool {
		status, err := c.admin.GetStatus(c.ctx, oldLeader)
		return err == nil && status.Replica.Leader != raft.None && status.Replica.Term >= newIntervals[len(newIntervals)-1].Term
	})
}

func (c *testCluster) readIntervals(member topology.Node) []fault.ServingInterval {
	intervals, err := fault.ReadServingIntervals(c.getOptions(member).DataDirectory)
	require.NoError(c.t, err)
	return intervals
}

func TestFailedDiskEndsTheNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, raft.NewDefaultTiming(), true)
	leader := c.findServingNode(c.topology.Nodes, "OK", "SET", "card", "100")
	require.NoError(c.t, c.admin.SetFaults(c.ctx, leader, faultapi.Settings{Disk: faultapi.DiskSettings{IsFailing: true}}))
	c.waitUntil("the node has ended", func() bool {
		return strings.Contains(c.executeCommand(leader, "SET", "card", "100"), "connection refused")
	})
	if actual := c.stopFunctions[leader.ID](); actual == nil || !strings.Contains(actual.Error(), "input/output error") {
		t.Errorf("expected an I/O error, actual %v", actual)
	}
}

func TestPortInUseIsNamed(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"client", "peer", "admin"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, raft.NewDefaultTiming(), false)
			member := c.topology.Nodes[0]
			address := map[string]string{"client": member.GetClientAddress(), "peer": member.GetPeerAddress(), "admin": member.GetAdminAddress()}[name]
			listener, err := net.Listen("tcp", address)
			require.NoError(c.t, err)
			defer listener.Close()
			actual := fmt.Sprint(node.Run(c.ctx, c.getOptions(member)))
			if !strings.Contains(actual, name+" port") || !strings.Contains(actual, address) || !strings.Contains(actual, "in use") {
				t.Errorf("expected an error that names the %s port %s, actual %s", name, address, actual)
			}
		})
	}
}

func TestLockedAndForeignDirectoriesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, raft.NewDefaultTiming(), false)
	member := c.topology.Nodes[1]
	options := c.getOptions(member)
	if actual := node.Run(c.ctx, options); !errors.Is(actual, storage.ErrLocked) {
		t.Errorf("expected ErrLocked, actual %v", actual)
	}
	require.NoError(c.t, c.stopFunctions[member.ID]())
	options.ID = c.topology.Nodes[2].ID
	if actual := node.Run(c.ctx, options); !errors.Is(actual, storage.ErrForeignDirectory) {
		t.Errorf("expected ErrForeignDirectory, actual %v", actual)
	}
}
