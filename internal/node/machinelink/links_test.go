package machinelink

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const testClusterID = "blue"

// testMachine number N is mN, and runs node N. It implements Receiver.
type testMachine struct {
	number   int
	loop     *looptest.Loop
	links    *Links
	reporter Reporter
	address  string
	cluster  atomic.Pointer[topology.Cluster]

	received   []string
	diskFaults diskio.Faults
}

func (m *testMachine) ReceiveMessage(from, to raft.NodeID, payload []byte) {
	m.received = append(m.received, fmt.Sprintf("%d>%d %s", from, to, payload))
}

func (m *testMachine) SetDiskFaults(faults diskio.Faults) { m.diskFaults = faults }

// echoHandler stands for the gateway's command server.
type echoHandler struct{ conn *eventloop.Conn }

func (h echoHandler) HandleInput(input []byte) int {
	h.conn.Output = append(h.conn.Output, input...)
	h.conn.MarkDirty()
	return len(input)
}

func (echoHandler) HandleClose(error) {}

// startMachines returns m1 and m2 of a cluster in which only they share a shard. No node has reported an incarnation.
func startMachines(t *testing.T) (first, second *testMachine) {
	machines := []*testMachine{{number: 1}, {number: 2}}
	var diversions [2]atomic.Pointer[eventloop.Diversion]
	for index, m := range machines {
		m.address = looptest.Start(t).ListenOnFreePort(eventloop.PriorityClient, func(conn *eventloop.Conn) eventloop.Handler {
			conn.SetDiversion(diversions[index].Load())
			return echoHandler{conn}
		})
	}
	for index, m := range machines {
		m.setPeer(t, machines[1-index], raft.NodeID(2-index))
		m.startLinks(t)
		diversions[index].Store(m.links.NewDiversion())
	}
	return machines[0], machines[1]
}

// setPeer makes m find peerNode on the machine peer, which is first in its cluster file and so has gateway_port.
func (m *testMachine) setPeer(t *testing.T, peer *testMachine, peerNode raft.NodeID) {
	host, portText, _ := net.SplitHostPort(peer.address)
	port, err := strconv.Atoi(portText)
	require.NoError(t, err)
	name, peerName := fmt.Sprint("m", m.number), fmt.Sprint("m", peer.number)
	m.cluster.Store(&topology.Cluster{
		ID: testClusterID, ShardCount: 1, GatewayPort: port, Timing: topology.NewFastTiming(),
		Machines: []topology.Machine{{Name: peerName, Host: host}, {Name: name, Host: host}},
		Nodes:    []topology.Node{{ID: peerNode, Machine: peerName}, {ID: raft.NodeID(m.number), Machine: name}},
	})
}

func (m *testMachine) startLinks(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	m.loop = looptest.StartWithProcess(t, func() time.Duration {
		if m.links != nil {
			m.links.FlushMessages()
		}
		return eventloop.Forever
	})
	var err error
	m.loop.Execute(func() {
		loadCluster := func() (*topology.Cluster, error) { return m.cluster.Load(), nil }
		m.links, err = New(Options{MachineName: fmt.Sprint("m", m.number), LoadCluster: loadCluster, Logger: logger}, m.loop.Loop, m)
	})
	require.NoError(t, err)
	owner, err := shm.StartOwner()
	require.NoError(t, err)
	t.Cleanup(owner.Close)
	var goroutines sync.WaitGroup
	t.Cleanup(goroutines.Wait)
	ctx, directory := t.Context(), t.TempDir()
	goroutines.Go(func() {
		servicelink.RunServer(ctx, servicelink.Options{Directory: directory, Acceptors: []servicelink.Acceptor{m.links.AcceptNode}, Logger: logger})
	})
	goroutines.Go(func() {
		options := servicelink.Options{Directory: directory, Acceptors: []servicelink.Acceptor{m.reporter.AcceptService}, Logger: logger}
		servicelink.RunClient(ctx, options, raft.NodeID(m.number), owner)
	})
}

func startLinkedMachines(t *testing.T) (first, second *testMachine) {
	first, second = startMachines(t)
	first.reporter.SetIncarnation(7)
	second.reporter.SetIncarnation(7)
	sendUntilReceived(first, second, 1, 2, "connected")
	return first, second
}

func (m *testMachine) sendText(from, to raft.NodeID, text string) {
	m.loop.Execute(func() { m.links.Send(from, to, []byte(text)) })
}

