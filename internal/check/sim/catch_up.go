package sim

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// catchUpProbability is low, because the check moves more data than all other phases of a run.
const catchUpProbability = 0.02

const pathCaughtUpUnderWrites Path = "replica/caught-up-under-writes"

// catchUpCase describes a follower's outage under continuous writes. Rates are in bytes a second.
type catchUpCase struct {
	keyCount, valueSize int
	linkRate, writeRate float64
	roundTrip, outage   time.Duration
	// endsWithSnapshot makes the leader compact its log at the end of the outage.
	endsWithSnapshot bool
}

func computeTransferTime(size int, rate float64) time.Duration {
	return time.Duration(float64(size) / rate * float64(time.Second))
}

// computeTimeout returns twice the time that the link's spare capacity needs for the data and the
// missed writes, and some round trips for the window to open.
func (k catchUpCase) computeTimeout() time.Duration {
	size := k.keyCount*k.valueSize + int(k.writeRate*k.outage.Seconds())
	return 2*computeTransferTime(size, k.linkRate-k.writeRate) + 20*k.roundTrip
}

func (c *cluster) drawCatchUpCase() catchUpCase {
	const linkSizePerTimeout = 4 << 20
	linkRate := linkSizePerTimeout / c.scaleTimeout(1).Seconds()
	k := catchUpCase{
		keyCount: 40 + c.random.IntN(40), valueSize: 4096,
		linkRate: linkRate, writeRate: linkRate * drawElement(c.random, 0.2, 0.5, 0.8),
		roundTrip: c.random.drawUniform(0, c.scaleTimeout(0.005)), outage: c.random.drawUniform(0, c.scaleTimeout(0.4)),
	}
	// For an election timeout, the leader keeps the log for a silent follower.
	if k.endsWithSnapshot = c.random.drawBool(0.3); k.endsWithSnapshot {
		k.outage = c.scaleTimeout(1.2)
	}
	return k
}

// limitLinks gives each link a delay and a rate. Messages queue behind each other, as on a TCP connection.
func (c *cluster) limitLinks(rate float64, roundTrip time.Duration) {
	var busyUntil [maxNodeCount + 1][maxNodeCount + 1]time.Duration
	c.reserveLink = func(from, to raft.NodeID, size int) time.Duration {
		busyUntil[from][to] = max(busyUntil[from][to], c.now) + computeTransferTime(size, rate)
		return busyUntil[from][to] - c.now + roundTrip/2
	}
	c.interceptMessage = func(message *raft.Message, encoded []byte) bool {
		from, to := message.From, message.To
		c.scheduleTask(c.reserveLink(from, to, len(encoded)), func() { c.transmitMessage(&c.links[from][to], c.nodes[to-1], encoded) })
		return true
	}
}

// startContinuousWrites overwrites the keys of k in turn, until the result is stopped.
func (c *cluster) startContinuousWrites(k catchUpCase) *workload {
	writer := &workload{cluster: c}
	var sendNext func()
	sendNext = func() {
		if leader := c.findLeader(); leader != nil {
			value := bytes.Repeat([]byte{'.'}, k.valueSize)
			copy(value, strconv.Itoa(len(c.writes)))
			c.sendWrite(&writeAttempt{write: c.registerWrite(newSetCommand("bulk-"+strconv.Itoa(len(c.writes)%k.keyCount), value)), node: leader})
		}
		writer.scheduleRequest(computeTransferTime(k.valueSize, k.writeRate), sendNext)
	}
	sendNext()
	return writer
}

// beginCatchUp loads the data of k into a converged shard, and returns at the end of a follower's
// outage, with the writes running. The follower is nil if the shard has none.
func (c *cluster) beginCatchUp(k catchUpCase) (follower *node, writer *workload) {
	c.writeTrace("CATCH-UP %+v", k)
	// Only the link may limit the follower.
	c.settings.DiskLatency, c.settings.LinkLatency = c.scaleTimeout(0.00001), c.scaleTimeout(0.00001)
	c.limitLinks(k.linkRate, k.roundTrip)
	leader := c.findLeader()
	writer = c.startContinuousWrites(k)
	if leader == nil || len(leader.process.replica.GetStatus().Peers) == 0 {
		return nil, writer
	}
	follower = c.nodes[drawElement(c.random, leader.process.replica.GetStatus().Peers...).ID-1]
	// The second pass writes the keys that were throttled while the admission window opened.
	c.runFor(2 * computeTransferTime(k.keyCount*k.valueSize, k.writeRate))
	c.partitionSide([]*node{follower}, k.outage)
	c.runFor(k.outage * 9 / 10)
	if k.endsWithSnapshot {
		leader.requestSnapshot()
	}
	c.runFor(k.outage - k.outage*9/10)
	return follower, writer
}

func (n *node) requestSnapshot() {
	n.postTask(func() { n.process.replica.RequestSnapshot(n.process.replica.GetStatus().AppliedIndex) })
}

// checkCatchUp verifies that a follower catches up under continuous writes, on a link that is faster
// than they are: it must come as close to the commit index as any follower that the quorum does not need.
// The links stay limited, so this is the last phase of a run.
func (c *cluster) checkCatchUp(k catchUpCase) {
	follower, writer := c.beginCatchUp(k)
	defer func() { writer.isStopped = true }()
	if follower == nil {
		return
	}
	// Entries wait for deferInterval, and their batch takes less than that again on the link.
	const deferInterval = 100 * time.Millisecond
	maxLag := 2*deferInterval + 2*k.roundTrip
	timeout := k.computeTimeout() + 2*maxLag
	for deadline := c.now + timeout; c.now < deadline; {
		commitIndex := c.getCommitIndex()
		c.runFor(maxLag)
		hasSynced := func(peer raft.PeerStatus) bool { return peer.ID == follower.id && peer.MatchIndex >= commitIndex }
		if leader := c.findLeader(); leader == follower || leader != nil && slices.ContainsFunc(leader.process.replica.GetStatus().Peers, hasSynced) {
			c.countPath(pathCaughtUpUnderWrites)
			return
		}
	}
	c.reportViolation(CheckLiveness, "%v has not caught up within %v in %+v:%s", follower, timeout, k, c.describeNodes())
}
