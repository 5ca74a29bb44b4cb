package node

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

// checkReplicaCount covers a cluster file with a later revision of the shard, which does not list the initial members.
// Where the initial members do not reveal the original value, it expects the one with which the directory has run.
// The configuration group has as many initial members as there were machines for it, whatever replica_count is.
func (n *node) checkReplicaCount() error {
	if n.isGroupNode() {
		return nil
	}
	cluster, shard, state := n.options.Cluster, n.self.Shard, n.store.GetHardState()
	file, recorded := n.newRecordFile(filepath.Join(n.options.DataDirectory, storage.ReplicaCountName)), 0
	file.loadContent(func(data []byte) (err error) {
		recorded, err = identityfile.DecodeRecord(data, func(reader *wire.Reader) int { return int(reader.ReadBounded(topology.MaxReplicaCount)) })
		return err
	})
	actual, membersHash := cluster.ReplicaCount, state.History.Settings.InitialMembersHash
	expected, advice := recorded, fmt.Sprintf(", or delete %s if this node has run with an edited value", file.path)
	if inferred := cmp.Or(cluster.InferReplicaCount(shard, membersHash), len(n.store.GetInitRecord())); membersHash != 0 && inferred != 0 {
		expected, advice = inferred, ""
	}
	if replica.AreSettingsFixed(state) && expected != 0 && actual != expected {
		return fmt.Errorf("%w: replica_count is %d instead of %d; undo the edit, because only leasekv member changes members%s", replica.ErrSettingsChanged, actual, expected, advice)
	}
	isInferable := cluster.HasGeneratedInitialMembers(shard, cmp.Or(cluster.GetFixedSettings(shard).InitialMembersHash, membersHash))
	if recorded != actual && (recorded != 0 || !isInferable) {
		file.storeContent(identityfile.EncodeRecord(wire.AppendUint(nil, actual)))
	}
	return nil
}
