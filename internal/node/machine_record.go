package node

import (
	"fmt"
	"strings"

	"github.com/bellhaven-pay/leasekv/internal/cluster/identityfile"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/shard/identity"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// machineRecord holds the history in which this node last had a leader on this machine. Its files are outside the
// data directory, so they expose an earlier directory even if no current node is reachable and there is no identity file.
type machineRecord struct {
	// files starts with that of the current boot, which a full disk cannot leave outdated.
	files   []*recordFile
	history identity.History
}

// GetBootHistoryPath returns the path of the machine record of member for the current boot.
func GetBootHistoryPath(clusterID string, member topology.Node) (string, error) {
	key := fmt.Appendf(nil, "%s/%d/%s", clusterID, member.ID, member.GetPeerAddress())
	return vfs.GetVolatilePath("history-" + raft.ComputeHistoryID(key).String())
}

// FormatGroupScope returns the clusterID of GetBootHistoryPath for a configuration group. Successive groups reuse node IDs and ports.
func FormatGroupScope(group *topology.Cluster) string {
	return fmt.Sprintf("%s@%v", group.ID, group.Incarnation)
}

func (n *node) openMachineRecord() *machineRecord {
	r, scope := &machineRecord{}, n.options.Cluster.ID
	if n.isGroupNode() {
		scope = FormatGroupScope(n.options.Cluster)
	}
	if path, err := GetBootHistoryPath(scope, n.self); err != nil {
		n.logger.Warn("cannot record the node's history for this boot", "error", err)
	} else {
		r.files = append(r.files, n.newRecordFile(path))
	}
	if n.options.HistoryFile != "" {
		r.files = append(r.files, n.newRecordFile(n.options.HistoryFile))
	}
	decode := func(data []byte) (err error) {
		r.history, err = identityfile.DecodeRecord(data, identity.ReadHistory)
		return err
	}
	for _, file := range r.files {
		if file.loadContent(decode) {
			break
		}
	}
	return r
}

func (r *machineRecord) storeHistory(history identity.History) {
	r.history = history
	for _, file := range r.files {
		file.storeContent(identityfile.EncodeRecord(identity.AppendHistory(nil, history)))
	}
}

// checkHistory returns raft.ErrForeignHistory if the node has had a leader in a history that actual does not continue.
func (r *machineRecord) checkHistory(actual identity.History) error {
	if !r.history.ContradictsHistory(actual) {
		return nil
	}
	var paths []string
	for _, file := range r.files {
		paths = append(paths, file.path)
	}
	return fmt.Errorf("%w: on this machine, the node has had a leader in epoch %d with incarnation %v (%s), but this directory is from another init or restore, "+
		"or from before a recover: start the node on its current directory or an empty one, or give up that history with leasekv recover",
		raft.ErrForeignHistory, r.history.Epoch, r.history.Incarnation, strings.Join(paths, ", "))
}
