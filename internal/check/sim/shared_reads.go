package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

const (
	pathSharedRead       Path = "service/read-from-shared-memory"
	pathHeldSharedRead   Path = "service/read-held-for-a-pending-entry-or-a-lock"
	pathTimedSharedRead  Path = "service/read-under-a-client-timed-lease"
	pathQuorumSharedRead Path = "service/read-confirmed-by-a-round"
	// tableWindowSize is small enough for some tables to outgrow.
	tableWindowSize     = 4 << 10
	maxSharedTableCount = 4
)

var allSlots = slot.NewEvenMap(1).GetSlots(0)

// heapMemory implements kv.SharedMemory.
type heapMemory struct{ data []byte }

func (m *heapMemory) GetBytes() []byte { return m.data }
func (*heapMemory) Close()             {}

// sharedTable implements replica.SharedReadHost for one process, and reads as its machine service would.
type sharedTable struct {
	process   *process
	memory    kv.SharedMemory
	term      raft.Term
	reader    *sharedread.Reader
	service   *serviceProcess
	bootCount int
	queue     *sharedread.Queue[sharedRead]
	// isQueued has an element for each of modelKeys, and isProbing is that of the probe.
	isQueued            []bool
	isProbing           bool
	isExpiringKeyQueued bool
	// timer and lastProbe belong to a client on another machine, whose clock is the slowest that the fault model allows.
	timer     clientlease.Timer
	lastProbe clientlease.Probe
	// runCount numbers the calls of RunQueue.
	runCount             int
	isPublicationCurrent bool
	// hasUsedRound stops new reads until the node runs. The messages of each round would otherwise start the next.
	hasUsedRound bool
}

// sharedRead is a request of a sharedTable.
type sharedRead struct {
	keyIndex, startRunCount int
	startVersion            version
	window                  time.Duration
	probe                   *clientlease.Probe
}

func (p *process) newSharedReadHost() replica.SharedReadHost {
	if !p.node.cluster.options.UsesService {
		return nil
	}
	return &sharedTable{process: p, bootCount: p.node.clock.bootCount, isQueued: make([]bool, len(modelKeys))}
}

func (*sharedTable) AllocateTable() kv.SharedMemory {
	return &heapMemory{make([]byte, kv.ComputeSharedSize(tableWindowSize))}
}

func (*sharedTable) ConvertLease(lease raft.SharedLease) (raft.SharedLease, bool) { return lease, true }

func (t *sharedTable) OfferTable(memory kv.SharedMemory, term raft.Term) {
	n, c := t.process.node, t.process.node.cluster
	if t.process.sequencing.runRacingStream(); memory == t.memory && term == t.term && n.getService() == t.service {
		return
	}
	commits := new(grant.CommitTable)
	if t.service = n.getService(); t.service != nil {
		commits = t.service.commits
	}
	if t.reader != nil {
		t.queue.RemoveReader(t.reader)
	}
	t.queue = sharedread.NewQueue(sharedread.Options[sharedRead]{Clock: &n.clock, IsClockRunning: n.clock.isRunning, FinishRequest: t.finishRead})
	offer := &sharedread.Offer{Term: term, RequiresClientLease: c.settings.RequiresClientLease}
	offer.SetSlots(allSlots)
	reader, err := sharedread.NewReader(offer, memory.GetBytes(), func() bool { return n.process == t.process }, commits)
	if err != nil {
		c.reportViolation(CheckProcessFailure, "%v offers an invalid table: %v", n, err)
	}
	t.memory, t.term, t.reader = memory, term, reader
	others := slices.DeleteFunc(c.sharedTables, func(other *sharedTable) bool { return other == t })
	c.sharedTables = append(others[max(0, len(others)+1-maxSharedTableCount):], t)
}

// keepSharedTable hides closeReplica from the service, because a killed process sets no closed bit.
func (p *process) keepSharedTable(closeReplica func()) {
	tables := p.node.cluster.sharedTables
	if index := slices.IndexFunc(tables, func(t *sharedTable) bool { return t.process == p }); index >= 0 {
		word := tables[index].memory.GetBytes()[:grant.WordSize]
		defer copy(word, bytes.Clone(word))
	}
	closeReplica()
}

