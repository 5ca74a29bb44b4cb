package sim

import (
	"math"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// sendPause stops a process right after the messages of one iteration, before it can publish anything more.
type sendPause struct {
	// isTrigger is nil unless a pause is planned.
	isTrigger func(*raft.Message) bool
	duration  time.Duration
	// restoreContents returns the shared memory to its state at the last send. It is nil until a trigger is sent.
	restoreContents func()
}

// observeSend accepts a nil endpoint.
func (e *endpoint) observeSend(message *raft.Message) {
	if e != nil && e.sendPause.isTrigger != nil && (e.sendPause.restoreContents != nil || e.sendPause.isTrigger(message)) {
		e.sendPause.restoreContents = e.memory.SaveContents()
	}
}

// applySendPause ends an iteration. It hides what the process has published since its last send, until the pause is over.
func (e *endpoint) applySendPause() {
	if pause := e.sendPause; pause.restoreContents != nil {
		e.cluster.countPath(pathPausedAfterSend)
		e.sendPause, e.process.inbox = sendPause{}, slices.Insert(e.process.inbox, 0, input{run: e.memory.SaveContents()})
		pause.restoreContents()
		e.process.node.pauseFor(pause.duration)
	}
}

// sendSharedGets reads modelKeys on the fast path, whose batch is atomic. The endpoint stops for pause inside it.
func (e *endpoint) sendSharedGets(pause time.Duration) {
	c, k := e.cluster, e.openConnection()
	e.postPausingTask(pause, func() {
		var keys [][]byte
		for _, key := range modelKeys {
			keys = append(keys, []byte(key))
		}
		r, mayHoldLease := &read{startVersion: c.observedVersion}, e.target.Reader.MayHoldLease()
		output, replyEnds := k.proxy.AppendGetReplies(nil, resp.Version2, keys, math.MaxInt, false)
		if len(replyEnds) < len(keys) {
			if mayHoldLease && c.now >= e.inputTime+max(pause, 1) {
				c.countPath(pathSharedReadDiscarded)
			}
			return
		}
		var values modelState
		for index := range keys {
			reply, size, _ := resp.ParseReply(output)
			values[index], output = string(reply.Bytes), output[size:]
		}
		r.checkReply(k, result{values: values}, nil)
	})
}

// probeEndpoint reads from e and from all nodes under writes, for span.
func (i *faultGenerator) probeEndpoint(e *endpoint, span time.Duration) {
	const roundCount = 8
	for range roundCount {
		i.scheduleWrites(1, 0)
		i.sendReadChain(drawElement(i.random, i.nodes...), 2)
		i.runFor(span / roundCount)
		e.sendSharedGets(0)
	}
}

func (i *faultGenerator) findLeaderEndpoint() *endpoint {
	if leader := i.findLeader(); leader != nil {
		return leader.process.endpoint
	}
	return nil
}

func (i *faultGenerator) getHandoverSpan() time.Duration {
	return 30 * (i.settings.LinkLatency + i.settings.DiskLatency)
}

// pauseEndpoint stops the leader's endpoint inside a read, under writes. Meanwhile the leader may hand over, crash or be cut off.
func (i *faultGenerator) pauseEndpoint(_ *node, duration time.Duration) bool {
	e := i.findLeaderEndpoint()
	if e == nil {
		return false
	}
	pause := drawElement(i.random, i.getHandoverSpan(), min(duration, i.scaleTimeout(1.5)))
	i.scheduleWrites(4, 0)
	i.runFor(i.getHandoverSpan())
	e.sendSharedGets(pause)
	i.runFor(0)
	i.scheduleWrites(drawElement(i.random, 0, 6), 0)
	if i.random.drawBool(0.6) && !e.hasNodeExited {
		drawElement(i.random, i.transferLeadership, i.transferLeadership, i.killProcess, i.isolateNode)(e.process.node, pause)
	}
	i.runFor(pause)
	return true
}

// killUnderEndpoint restarts the leader at once, so that it releases its lease, while its endpoint keeps reading.
func (i *faultGenerator) killUnderEndpoint(*node, time.Duration) bool {
	e := i.findLeaderEndpoint()
	if e == nil {
		return false
	}
	e.sendSharedGets(0)
	e.process.node.endProcess(exitKill, 0)
	i.probeEndpoint(e, 2*i.getHandoverSpan())
	return true
}

// pauseAfterSend stops the leader right after it has sent a release or announced a commit, while its endpoint keeps reading.
func (i *faultGenerator) pauseAfterSend(_ *node, duration time.Duration) bool {
	e := i.findLeaderEndpoint()
	if e == nil {
		return false
	}
	span, leader := 2*i.getHandoverSpan(), e.process
	e.sendPause = sendPause{duration: span, isTrigger: func(*raft.Message) bool { return leader.replica.HasPendingEntries() }}
	if i.random.drawBool(0.5) {
		e.sendPause.isTrigger = func(message *raft.Message) bool { return message.Type == raft.MessageRelease }
		i.transferLeadership(leader.node, duration)
	}
	i.probeEndpoint(e, span)
	e.sendPause = sendPause{}
	return true
}
