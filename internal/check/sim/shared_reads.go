package sim

import (
	"bytes"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
)

const (
	pathSharedRead Path = "service/read-from-shared-memory"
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
	bootCount int
}

func (p *process) newSharedReadHost() replica.SharedReadHost {
	if c := p.node.cluster; !c.options.UsesService || c.settings.RequiresClientLease {
		return nil
	}
	return &sharedTable{process: p, bootCount: p.node.clock.bootCount}
}

func (*sharedTable) AllocateTable() kv.SharedMemory {
	return &heapMemory{make([]byte, kv.ComputeSharedSize(tableWindowSize))}
}

func (*sharedTable) ConvertLease(lease raft.SharedLease) (raft.SharedLease, bool) { return lease, true }

func (t *sharedTable) OfferTable(memory kv.SharedMemory, term raft.Term) {
	if memory == t.memory && term == t.term {
		return
	}
	n, c := t.process.node, t.process.node.cluster
	options := sharedread.Options{Clock: &n.clock, IsClockRunning: n.clock.isRunning, IsOwnerAlive: func() bool { return n.process == t.process }}
	reader, err := sharedread.NewReader(sharedread.NewOffer(term, allSlots, ""), memory.GetBytes(), options)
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
		if table.reader.ProbeClock(); table.process.node.clock.bootCount != table.bootCount {
			continue
		}
		for index, key := range modelKeys {
			if result, isServed := table.reader.ReadValue([]byte(key)); isServed {
				c.checkSharedRead(table, index, string(result.Value), table.process == publisher)
			}
		}
	}
}

func (c *cluster) checkSharedRead(table *sharedTable, keyIndex int, actual string, isPublicationCurrent bool) {
	n, key, owner := table.process.node, modelKeys[keyIndex], table.process.replica
	c.countPath(pathSharedRead)
	if !n.clock.isRunning() || isPublicationCurrent &&
		(!owner.IsStateReadable() || owner.GetStatus().LeaseRemaining == 0 || !owner.IsWindowCovered(0) || owner.IsKeyPending([]byte(key))) {
		c.reportViolation(CheckLinearizability, "the service of %v serves %s, which the node itself would not", n, key)
	}
	if n.isForeign || c.hasForked {
		return
	}
	if c.newestTerm > table.term {
		c.reportViolation(CheckLeaseOverlap, "the service of %v serves under a lease of term %d, but term %d has been won", n, table.term, c.newestTerm)
	}
	if !slices.ContainsFunc(c.states[c.observedVersion:], func(state modelState) bool { return state[keyIndex] == actual }) {
		c.reportViolation(CheckLinearizability, "the service of %v serves %s = %q, expected %q or a later value", n, key, actual, c.states[c.observedVersion][keyIndex])
	}
}
