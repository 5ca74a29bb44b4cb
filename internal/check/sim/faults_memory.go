package sim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

const (
	pathMemoryExhaustedInTransfer Path = "memory/exhausted-during-snapshot-transfer"
	pathFollowerMemoryReported    Path = "memory/follower-counts-as-failed"
	pathRequestIDExpired          Path = "memory/request-id-expired"
)

// exhaustMemory takes the memory of the machine of target for duration, at the next snapshot chunk if
// one arrives soon. The checks of liveness then require that an abandoned transfer is repeated.
func (i *faultGenerator) exhaustMemory(target *node, duration time.Duration) bool {
	isInTransfer := i.runUntil(i.scaleTimeout(0.1), func() bool {
		return target.process != nil && target.process.decoded.Type == raft.MessageSnapshot
	})
	if target.process == nil {
		return false
	}
	if isInTransfer {
		i.countPath(pathMemoryExhaustedInTransfer)
	}
	target.setMemoryLimits(replica.MemoryLimit{Name: "host", TotalSize: 1 << 30})
	i.runFor(duration)
	if leader := i.findLeader(); leader != nil && leader != target &&
		slices.ContainsFunc(leader.process.replica.GetStatus().Peers, func(peer raft.PeerStatus) bool { return peer.IsFailedForMemory }) {
		i.countPath(pathFollowerMemoryReported)
	}
	target.setMemoryLimits()
	return true
}

func (n *node) setMemoryLimits(limits ...replica.MemoryLimit) {
	n.postTask(func() { n.process.replica.SetMemoryLimits(limits) })
}

// shortenRetention sends debits whose request IDs expire within the run, behind those that do not.
// Their key does not exist and they are never retried, so the model needs no expiry.
func (i *faultGenerator) shortenRetention(_ *node, duration time.Duration) bool {
	for range 1 + i.random.IntN(4) {
		request := i.registerWrite(kv.Command{
			Op: kv.OpDebit, Keys: [][]byte{[]byte("missing")}, Amount: 1, RequestID: []byte(strconv.Itoa(len(i.writes))),
			Retention: 1 + i.random.drawUniform(0, duration), HasExactRetention: true,
		})
		i.expiringWrites = append(i.expiringWrites, request)
		i.scheduleRequest(i.random.drawUniform(0, duration), func() { i.sendWrite(&writeAttempt{write: request, node: i.pickServer()}) })
	}
	return true
}

// checkRetention verifies that n, which has applied the log up to applied, remembers each request ID
// for its own retention, and at most 1% longer.
func (c *cluster) checkRetention(n *node, applied *committedEntry) {
	for _, request := range c.expiringWrites {
		if request.firstVersion <= c.committed[0].version || request.firstVersion > applied.version {
			continue
		}
		index, _ := slices.BinarySearchFunc(c.committed, request.firstVersion, func(entry committedEntry, target version) int {
			return cmp.Compare(entry.version, target)
		})
		age, retention := time.Duration(applied.Time-c.committed[index].Time), request.command.Retention
		isRemembered, isKnown := n.process.replica.GetState().FindRequestID(request.command.Keys[0], request.command.RequestID)
		if !isKnown {
			continue
		}
		if isRemembered && age > retention+retention/100 || !isRemembered && age < retention {
			c.reportViolation(CheckEqualState, "%v at index %d: %v has age %v and retention %v, and remembered is %t", n, applied.Index, request, age, retention, isRemembered)
		}
		if !isRemembered {
			c.countPath(pathRequestIDExpired)
		}
	}
}
