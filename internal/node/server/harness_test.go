package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock/clocktest"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	testTimeout = 30 * time.Second
	// The server under test is node 1 of two shards with three nodes each. It owns the keys "b", "c" and
	// "{b}...". The key "a" is in slot 15495 of the other shard, and "b" is in slot 3300.
	selfID raft.NodeID = 1
)

type proposal struct {
	command []byte
	waiter  replica.WriteWaiter
}

// fakeReplica lets a test decide the outcome and the time of every commit, confirmation and lease check.
type fakeReplica struct {
	session.SlotOwner // nil: the state has no slot table

	failedFollowers []raft.NodeID
	state           *kv.State
	route           replica.Route
	hasLease        bool
	isHandingOver   bool
	leaseCheckCount int
	// commitsAtOnce completes all proposals and reads in every iteration.
	commitsAtOnce bool
	// proposeErrors are returned by the next calls of ProposeWrite.
	proposeErrors []error
	// maxProposalCount, unless 0, is the number of proposals from which writes are throttled.
	maxProposalCount int
	proposals        []proposal
	readWaiters      []replica.ReadWaiter
	// pendingKey, unless empty, is written by a pending entry.
	pendingKey           string
	canReadWithoutLeader bool
}

func (f *fakeReplica) GetState() *kv.State                  { return f.state }
func (*fakeReplica) RefreshTimestamp()                      {}
func (*fakeReplica) ComputeEpochKey() uint64                { return 1 }
func (*fakeReplica) PrepareIDRead(*replica.IDRead) bool     { return true }
func (*fakeReplica) EndIDRead(*replica.IDRead)              {}
func (f *fakeReplica) GetRoute() replica.Route              { return f.route }
func (*fakeReplica) GetFeatureVersion() raft.FeatureVersion { return raft.NewestFeatureVersion }
func (*fakeReplica) CheckMachineMemory() error              { return nil }

func (f *fakeReplica) GetStatus() replica.Status { return replica.Status{} }

func (f *fakeReplica) CheckLease() bool {
	f.leaseCheckCount++
	return f.hasLease && (f.route.Leader == selfID || f.isHandingOver)
}

func (f *fakeReplica) HasPendingEntries() bool      { return f.pendingKey != "" }
func (f *fakeReplica) IsKeyPending(key []byte) bool { return f.pendingKey == string(key) }

func (f *fakeReplica) WaitForLeaderlessRead(waiter replica.LeaderlessReadWaiter) error {
	if !f.canReadWithoutLeader {
		return replica.ErrNotLeader
	}
	f.readWaiters = append(f.readWaiters, waiter)
	return nil
}

func (f *fakeReplica) WaitForRead(waiter replica.ReadWaiter) error {
	if f.route.Leader != selfID {
		return replica.ErrNotLeader
	}
	f.readWaiters = append(f.readWaiters, waiter)
	return nil
}

func (*fakeReplica) GetTimeSinceProgress() time.Duration { return time.Hour }

func (f *fakeReplica) ProposeWrite(write *writepolicy.Write, waiter replica.WriteWaiter) (err error) {
	if f.route.Leader != selfID {
		return replica.ErrNotLeader
	}
	if f.maxProposalCount > 0 && len(f.proposals) >= f.maxProposalCount {
		return replica.ErrThrottled
	}
	if len(f.proposeErrors) > 0 {
		err, f.proposeErrors = f.proposeErrors[0], f.proposeErrors[1:]
	}
	if err == nil {
		f.proposals = append(f.proposals, proposal{slices.Clone(write.Command), waiter})
	}
	return err
}

// completeWrites ends the oldest count proposals with outcome, and applies them if it is nil.
func (f *fakeReplica) completeWrites(count int, outcome error) {
	for _, completed := range f.proposals[:count] {
		var result kv.Result
		if outcome == nil {
			completed.waiter.PrepareApply()
			if err := f.state.ApplyCommand(completed.command, &result); err != nil {
				panic(err)
			}
		}
		completed.waiter.CompleteWrite(&result, outcome)
	}
	f.proposals = f.proposals[count:]
}

func (f *fakeReplica) completeReads(count int, outcome error) {
	for _, waiter := range f.readWaiters[:count] {
		waiter.CompleteRead(outcome)
	}
	f.readWaiters = f.readWaiters[count:]
}

