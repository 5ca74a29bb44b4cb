// Package transport keeps one TCP connection to each peer of a node, and carries frames on it.
//
// Delivery is ordered and at most once. A frame is dropped if the peer is not connected or its
// send queue is full, so the layers above resend. All functions run on the event loop.
package transport

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/admission"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

const (
	// MaxQueueSize bounds the unsent bytes of one connection.
	MaxQueueSize = 16 << 20
	// maxUnidentifiedCount bounds the accepted connections that have not completed a handshake.
	maxUnidentifiedCount = 256
	// refusalLogInterval limits the log rate, because a refused node redials.
	refusalLogInterval = 10 * time.Second
)

// Identity is what a node states in a handshake.
type Identity struct {
	ClusterID string
	Shard     int
	ID        raft.NodeID
}

// Peer is a node to stay connected to. It need not list this node: see unlisted.go.
type Peer struct {
	ID      raft.NodeID
	Shard   int
	Address string
}

// FrameFunc takes one frame to or from peer. The payload is valid only during the call.
type FrameFunc func(peer raft.NodeID, channel Channel, payload []byte)

// Options configure a Transport.
type Options struct {
	Loop     *eventloop.Loop
	Identity Identity
	// ElectionTimeout scales the timeouts that detect a silent connection and replace it.
	ElectionTimeout time.Duration
	// RequestIDRetention is this node's setting, which it reports to its peers.
	RequestIDRetention time.Duration
	// Preamble, unless 0, is sent first on each dialed connection (eventloop.Diversion).
	Preamble byte
	// Certificates turns mutual TLS on. It may also be set with SetCertificates before the loop runs.
	Certificates *security.Certificates
	// FindMachine returns the machine of a node, or "" if it is unknown. It is needed only with Certificates.
	FindMachine func(id raft.NodeID) string
	// GetGeneration, if not nil, is raft.Core.GetGeneration.
	GetGeneration func(id raft.NodeID) raft.Generation
	// GetDirectoryID, if not nil, returns a value that only block-level copies of this node's directory share.
	GetDirectoryID func() string
	OnFrame        FrameFunc
	// OnConnected is called for each new connection. Frames sent before it may have been lost.
	OnConnected func(peer raft.NodeID)
	// OnDisconnected is called when a connection ends without a replacement.
	OnDisconnected func(peer raft.NodeID)
	Logger         *slog.Logger
}

// Counters describe the traffic of a Transport since its creation.
type Counters struct {
	PeerCount          int    `json:"links"`
	ConnectedPeerCount int    `json:"connected_links"`
	Connections        uint64 `json:"connections"`
	RefusedHandshakes  uint64 `json:"refused_handshakes"`
	SentFrames         uint64 `json:"sent_frames"`
	ReceivedFrames     uint64 `json:"received_frames"`
	DroppedFrames      uint64 `json:"dropped_frames"`
}

// Transport holds the peer connections of one node.
type Transport struct {
	options Options
	links   map[raft.NodeID]*link
	// lastRank is the rank that this process gave to its latest handshake message.
	lastRank     rank
	unidentified *admission.PendingSet[*session]
	counters     Counters
	// refusalLogTimes holds the time of the last log record for each known peer, and under
	// raft.None for all other senders.
	refusalLogTimes map[raft.NodeID]time.Time
	retentions      []peerRetention
	processLogs     map[raft.NodeID]processLog
}

// New returns a Transport without peers. Pass its AcceptConnection method to Loop.Listen.
func New(options Options) *Transport {
	return &Transport{
		options:         options,
		links:           map[raft.NodeID]*link{},
		lastRank:        rank{incarnation: rand.Uint64()},
		unidentified:    admission.NewPendingSet[*session](maxUnidentifiedCount),
		processLogs:     map[raft.NodeID]processLog{},
		refusalLogTimes: map[raft.NodeID]time.Time{},
	}
}

// AddPeer dials peer at once and keeps it connected. It replaces a peer with the same ID and
// another shard or address.
func (t *Transport) AddPeer(peer Peer) {
	if peer.ID == t.options.Identity.ID {
		panic(fmt.Sprintf("node %d cannot be its own peer", peer.ID))
	}
	if existing := t.links[peer.ID]; existing != nil && (existing.peer == peer || existing.isUnlisted() && existing.peer.Shard == peer.Shard) {
		existing.peer = peer
		return
	}
	t.RemovePeer(peer.ID)
	t.links[peer.ID] = newLink(t, peer)
}

