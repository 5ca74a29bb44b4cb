package hints

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// Each shard has a second hint, which can change within a term. Its Data
// is the term and the unreachable nodes as varints, or empty once the leader has withdrawn it. A leader lists its
// failed followers in the same form, followed by leaderMarker.
const leaderMarker = 1

// publisherBits is the part of a version that holds the ID of its publisher, so that no two hints share one.
const publisherBits = 32

// Substitution says that Substitute stands in for the silent leader of a shard. Without a Substitute,
// Unreachable holds the followers that the leader reports as failed.
type Substitution struct {
	Substitute  raft.NodeID
	Unreachable []raft.NodeID
}

func (t *Table) getSubstitutionIndex(shard int) int {
	if shard < t.initialShardCount {
		return t.initialShardCount + shard
	}
	return 2*shard + 1
}

// GetSubstitution returns the substitution for the newest known leader of shard.
func (t *Table) GetSubstitution(shard int) Substitution {
	hint := t.getElement(t.getSubstitutionIndex(shard))
	if hint.Data == "" {
		return Substitution{}
	}
	reader := wire.NewReader([]byte(hint.Data))
	term, decoded := raft.Term(reader.ReadUint()), Substitution{Substitute: hint.Leader}
	for range reader.ReadCount(1) {
		decoded.Unreachable = append(decoded.Unreachable, raft.ReadNodeID(&reader))
	}
	if reader.Len() > 0 {
		reader.ReadBounded(leaderMarker)
		decoded.Substitute = raft.None
	}
	if reader.Finish() != nil || term < t.GetHint(shard).GetTerm() {
		return Substitution{}
	}
	return decoded
}

// PublishSubstitution is called on the substitute. The leader of a later term ends the substitution.
func (g *Gossip) PublishSubstitution(shard int, substitution Substitution) {
	g.replaceSubstitution(shard, substitution.Substitute, string(g.encodeUnreachable(shard, substitution.Unreachable)))
}

// PublishFailedFollowers is called on a leader. It also ends a substitution.
func (g *Gossip) PublishFailedFollowers(shard int, leader raft.NodeID, failed []raft.NodeID) {
	if len(failed) == 0 {
		g.WithdrawSubstitution(shard, leader)
		return
	}
	g.replaceSubstitution(shard, leader, string(wire.AppendUint(g.encodeUnreachable(shard, failed), leaderMarker)))
}

func (g *Gossip) encodeUnreachable(shard int, unreachable []raft.NodeID) []byte {
	data := wire.AppendUint(wire.AppendUint(nil, g.table.GetHint(shard).GetTerm()), len(unreachable))
	for _, id := range unreachable {
		data = wire.AppendUint(data, id)
	}
	return data
}

// WithdrawSubstitution is called on a leader that is heard again.
func (g *Gossip) WithdrawSubstitution(shard int, leader raft.NodeID) {
	g.replaceSubstitution(shard, leader, "")
}

func (g *Gossip) replaceSubstitution(shard int, publisher raft.NodeID, data string) {
	index := g.table.getSubstitutionIndex(shard)
	counter := g.table.getElement(index).Version>>publisherBits + 1
	g.storeHint(index, Hint{Leader: publisher, Version: counter<<publisherBits | Version(publisher), Data: data})
}