// harness runs a Server on a real event loop. Its replica starts as a leader that holds a lease.
type harness struct {
	t       testing.TB
	loop    *eventloop.Loop
	address string
	server  *NodeServer
	replica *fakeReplica
	// lastHandler belongs to the newest connection.
	lastHandler eventloop.Handler
	// onIteration, if set, runs on the loop in place of a replica's Process.
	onIteration func()
}

func startHarness(t testing.TB, configure ...func(*Options)) *harness {
	cluster, err := topology.GenerateCluster(topology.Plan{ShardCount: 2, ReplicaCount: 3})
	require.NoError(t, err)
	cluster.RequestTimeout = time.Hour
	h := &harness{t: t, replica: &fakeReplica{state: kv.NewSeededState(1), route: replica.Route{Leader: selfID, Term: 1}, hasLease: true}}
	options := Options{
		Cluster: cluster, ID: selfID, Replica: h.replica, Hints: hints.NewGossip(hints.Options{ShardCount: 2}),
		DataDirectory: "/data\r\nrole:forged", Logger: slog.New(slog.DiscardHandler),
	}
	options.ConfirmFeeds = func(done func(error)) { h.loop.Post(func() { done(nil) }) }
	for _, apply := range configure {
		apply(&options)
	}
	h.server = New(options)
	h.loop, err = eventloop.New()
	require.NoError(t, err)
	listener, err := h.loop.Listen("127.0.0.1:0", eventloop.PriorityClient, func(socket *eventloop.Conn) eventloop.Handler {
		h.lastHandler = h.server.AcceptConnection(socket)
		return h.lastHandler
	})
	require.NoError(t, err)
	h.address = listener.GetAddress()
	result := make(chan error)
	go func() { result <- h.loop.Run(h.processEvents) }()
	t.Cleanup(func() {
		h.loop.Stop()
		require.NoError(t, <-result)
		h.replica.state.Close()
	})
	return h
}

// startCommittingHarness returns a harness whose replica commits by itself.
func startCommittingHarness(t testing.TB, configure ...func(*Options)) *harness {
	h := startHarness(t, configure...)
	h.callOnLoop(func() { h.replica.commitsAtOnce = true })
	return h
}

func withRequestTimeout(timeout time.Duration) func(*Options) {
	return func(options *Options) { options.Cluster.RequestTimeout = timeout }
}

func (h *harness) processEvents() time.Duration {
	if h.replica.commitsAtOnce {
		h.replica.completeWrites(len(h.replica.proposals), nil)
		h.replica.completeReads(len(h.replica.readWaiters), nil)
	}
	if h.onIteration != nil {
		h.onIteration()
		h.server.Process()
		return 0
	}
	return h.server.Process()
}

func (h *harness) callOnLoop(task func()) {
	h.t.Helper()
	require.NoError(h.t, h.loop.Call(h.t.Context(), task))
}

// waitUntil evaluates condition on the loop.
func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	clocktest.WaitUntil(h.t, testTimeout, description, func() (isTrue bool) {
		h.callOnLoop(func() { isTrue = condition() })
		return isTrue
	})
}

func (h *harness) waitForProposals(count int) {
	h.t.Helper()
	h.waitUntil(fmt.Sprint(count, " proposals"), func() bool { return len(h.replica.proposals) == count })
}

func (h *harness) waitForReadWaiters(count int) {
	h.t.Helper()
	h.waitUntil(fmt.Sprint(count, " waiting reads"), func() bool { return len(h.replica.readWaiters) == count })
}

func (h *harness) waitForHeldConnection() {
	h.t.Helper()
	h.waitUntil("a held request", func() bool { return len(h.server.polled) > 0 })
}

// advanceTime moves the clock of the sessions. It must be called on the loop.
func (h *harness) advanceTime(duration time.Duration) {
	h.server.startTime = h.server.startTime.Add(-duration)
}

// changeRoute must be called on the loop.
func (h *harness) changeRoute(route replica.Route) {
	h.replica.route = route
	h.server.HandleRouteChange()
}

type testClient struct {
	t      testing.TB
	socket *net.TCPConn
	// stream is socket, or a TLS connection.
	stream io.ReadWriter
	input  []byte
}

func (h *harness) connectClient() *testClient {
	h.t.Helper()
	socket, err := net.Dial("tcp", h.address)
	require.NoError(h.t, err)
	h.t.Cleanup(func() { socket.Close() })
	client := &testClient{t: h.t, socket: socket.(*net.TCPConn), stream: socket}
	client.resetDeadline()
	return client
}