// RemovePeer closes the connection to the peer and dials it no more.
func (t *Transport) RemovePeer(id raft.NodeID) {
	t.forgetRetention(id)
	if link := t.links[id]; link != nil {
		delete(t.links, id)
		link.close()
	}
}

// SetClusterID replaces that of Options.Identity, and repeats every handshake.
func (t *Transport) SetClusterID(clusterID string) {
	t.options.Identity.ClusterID = clusterID
	for _, link := range t.links {
		link.closeSessions()
	}
}

// GetVersion returns the protocol version of the connection to the peer, or the newest if there is none.
func (t *Transport) GetVersion(peer raft.NodeID) raft.ProtocolVersion {
	if link := t.links[peer]; link != nil && link.current != nil {
		return link.current.version
	}
	return supportedVersions.highest
}

// IsConnected reports whether the peer has a connection that has passed the handshake.
func (t *Transport) IsConnected(peer raft.NodeID) bool {
	link := t.links[peer]
	return link != nil && link.current != nil
}

// SendFrame queues a copy of payload, or drops it. It implements FrameFunc.
func (t *Transport) SendFrame(peer raft.NodeID, channel Channel, payload []byte) {
	if len(payload) > MaxPayloadSize {
		panic(fmt.Sprintf("payload of %d bytes on channel %d exceeds MaxPayloadSize %d", len(payload), channel, MaxPayloadSize))
	}
	link := t.links[peer]
	if link == nil || link.current == nil || link.current.conn.CountUnsent()+frameHeaderSize+len(payload) > MaxQueueSize {
		t.counters.DroppedFrames++
		return
	}
	t.counters.SentFrames++
	link.current.recordOutput()
	link.current.sendFrame(channel, payload)
}

// DiscardBacklog resets the connection to peer if the kernel holds a backlog of its frames.
func (t *Transport) DiscardBacklog(peer raft.NodeID) {
	if link := t.links[peer]; link != nil && link.current != nil && link.current.conn.MeasureSendQueue() > 0 {
		t.ResetConnection(peer)
	}
}

// ResetConnection replaces the connection to peer, and drops the frames that have not reached it.
func (t *Transport) ResetConnection(peer raft.NodeID) {
	if link := t.links[peer]; link != nil && link.current != nil {
		session := link.current
		session.conn.Abort()
		session.detachFromLink()
	}
}

// AcceptConnection takes over a connection of the peer listener.
func (t *Transport) AcceptConnection(conn *eventloop.Conn) eventloop.Handler {
	t.startTLS(conn, "")
	accepted := newSession(t, conn, nil)
	if evicted, hasEvicted := t.unidentified.AddConnection(accepted, conn.GetRemoteAddress().Addr()); hasEvicted {
		t.reportRefusal(raft.None, evicted.conn, fmt.Errorf("%d connections are waiting for a handshake", maxUnidentifiedCount))
		evicted.close()
	}
	return accepted
}

// GetCounters returns the current counters.
func (t *Transport) GetCounters() Counters {
	counters := t.counters
	counters.PeerCount = len(t.links)
	for _, link := range t.links {
		if link.current != nil {
			counters.ConnectedPeerCount++
		}
	}
	return counters
}

// getRedialInterval bounds both a connection attempt and the time between two attempts. It is
// at most the kernel's first SYN retransmission timeout, so TCP's back-off never applies.
func (t *Transport) getRedialInterval() time.Duration {
	return min(max(t.options.ElectionTimeout/4, 50*time.Millisecond), time.Second)
}

// getAckTimeout bounds the time for which sent data can stay unacknowledged by the peer's kernel,
// and with it the retransmission back-off that a healed link can be in.
func (t *Transport) getAckTimeout() time.Duration {
	return min(max(t.options.ElectionTimeout/2, 250*time.Millisecond), 3*time.Second)
}

func (t *Transport) reportRefusal(peer raft.NodeID, conn *eventloop.Conn, cause error) {
	t.counters.RefusedHandshakes++
	key := peer
	if t.links[peer] == nil {
		key = raft.None
	}
	if time.Since(t.refusalLogTimes[key]) >= refusalLogInterval {
		t.refusalLogTimes[key] = time.Now()
		t.options.Logger.Warn("peer handshake failed", "peer", peer, "address", conn.GetRemoteAddress(), "cause", cause)
	}
}
