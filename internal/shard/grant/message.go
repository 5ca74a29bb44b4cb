package grant

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// MessageKind is the first byte of an encoded Message.
type MessageKind uint8

// The values are part of the format between services.
const (
	// MessageAppend goes from a leader's service to a follower's.
	MessageAppend MessageKind = iota
	// MessageAck states the progress of a follower's grant.
	MessageAck
	// MessageRefusal says that the follower's grant is not open in that service, or that the entries left a gap.
	MessageRefusal
)

// MaxMessageSize bounds an encoded Message.
const MaxMessageSize = MaxRecordSize

// Message is the unit of communication between services. It may be lost, repeated, delayed and reordered.
type Message struct {
	Kind                       MessageKind
	LeaderGrant, FollowerGrant ID
	// Slot is that of the follower's raft.Target.
	Slot int
	// Round is the newest of the leader that the sender has seen, and ReaderRound the newest of the readers under LeaderGrant.
	Round       raft.Round
	ReaderRound ReaderRound
	// Commit is the leader's commit index in an append. Match is the follower's last synced index in an acknowledgement.
	Commit, Match raft.Index
	// CommitAck is the last index that the sender has synced and knows to be committed.
	CommitAck      raft.Index
	EncodedEntries []byte
}

// AppendMessage appends the encoding of message, which has a checksum.
func AppendMessage(buffer []byte, message *Message) []byte {
	start := len(buffer)
	buffer = appendID(appendID(wire.AppendUint(buffer, message.Kind), message.LeaderGrant), message.FollowerGrant)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, message.Slot), message.Round), message.ReaderRound)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, message.Commit), message.Match), message.CommitAck)
	return sealFields(append(buffer, message.EncodedEntries...), start, 0)
}

// DecodeMessage parses data into message, which then aliases it.
func DecodeMessage(data []byte, message *Message) error {
	fields := openFields(data, 0)
	*message = Message{
		Kind: MessageKind(fields.ReadBounded(uint64(MessageRefusal))), LeaderGrant: readID(&fields), FollowerGrant: readID(&fields),
		Slot: readSlot(&fields), Round: readRound(&fields), ReaderRound: ReaderRound(fields.ReadUint()),
		Commit: readIndex(&fields), Match: readIndex(&fields), CommitAck: readIndex(&fields),
	}
	message.EncodedEntries = fields.ReadFixed(fields.Len())
	return fields.Finish()
}

// String describes the message on one line.
func (m *Message) String() string {
	return fmt.Sprintf("%s grants=%04x/%04x rounds=%d/%d commit=%d match=%d commit-ack=%d entry-bytes=%d", [...]string{"Append", "Ack", "Refusal"}[m.Kind],
		uint16(m.LeaderGrant), uint16(m.FollowerGrant), m.Round, m.ReaderRound, m.Commit, m.Match, m.CommitAck, len(m.EncodedEntries))
}
