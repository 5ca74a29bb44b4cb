// Package machinelink keeps one connection between the services of each pair of machines that share a shard, and
// carries on it the messages that they exchange for their nodes. Delivery is ordered and at most once.
package machinelink

import (
	"fmt"
	"log/slog"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/fault"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// preamble distinguishes a link from the clients of gateway_port. It starts no TLS record and no UTF-8 text.
	preamble = 0xf5
	// serviceShard is the shard in the handshake of a service, so that no node accepts it.
	serviceShard = math.MaxInt32
	// maxBatchSize starts another frame.
	maxBatchSize = transport.MaxPayloadSize / 4
)

// Options describe the machine.
type Options struct {
	MachineName string
	// LoadCluster returns the newest known placement of the nodes. It may block.
	LoadCluster func() (*topology.Cluster, error)
	Logger      *slog.Logger
}

// Receiver is the service. Its methods run on the loop.
type Receiver interface {
	// ReceiveMessage takes a message for the node to of this machine. payload is valid only during the call.
	ReceiveMessage(from, to raft.NodeID, payload []byte)
	// SetDiskFaults takes the union of the injected disk faults of the machine's nodes.
	SetDiskFaults(faults diskio.Faults)
}

// Links belongs to one event loop.
type Links struct {
	// IsCut is an injected fault, which silently drops all messages.
	IsCut bool

	options   Options
	loop      *eventloop.Loop
	receiver  Receiver
	transport *transport.Transport
	routes
	localNodes

	invalidFrameLog admission.RefusalLog
}

// New dials no machine before a node of its own has reported the cluster's incarnation. It blocks.
func New(options Options, loop *eventloop.Loop, receiver Receiver) (*Links, error) {
	cluster, err := options.LoadCluster()
	if err != nil {
		return nil, err
	}
	l := &Links{options: options, loop: loop, receiver: receiver}
	l.states, l.faultedNodes = map[raft.NodeID]*localNode{}, map[raft.NodeID]*fault.ServiceLinks{}
	l.transport = transport.New(transport.Options{
		Loop:            loop,
		Identity:        transport.Identity{ClusterID: cluster.ID, Shard: serviceShard, ID: computeMachineID(options.MachineName)},
		ElectionTimeout: cluster.Timing.GetMinElectionTimeout(),
		Preamble:        preamble,
		FindMachine:     l.findMachineName,
		OnFrame:         l.receiveFrame,
		OnConnected:     l.handleConnected,
		OnDisconnected:  func(raft.NodeID) {},
		Logger:          options.Logger.With("link", "service"),
	})
	l.cluster, l.reloadTimer = cluster, loop.NewTimer(l.reloadCluster)
	l.reloadTimer.Reset(maxReloadInterval)
	return l, nil
}

// NewDiversion returns the argument of SetDiversion for the connections of gateway_port.
func (l *Links) NewDiversion() *eventloop.Diversion {
	return &eventloop.Diversion{Preamble: preamble, Loop: l.loop, Accept: func(conn *eventloop.Conn) eventloop.Handler {
		if l.incarnation == nil {
			return nil
		}
		return l.transport.AcceptConnection(conn)
	}}
}

// SetCertificates turns mutual TLS on, or replaces its certificates.
func (l *Links) SetCertificates(certificates *security.Certificates) {
	l.transport.SetCertificates(certificates)
}

// GetCounters counts each frame once, however many messages it holds.
func (l *Links) GetCounters() transport.Counters { return l.transport.GetCounters() }

// IsConnected implements service.Network.
func (l *Links) IsConnected(to raft.NodeID) bool {
	machine := l.findMachine(to)
	return machine != nil && l.transport.IsConnected(machine.id)
}

// Send implements service.Network. It copies payload into the next frame for the machine of to, or drops it. from is a node of this machine.
func (l *Links) Send(from, to raft.NodeID, payload []byte) {
	if faults := l.faultedNodes[from]; faults != nil {
		faults.Send(to, transport.ChannelRaft, payload)
	} else {
		l.queueMessage(from, to, payload)
	}
}

func (l *Links) queueMessage(from, to raft.NodeID, payload []byte) {
	machine := l.findMachine(to)
	if machine == nil || l.IsCut {
		return
	}
	if len(machine.batch) == 0 {
		l.unflushed = append(l.unflushed, machine)
	}
	machine.batch = wire.AppendBytes(wire.AppendUint(wire.AppendUint(machine.batch, from), to), payload)
	if len(machine.batch) >= maxBatchSize {
		l.FlushMessages()
	}
}

// FlushMessages sends the messages of Send at the end of this iteration, in one frame for each machine.
func (l *Links) FlushMessages() {
	for _, machine := range l.unflushed {
		l.transport.SendFrame(machine.id, transport.ChannelRaft, machine.batch)
		machine.batch = machine.batch[:0]
	}
	l.unflushed = l.unflushed[:0]
}

func (l *Links) receiveFrame(machineID raft.NodeID, channel transport.Channel, frame []byte) {
	for reader := wire.NewReader(frame); reader.Len() > 0 && channel == transport.ChannelRaft && !l.IsCut; {
		from, to, payload := raft.ReadNodeID(&reader), raft.ReadNodeID(&reader), reader.ReadBytes()
		if err := reader.Err(); err != nil {
			l.reportInvalidFrame(machineID, err)
			return
		}
		// Under TLS, this keeps a machine from acknowledging entries for the nodes of another.
		if machine := l.findMachine(from); machine == nil || machine.id != machineID {
			l.reportInvalidFrame(machineID, fmt.Errorf("node %d is not known to run on that machine", from))
		} else if faults := l.faultedNodes[to]; faults != nil {
			faults.Receive(from, channel, payload)
		} else {
			l.receiver.ReceiveMessage(from, to, payload)
		}
	}
}

func (l *Links) reportInvalidFrame(machineID raft.NodeID, err error) {
	l.invalidFrameLog.LogRefusal(l.options.Logger, "dropped a message of another service", "machine", l.findMachineName(machineID), "error", err)
}
