package node

import (
	"os"
	"sync/atomic"

	"github.com/bellhaven-pay/leasekv/internal/node/servicelink"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// tableWindowSize bounds the index, and the records of one size class, of a shared key table. Only touched pages
// take memory, but a table takes about 270 GiB of the 128 TiB of addresses in each process that maps it.
const tableWindowSize = 4 << 30

// sharedReadHost implements replica.SharedReadHost, and servicelink.Handler for each connection in turn.
type sharedReadHost struct {
	node *node
	conn atomic.Pointer[servicelink.Conn]
	last sentOffer
	// usage holds a traffic.SharedReads.
	usage *shm.Segment
}

type sentOffer struct {
	conn   *servicelink.Conn
	memory kv.SharedMemory
	term   raft.Term
}

type tableSegment struct{ *shm.Segment }

func (s tableSegment) GetBytes() []byte { return s.Data }

// newSharedReadHost returns nil without a machine service. With one, the gateway answers reads for a leader of its own
// machine without waking it (journal/shared-memory-reads.md).
func (n *node) newSharedReadHost() replica.SharedReadHost {
	if n.options.ServiceDirectory == "" {
		return nil
	}
	usage, err := shm.CreateSegment("leasekv-reads", traffic.SharedReadsSize)
	if err != nil {
		n.logger.Warn("the machine service will forward this node's reads", "error", err)
		return nil
	}
	n.closeFunctions = append(n.closeFunctions, func() error { usage.Close(); return nil })
	host := &sharedReadHost{node: n, usage: usage}
	n.sharedReads = traffic.MapSharedReads(usage.Data)
	n.serviceAcceptors = append(n.serviceAcceptors, func(conn *servicelink.Conn) servicelink.Handler {
		host.conn.Store(conn)
		return host
	})
	return host
}

func (*sharedReadHost) HandleMessage(servicelink.Message) error { return nil }

func (h *sharedReadHost) HandleClose() { h.conn.Store(nil) }

func (h *sharedReadHost) AllocateTable() kv.SharedMemory {
	segment, err := shm.CreateSegment("leasekv-keys", kv.ComputeSharedSize(tableWindowSize))
	if err != nil {
		h.node.logger.Warn("the machine service will forward this node's reads", "error", err)
		return nil
	}
	return tableSegment{segment}
}

func (h *sharedReadHost) ConvertLease(lease raft.SharedLease) (converted raft.SharedLease, isShared bool) {
	if faults := h.node.faults; faults != nil {
		return faults.ConvertLease(lease)
	}
	return lease, true
}

func (h *sharedReadHost) OfferTable(memory kv.SharedMemory, term raft.Term) {
	next := sentOffer{h.conn.Load(), memory, term}
	if next == h.last || next.conn == nil {
		return
	}
	h.last = next
	files := []*os.File{memory.(tableSegment).File, h.usage.File}
	if faults := h.node.faults; faults != nil {
		files = append(files, faults.GetSharedRecordFile())
	}
	// After an error the node connects again, and repeats the offer.
	_ = next.conn.SendMessage(servicelink.Message{
		Kind: sharedread.OfferKind, Payload: h.node.server.NewTableOffer(term).EncodeOffer(), Files: files,
	})
}
