package sim

import (
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// abandonedEpochProbability is the share of the remaining runs that end with simulateAbandonedEpoch.
const abandonedEpochProbability = 0.05

// simulateAbandonedEpoch leaves the members of a converged shard in two epochs. It ends the run.
func (c *cluster) simulateAbandonedEpoch() {
	leader := c.findLeader()
	if leader == nil {
		return
	}
	d := &majorityLoss{faultGenerator: newFaultGenerator(c), history: leader.process.replica.GetHistory()}
	d.members, _ = leader.process.replica.GetMembership()
	switch voters := d.listVoters(); {
	case len(voters) < 3:
	case c.random.drawBool(0.5):
		d.fenceOneVoter(voters[0])
	case len(voters) == len(c.nodes):
		d.revertMajorityAfterRestore(voters)
	}
}

// fenceOneVoter is a recover that was interrupted after its first fence. The other nodes must keep serving.
func (d *majorityLoss) fenceOneVoter(fenced *node) {
	status, history := fenced.process.replica.GetStatus(), d.history
	history.EpochID, history.AncestorLimit = d.drawHistoryID(), status.Epoch+1
	request := replica.FenceRequest{Epoch: status.Epoch + 1, History: history, DirectoryID: status.DirectoryID}
	d.requireSuccess("fence", d.callNode(fenced, func(target *replica.Replica, done func(error)) { target.FenceEpoch(request, done) }))
	d.runFor(d.scaleTimeout(1))
	if !d.pollUntil(d.scaleTimeout(2), func() bool {
		leader := d.findLeader()
		return leader != nil && leader.process.replica.GetStatus().LeaseRemaining > 0
	}) {
		d.reportViolation(CheckLiveness, "the fence of only %v has stopped the shard:%s", fenced, d.describeNodes())
	}
}

// revertMajorityAfterRestore restores a backup into empty directories, and then returns a majority to the
// earlier ones. These hear a node of the new epoch, so they must elect no leader.
func (d *majorityLoss) revertMajorityAfterRestore(voters []*node) {
	d.isStopped = false
	d.backup, d.reachable = d.takeBackup(), voters
	d.isStopped = true
	d.runFor(d.settings.RequestTimeout + d.scaleTimeout(0.1))
	images := map[*node]vfs.Image{}
	for _, n := range voters {
		n.endProcess(exitPowerLoss, 0)
		images[n], n.isDamaged = n.disk.CaptureImage(dataDirectory), true
		n.disk.Wipe(dataDirectory)
	}
	d.startEpoch(false)
	d.waitForFirstCommit()
	d.checkConvergence()
	epoch := d.newestTerm.GetEpoch()
	for _, n := range voters[:d.members.CountQuorum()] {
		n.endProcess(exitPowerLoss, 0)
		n.disk.RollBack(dataDirectory, images[n])
		n.isForeign = true
	}
	d.onEvent = func(n *node, event raft.Event) {
		if event.Kind == raft.EventElectionWon && event.Term.GetEpoch() < epoch {
			d.reportViolation(CheckDurability, "%v has won term %d beside a connected node of epoch %d", n, event.Term, epoch)
		}
	}
	d.runFor(d.scaleTimeout(3))
}
