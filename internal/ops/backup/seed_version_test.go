package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestEpochWithoutALogStartsAtTheCommonVersionIfAnyVoterIsUpgraded(t *testing.T) {
	const voterCount = 3
	layout := topology.Layout{PreferredLeader: 3, Nodes: []topology.Node{{ID: 1, IsLearner: true}, {ID: 2}, {ID: 3}, {ID: 4}}}
	for upgradedMask := range 2 << voterCount {
		members := make([]Member, len(layout.Nodes))
		for index, node := range layout.Nodes {
			members[index].Node, members[index].Inventory.Status.SupportedFeatureVersion = node, raft.FeatureVersionTransactions
			if upgradedMask&(1<<index) != 0 {
				members[index].Inventory.Status.SupportedFeatureVersion = raft.FeatureVersionCorrections
			}
		}
		expected := raft.FeatureVersionBase
		if hasUpgradedVoter := upgradedMask > 1; hasUpgradedVoter {
			expected = findCommonFeatureVersion(members)
		}
		seeds := map[string]raft.NodeID{"restore": selectRestoreSeed(members, layout), "recover": selectSeed(members, layout).Node.ID}
		for command, seed := range seeds {
			require.False(t, layout.FindNode(seed).IsLearner, "%s with upgradedMask %04b", command, upgradedMask)
			require.Equal(t, expected, chooseFeatureVersion(members, seed), "%s with upgradedMask %04b", command, upgradedMask)
		}
		if members[2].acceptsFeatureVersion() || expected == raft.FeatureVersionBase {
			require.Equal(t, layout.PreferredLeader, seeds["restore"], "upgradedMask %04b", upgradedMask)
		}
	}
}
