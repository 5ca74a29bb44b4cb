// Package identity decides which data directories, leaders and commands belong to a node's cluster.
//
// Each init and each restore into empty nodes draws an incarnation, which is raft.History.Origin. A Machine accepts only
// that one. A machine without an identity file relies on its last History and on PeerEvidence (journal/incarnations.md).
package identity

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// History identifies the incarnation and the last restore or recover of a shard. The zero value contradicts nothing.
type History struct {
	IsKnown     bool           `json:"-"`
	Incarnation raft.HistoryID `json:"incarnation"`
	// InitRecordHash stands in for an Incarnation of 0.
	InitRecordHash raft.HistoryID `json:"init_record_hash,omitzero"`
	Epoch          raft.Epoch     `json:"epoch"`
}

// NewHistory returns the history of a node in term. It is unknown while that is 0.
func NewHistory(history raft.History, term raft.Term) History {
	return History{term > 0, history.Origin, history.InitRecordHash, term.GetEpoch()}
}

// AppendHistory appends the encoding of history.
func AppendHistory(buffer []byte, history History) []byte {
	buffer = wire.AppendUint(wire.AppendBool(buffer, history.IsKnown), history.Incarnation)
	return wire.AppendUint(wire.AppendUint(buffer, history.InitRecordHash), history.Epoch)
}

// ReadHistory reads a value of AppendHistory.
func ReadHistory(reader *wire.Reader) History {
	return History{reader.ReadBool(), raft.HistoryID(reader.ReadUint()), raft.HistoryID(reader.ReadUint()), raft.Epoch(reader.ReadBounded(uint64(raft.MaxEpoch)))}
}

// HasOtherIncarnation reports whether h and other are known to descend from different creations of the cluster.
func (h History) HasOtherIncarnation(other History) bool {
	history := raft.History{Origin: h.Incarnation, InitRecordHash: h.InitRecordHash}
	return h.IsKnown && other.IsKnown && history.CheckOrigin(raft.History{Origin: other.Incarnation, InitRecordHash: other.InitRecordHash}) != nil
}

// ContradictsHistory reports whether h has another incarnation than actual, or a later epoch.
func (h History) ContradictsHistory(actual History) bool {
	return actual.IsKnown && (h.HasOtherIncarnation(actual) || h.Epoch > actual.Epoch)
}

// MergeHistory returns what a node that has stored h for another shard stores once that has had a leader in next. Only a
// restore or recover replaces a history. A restore into empty nodes has no init record, and succeeds the stored one.
func (h History) MergeHistory(next History) History {
	switch {
	case !h.IsKnown || next.Epoch > h.Epoch && next.InitRecordHash != 0:
		return next
	case next.Epoch == h.Epoch && h.InitRecordHash == 0:
		h.InitRecordHash = next.InitRecordHash
	}
	h.Epoch = max(h.Epoch, next.Epoch)
	return h
}
