// Package sharedlog connects the nodes of a machine to the process that writes their storage.SharedLog. A node
// passes one record at a time through shared memory. Safety depends on nothing here but the order of a
// record and its completion; package storage has the rules.
package sharedlog

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/shm"
)

const (
	// protocolVersion covers mailbox and hello. A supervisor can start another build after its binary was replaced.
	protocolVersion = 1
	mailboxSize     = int(unsafe.Sizeof(mailbox{}))
)

// mailbox is the memory that one node shares with the writer. The node owns record and reads position while
// the two counts are equal; otherwise the writer reads record and owns position.
type mailbox struct {
	submittedCount, completedCount atomic.Uint64
	// A process sets its flag, and then checks the counts once more, before it relies on a signal.
	isWriterWaiting, isNodeWaiting atomic.Bool
	// These are diskio.Faults.DropsUnsyncedWrites of the two processes.
	nodeDropsWrites, writerDropsWrites atomic.Bool

	position   storage.SharedPosition
	recordSize uint32
	record     [storage.MaxSharedRecordSize]byte
}

func getMailbox(segment *shm.Segment) *mailbox { return (*mailbox)(unsafe.Pointer(&segment.Bytes[0])) }

// hello is a node's first message, which carries the descriptors of its mailbox and its event. The reply is the
// log's ID with the descriptor of the writer's event, or the text of a refusal.
type hello struct {
	node    raft.NodeID
	members []raft.NodeID
}

func encodeHello(h hello) []byte {
	message := wire.AppendUint(wire.AppendUint(wire.AppendUint(nil, protocolVersion), h.node), len(h.members))
	for _, id := range h.members {
		message = wire.AppendUint(message, id)
	}
	return message
}

func decodeHello(message []byte) (hello, error) {
	fields := wire.NewReader(message)
	if version := fields.ReadUint(); version != protocolVersion {
		return hello{}, fmt.Errorf("the node has protocol version %d, expected %d", version, protocolVersion)
	}
	h := hello{node: raft.ReadNodeID(&fields)}
	for range fields.ReadBounded(raft.MaxMemberCount) {
		h.members = append(h.members, raft.ReadNodeID(&fields))
	}
	return h, fields.Finish()
}

// storeIfChanged leaves the cache line with the other process if it can.
func storeIfChanged(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

func (m *mailbox) putRecord(record []byte, writerEvent shm.Event) {
	m.recordSize = uint32(copy(m.record[:], record))
	m.submittedCount.Add(1)
	if m.isWriterWaiting.Load() {
		writerEvent.Signal()
	}
}