// connectWithHandler also returns the server's end of the connection, after one write.
func (h *harness) connectWithHandler() (client *testClient, handler *connection) {
	client = h.connectClient()
	client.sendCommands("DEL b")
	h.waitForProposals(1)
	h.callOnLoop(func() {
		handler = h.lastHandler.(*connection)
		h.replica.completeWrites(1, nil)
	})
	client.expectReplies(":0")
	return client, handler
}

func (c *testClient) resetDeadline() {
	require.NoError(c.t, c.socket.SetDeadline(time.Now().Add(testTimeout)))
}

// encodeCommands encodes commands whose arguments are separated by single spaces.
func encodeCommands(commands ...string) (encoding []byte) {
	for _, text := range commands {
		encoding = resp.AppendCommand(encoding, strings.Split(text, " ")...)
	}
	return encoding
}

func (c *testClient) sendCommands(commands ...string) {
	c.t.Helper()
	c.sendBytes(encodeCommands(commands...))
}

func (c *testClient) sendBytes(data []byte) {
	c.t.Helper()
	_, err := c.stream.Write(data)
	require.NoError(c.t, err)
}

// sendInBackground is for pipelines that exceed the socket buffers. A failure shows as missing replies.
func (c *testClient) sendInBackground(commands ...string) {
	go func() { _, _ = c.socket.Write(encodeCommands(commands...)) }()
}

// readReply returns the next reply as text, "unparsable" for unparsableExecReply, or "EOF".
func (c *testClient) readReply() string {
	c.t.Helper()
	for {
		if rest, found := bytes.CutPrefix(c.input, []byte(unparsableExecReply)); found {
			c.input = rest
			return "unparsable"
		}
		reply, size, err := resp.ParseReply(c.input)
		require.NoError(c.t, err)
		if size > 0 {
			c.input = c.input[size:]
			return formatReply(reply)
		}
		c.input = slices.Grow(c.input, 64<<10)
		size, err = c.stream.Read(c.input[len(c.input):cap(c.input)])
		if errors.Is(err, io.EOF) {
			return "EOF"
		}
		require.NoError(c.t, err)
		c.input = c.input[:len(c.input)+size]
	}
}

func formatReply(reply resp.Reply) string {
	switch reply.Kind {
	case resp.KindInteger:
		return fmt.Sprint(":", reply.Integer)
	case resp.KindNull:
		return "nil"
	case resp.KindBulk:
		return string(reply.Bytes)
	case resp.KindSimpleString, resp.KindError:
		return string(reply.Kind) + string(reply.Bytes)
	}
	var elements []string
	for reply.Count > 0 {
		elements = append(elements, formatReply(reply.PopElement()))
	}
	return fmt.Sprint(string(reply.Kind), elements)
}

// expectReplies compares the next replies with expectedReplies, in which "..." stands for any text.
func (c *testClient) expectReplies(expectedReplies ...string) {
	c.t.Helper()
	for index, expected := range expectedReplies {
		if actual := c.readReply(); !matchReply(expected, actual) {
			c.t.Fatalf("reply %d: expected %.200q, actual %.1000q", index, expected, actual)
		}
	}
}

func matchReply(expected, actual string) bool {
	prefix, rest, hasWildcard := strings.Cut(expected, "...")
	if !hasWildcard || !strings.HasPrefix(actual, prefix) {
		return actual == expected
	}
	for offset := len(prefix); offset <= len(actual); offset++ {
		if matchReply(rest, actual[offset:]) {
			return true
		}
	}
	return false
}

// runScript sends the lines "command => expected reply" as one pipeline.
func (c *testClient) runScript(script string) {
	c.t.Helper()
	var commands, expectedReplies []string
	for line := range strings.Lines(strings.TrimSpace(script)) {
		text, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		commands, expectedReplies = append(commands, text), append(expectedReplies, expected)
	}
	c.sendCommands(commands...)
	for index, expected := range expectedReplies {
		if actual := c.readReply(); !matchReply(expected, actual) {
			c.t.Errorf("%.200s: expected %q, actual %.1000q", commands[index], expected, actual)
		}
	}
}

func (f *fakeReplica) ListUnreachable() []raft.NodeID {
	if f.route.Leader == selfID {
		return f.failedFollowers
	}
	return []raft.NodeID{f.route.Leader}
}
