package sim

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// rollBackUnnoticed rolls a volume back at block level, across a reboot, which looks like a power loss. It is within
// the fault model only while a node that holds the newer writes can be reached. So until one has
// answered, all faults end, except that the tolerated number of nodes may be down. From then until target has
// caught up, the only further faults are those of runHolderCut.
func (i *faultGenerator) rollBackUnnoticed(target *node, duration time.Duration) bool {
	target, image := i.findImage(target)
	return i.rollBackToImage(target, machineImage{directory: image}, duration)
}

// rollBackWithSharedLog leaves no disagreement between the directory and the shared log that it names.
func (i *faultGenerator) rollBackWithSharedLog(target *node, duration time.Duration) bool {
	if i.runIntoBurst(target); !target.isLoaded() || target.isDamaged || target.isForeign {
		return false
	}
	image := target.captureMachineImage()
	i.separateFromHolders(target)
	return i.rollBackToImage(target, image, duration)
}

func (i *faultGenerator) rollBackToImage(target *node, image machineImage, duration time.Duration) bool {
	if !i.stopForDamage(target, 0) {
		return false
	}
	target.endProcess(exitPowerLoss, 0)
	target.rollBackMachine(image)
	i.endFaults()
	spareCount := i.countTolerated() - len(i.listDamaged())
	for _, n := range drawPermutation(i.random, i.nodes) {
		switch {
		case n.isDamaged:
		case spareCount > 0 && (n.isLeader() || i.random.drawBool(0.2)):
			spareCount--
			n.endProcess(exitPowerLoss, never)
		case i.random.drawBool(0.4):
			i.killProcess(n, i.scaleTimeout(0.1))
		}
	}
	// A large directory takes long to load.
	loadDuration := drawElement(i.random, 0, duration)
	target.stallDiskFor(loadDuration)
	minIndex, isCut, previousIntercept := i.getCommitIndex(), false, i.interceptMessage
	i.interceptMessage = i.newHolderCut(target, &isCut)
	i.requireCatchUp(target, loadDuration, func() bool { return isCut || i.hasCaughtUp(target, minIndex) })
	if !isCut {
		leader := i.findLeader()
		isRemoved := target != leader && findPeer(leader, target) == nil
		i.endFaults()
		if isRemoved {
			i.waitForRemovedNode(target, minIndex, &isCut)
		}
	}
	if i.interceptMessage = previousIntercept; isCut {
		i.runHolderCut(target, minIndex)
	}
	return true
}

func (i *faultGenerator) requireCatchUp(target *node, loadDuration time.Duration, isDone func() bool) {
	if !i.pollUntil(loadDuration+i.scaleTimeout(4), isDone) {
		i.reportViolation(CheckLiveness, "%v has not caught up after a rollback:%s", target, i.describeNodes())
	}
}

// waitForRemovedNode keeps the holders reachable until target, which no leader catches up, has had
// time to probe them, or no member lags any more.
func (i *faultGenerator) waitForRemovedNode(target *node, minIndex raft.Index, isCut *bool) {
	isDone := func() bool {
		return *isCut || !slices.ContainsFunc(i.nodes, func(n *node) bool { return !i.hasCaughtUp(n, minIndex) })
	}
	i.pollUntil(i.scaleTimeout(4), func() bool { return target.isLoaded() || isDone() })
	i.pollUntil(i.scaleTimeout(0.1), isDone)
}

// newHolderCut returns an interceptMessage that waits for the answer that P6 requires: one with a term as high as
// any that target has sent, and with such a committed index or the entries up to such an index.
// If target and another node still lack that index,
// it cuts them off from the holders and sets isCut. The answer itself arrives.
func (i *faultGenerator) newHolderCut(target *node, isCut *bool) func(*raft.Message, []byte) bool {
	minTerm, minIndex, probeNonce := target.maxSentTerm, target.maxSentIndex, uint64(0)
	var probePosition raft.Position
	return func(message *raft.Message, _ []byte) bool {
		if message.Type == raft.MessageProbe && message.From == target.id {
			probeNonce, probePosition = message.Probe.Nonce, message.Probe.Last
		}
		isAnswer := message.Type == raft.MessageProbeResponse && message.To == target.id && message.ProbeResponse.Nonce == probeNonce
		if *isCut || !isAnswer || message.Term < minTerm {
			return false
		}
		protectedIndex := message.ProbeResponse.Committed.Index
		if count := len(message.Entries); count > 0 && message.ProbeResponse.Previous == probePosition && message.Entries[count-1].Term >= minTerm {
			protectedIndex = max(protectedIndex, message.Entries[count-1].Index)
		}
		if protectedIndex < minIndex {
			return false
		}
		lagging := slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool {
			return !n.isLoaded() || n.process.replica.GetStatus().LastIndex >= protectedIndex
		})
		if *isCut = len(lagging) > 1 && slices.Contains(lagging, target); *isCut {
			i.writeTrace("FAULT partition of %v from the holders of index %d", lagging, protectedIndex)
			i.countPath(pathHoldersCutAfterRollback)
			i.partitionSide(lagging, never)
		}
		return false
	}
}

// runHolderCut keeps the cut until the restart check has timed out, sometimes also that of a further restart.
func (i *faultGenerator) runHolderCut(target *node, minIndex raft.Index) {
	if i.runFor(i.scaleTimeout(0.1)); i.random.drawBool(0.5) {
		target.endProcess(exitPowerLoss, 0)
	}
	i.runFor(i.scaleTimeout(2))
	i.healLinks()
	i.requireCatchUp(target, 0, func() bool { return i.hasCaughtUp(target, minIndex) })
	i.endFaults()
}

// hasCaughtUp reports whether a leader knows that n has synced its whole log, which reaches
// minIndex, or has removed n.
func (c *cluster) hasCaughtUp(n *node, minIndex raft.Index) bool {
	leader := c.findLeader()
	if leader == nil {
		return false
	}
	status := leader.process.replica.GetStatus()
	if status.LeaseRemaining == 0 || status.AppliedIndex < max(minIndex, status.LastIndex) {
		return false
	}
	peer := findPeer(leader, n)
	if peer == nil || !n.isLoaded() {
		return peer == nil
	}
	// peer may predate a rollback, and n may have its entries from followers. Only an append reveals the loss.
	own := n.process.replica.GetStatus()
	return peer.MatchIndex == status.LastIndex && !peer.IsRecovering && own.AppliedIndex == status.LastIndex && own.Leader == leader.id && !own.IsRecovering
}

// findPeer returns the leader's view of n, or nil if n is not its follower.
func findPeer(leader, n *node) *raft.PeerStatus {
	peers := leader.process.replica.GetStatus().Peers
	if index := slices.IndexFunc(peers, func(peer raft.PeerStatus) bool { return peer.ID == n.id }); index >= 0 {
		return &peers[index]
	}
	return nil
}