func sendUntilReceived(sender, receiver *testMachine, from, to raft.NodeID, text string) {
	receiver.loop.WaitUntil(text, func() bool {
		sender.loop.Post(func() { sender.links.Send(from, to, []byte(text)) })
		return slices.Contains(receiver.received, fmt.Sprintf("%d>%d %s", from, to, text))
	})
}

func (m *testMachine) listReceived() (received []string) {
	m.loop.Execute(func() { received = slices.Clone(m.received) })
	return received
}

func (m *testMachine) requireRefusals(t *testing.T) {
	var connectionCount uint64
	m.loop.WaitUntil("a refused handshake", func() bool {
		connectionCount = m.links.GetCounters().Connections
		return m.links.GetCounters().RefusedHandshakes > 1
	})
	require.Zero(t, connectionCount)
}

func TestLinkSharesItsPortWithClients(t *testing.T) {
	first, second := startLinkedMachines(t)
	sendUntilReceived(second, first, 2, 1, "reply")
	client, err := net.Dial("tcp", first.address)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.SetDeadline(time.Now().Add(looptest.Timeout)))
	for _, expected := range []string{"PING", "\xf5"} {
		_, err = io.WriteString(client, expected)
		require.NoError(t, err)
		actual, err := io.ReadAll(io.LimitReader(client, int64(len(expected))))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}

func TestOnlyAnAcceptedLinkIsConnected(t *testing.T) {
	first, second := startMachines(t)
	checkConnection := func() (isConnected bool) {
		first.loop.Execute(func() { isConnected = first.links.IsConnected(2) })
		return isConnected
	}
	first.reporter.SetIncarnation(7)
	require.False(t, checkConnection())
	second.reporter.SetIncarnation(7)
	sendUntilReceived(first, second, 1, 2, "connected")
	require.True(t, checkConnection())
}

func TestOtherIncarnationIsRefused(t *testing.T) {
	first, second := startMachines(t)
	first.reporter.SetIncarnation(7)
	second.reporter.SetIncarnation(8)
	second.requireRefusals(t)
	first.reporter.SetIncarnation(8)
	sendUntilReceived(first, second, 1, 2, "restored")
}

func TestCertificateOfOtherMachineIsRefused(t *testing.T) {
	first, second := startMachines(t)
	directory := securitytest.CreateDirectory(t, testClusterID, "m1", "m2", "m3")
	setCertificate := func(m *testMachine, name string) {
		certificates := securitytest.OpenStore(t, directory, testClusterID, name).GetState().Certificates
		m.loop.Execute(func() { m.links.SetCertificates(certificates) })
		m.reporter.SetIncarnation(7)
	}
	setCertificate(second, "m2")
	setCertificate(first, "m3")
	second.requireRefusals(t)
	setCertificate(first, "m1")
	sendUntilReceived(first, second, 1, 2, "secured")
}

func TestMachineSendsOnlyForItsKnownNodes(t *testing.T) {
	first, second := startLinkedMachines(t)
	first.sendText(9, 2, "unknown")
	sendUntilReceived(first, second, 1, 2, "later")
	require.NotContains(t, second.listReceived(), "9>2 unknown")
	second.setPeer(t, first, 9)
	sendUntilReceived(first, second, 9, 2, "joined")
}

func TestFaultsOfNodeActOnItsService(t *testing.T) {
	first, second := startLinkedMachines(t)
	for direction, faulted := range map[faultapi.Direction]*testMachine{faultapi.DirectionOut: first, faultapi.DirectionIn: second} {
		faulted.reporter.SetFaults(faultapi.Settings{
			Links: []faultapi.LinkRule{{Direction: direction, IsCut: true}}, Disk: faultapi.DiskSettings{IsStalled: true},
		})
		faulted.loop.WaitUntil("a stalled disk", func() bool { return faulted.diskFaults.IsStalled })
		first.sendText(1, 2, "cut")
		// This message bypasses both filters, and follows any other.
		first.loop.Execute(func() {
			first.links.nodeMachines[3] = first.links.nodeMachines[2]
			first.links.queueMessage(1, 3, []byte(direction))
		})
		second.loop.WaitUntil("the marker", func() bool { return slices.Contains(second.received, "1>3 "+string(direction)) })
		faulted.reporter.SetFaults(faultapi.Settings{})
		sendUntilReceived(first, second, 1, 2, "healed "+string(direction))
		require.NotContains(t, second.listReceived(), "1>2 cut")
	}
}
