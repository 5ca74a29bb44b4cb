package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// The properties that members are compared by.
const (
	propertyStateHash     = "state hash"
	propertyChecksum      = "entry checksum"
	propertyCommittedTerm = "committed term"
)

// comparisonKey names a value that is equal on all correct replicas that know it.
type comparisonKey struct {
	property string
	raft.Position
}

// comparisons holds, for each key, the members that report each value.
type comparisons map[comparisonKey]map[uint64][]raft.NodeID

func compareMembers(members []Member) comparisons {
	result := comparisons{}
	for _, member := range members {
		addValue := func(property string, position raft.Position, value uint64) {
			key := comparisonKey{property, position}
			if result[key] == nil {
				result[key] = map[uint64][]raft.NodeID{}
			}
			result[key][value] = append(result[key][value], member.Node.ID)
		}
		// The seed of an interrupted recover has committed its log by itself.
		status := &member.Inventory.Status
		if !status.IsLogObsolete && status.AppliedIndex > 0 {
			addValue(propertyStateHash, raft.Position{Index: status.AppliedIndex}, status.StateHash)
		}
		for _, digest := range member.Inventory.Digests {
			if digest.StateHash != nil {
				addValue(propertyStateHash, digest.Position, *digest.StateHash)
			}
			if digest.Checksum != 0 {
				addValue(propertyChecksum, digest.Position, uint64(digest.Checksum))
			}
			if !status.IsLogObsolete && digest.Position.Index <= status.CommitIndex {
				addValue(propertyCommittedTerm, raft.Position{Index: digest.Position.Index}, uint64(digest.Position.Term))
			}
		}
	}
	maps.DeleteFunc(result, func(_ comparisonKey, values map[uint64][]raft.NodeID) bool { return len(values) == 1 })
	return result
}

// findDivergedMembers returns the members whose data differs from that of a majority of the voters of layout. It fails
// if the others differ among themselves, or if committed entries conflict, because each side may then have acknowledged writes.
func findDivergedMembers(members []Member, layout topology.Layout) (divergedIDs []raft.NodeID, err error) {
	differences, membership := compareMembers(members), layout.GetMembership()
	isMajority := func(ids []raft.NodeID) bool {
		return len(slices.DeleteFunc(slices.Clone(ids), func(id raft.NodeID) bool { return !membership.IsVoter(id) })) >= membership.CountQuorum()
	}
	for _, values := range differences {
		if groups := slices.Collect(maps.Values(values)); slices.ContainsFunc(groups, isMajority) {
			divergedIDs = append(divergedIDs, slices.Concat(slices.DeleteFunc(groups, isMajority)...)...)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(differences), func(a, b comparisonKey) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.property, b.property), cmp.Compare(b.Term, a.Term))
	}) {
		groups := slices.SortedFunc(maps.Values(differences[key]), slices.Compare)
		if key.property != propertyCommittedTerm {
			groups = slices.DeleteFunc(groups, func(ids []raft.NodeID) bool {
				return !slices.ContainsFunc(ids, func(id raft.NodeID) bool { return !slices.Contains(divergedIDs, id) })
			})
		}
		if len(groups) > 1 {
			return nil, fmt.Errorf("the %s at index %d differs between nodes %v and %v: start the nodes whose data you give up on empty directories",
				key.property, key.Index, groups[0], groups[1])
		}
	}
	return divergedIDs, nil
}