// checkSharedReads reads every key from the memory of running, paused and killed leaders. It runs at every message, after
// every applied entry and around every iteration. publisher, unless nil, has just brought its publication up to date.
func (c *cluster) checkSharedReads(publisher *process) {
	for _, table := range c.sharedTables {
		if table.queue.ProbeClock(); table.process.node.clock.bootCount == table.bootCount {
			table.isPublicationCurrent = table.process == publisher
			table.runReads()
		}
	}
}

// runReads alternates between the two kinds of reader.
func (t *sharedTable) runReads() {
	c := t.process.node.cluster
	if probe, isDue := t.timer.PrepareRead(t.readClientClock()); isDue {
		if t.lastProbe = probe; !t.isProbing {
			t.isProbing = t.queue.AddRequest(t.reader, nil, 0, sharedRead{probe: new(probe)})
		}
	}
	t.runCount++
	t.hasUsedRound = t.hasUsedRound && !t.isPublicationCurrent
	for index, key := range modelKeys {
		read := sharedRead{keyIndex: index, startVersion: c.observedVersion, startRunCount: t.runCount, window: sharedread.Untimed}
		if t.lastProbe.AcceptsLease && (t.runCount+index)%2 == 0 {
			read.window = t.lastProbe.Window
		}
		t.isQueued[index] = t.isQueued[index] || !t.hasUsedRound && t.queue.AddRequest(t.reader, [][]byte{[]byte(key)}, read.window, read)
	}
	t.addExpiringRead()
	t.queue.RunQueue()
}

func (t *sharedTable) readClientClock() time.Duration {
	return scaleDuration(t.process.node.cluster.now, 1-raft.MaxClientClockDrift)
}

func (t *sharedTable) finishRead(read *sharedRead, result *sharedread.Result) {
	isAnswered := result.Status == readlink.StatusAnswered
	if t.hasUsedRound = t.hasUsedRound || result.IsQuorumRead; read.probe != nil {
		if t.isProbing = false; isAnswered {
			t.timer.HandleReport(*read.probe, result.Lease.Report)
		}
	} else if read.keyIndex == expiringKeyIndex {
		t.checkExpiringRead(read, result)
	} else if t.isQueued[read.keyIndex] = false; isAnswered && (read.window <= 0 || t.timer.AcceptReply(read.window, t.readClientClock())) {
		t.checkRead(read, result)
	}
}

func (t *sharedTable) checkRead(read *sharedRead, result *sharedread.Result) {
	n, key, owner, wasHeld := t.process.node, modelKeys[read.keyIndex], t.process.replica, read.startRunCount != t.runCount
	c, actual := n.cluster, string(result.Values[0].GetValue())
	if c.countPath(pathSharedRead); wasHeld {
		c.countPath(pathHeldSharedRead)
	} else {
		t.checkAnnouncedWrites(key)
	}
	if read.window != sharedread.Untimed {
		c.countPath(pathTimedSharedRead)
	}
	if result.IsQuorumRead {
		c.countPath(pathQuorumSharedRead)
	} else if c.settings.IsQuorumRead || !n.clock.isRunning() || t.isPublicationCurrent && (!owner.IsStateReadable() || owner.GetStatus().LeaseRemaining == 0 ||
		!owner.IsWindowCovered(max(read.window, 0)) || !wasHeld && owner.IsKeyPending([]byte(key))) {
		c.reportViolation(CheckLinearizability, "the service of %v serves %s, which the node itself would not", n, key)
	}
	if n.isForeign || c.hasForked {
		return
	}
	// A read without a window relies only on having begun within the client's lease, and an unbounded freeze can hold it beyond that.
	if c.newestTerm > t.term && !result.IsQuorumRead && (!wasHeld || read.window != 0 || n.areFreezesInBounds()) {
		c.reportViolation(CheckLeaseOverlap, "the service of %v serves under a lease of term %d, but term %d has been won", n, t.term, c.newestTerm)
	}
	if !slices.ContainsFunc(c.states[read.startVersion:], func(state modelState) bool { return state[read.keyIndex] == actual }) {
		c.reportViolation(CheckLinearizability, "the service of %v serves %s = %q, expected %q or a later value", n, key, actual, c.states[read.startVersion][read.keyIndex])
	}
}
