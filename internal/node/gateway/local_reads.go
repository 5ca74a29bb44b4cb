package gateway

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/protocol/clientlease"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// heldReadInterval is the period at which reads that wait for a leader are tried again.
const heldReadInterval = 50 * time.Microsecond

// localReads answers the reads of one worker's clients and read links from the memory of the machine's leaders.
type localReads struct {
	// linkStage is that of the incoming links.
	linkStage     eventloop.Stage
	clock         readClock
	queue         *sharedread.Queue[readWaiter]
	tablesByShard map[int]*localTable
	tablesByToken map[readlink.ProcessToken]*localTable
	// hasNewReads is true if queue has requests that have not been tried.
	hasNewReads   bool
	linkReadCount uint64

	parser  server.SharedReadParser
	sampler traffic.Sampler
	reply   []byte
	// These have had a reply in this iteration.
	usedTables []*localTable
	usedLinks  []*incomingLink
	// activeLinks have had a reply since the last clearActiveLinks.
	activeLinks []*incomingLink
}

// readWaiter has either a request, or a link and a tag.
type readWaiter struct {
	table     *localTable
	request   *request
	link      *incomingLink
	tag       readlink.Tag
	operation readlink.Operation
}

// incomingLink is the read link of a Go client or of another gateway.
type incomingLink struct {
	local            *localReads
	unansweredCount  int
	client           server.Client
	socket           *eventloop.Conn
	isUsed, isActive bool // is in usedLinks, and in activeLinks

	writes  *localWrites
	streams map[readlink.ProcessToken]*writeStream
}

func newLocalReads() *localReads {
	l := &localReads{tablesByShard: map[int]*localTable{}, tablesByToken: map[readlink.ProcessToken]*localTable{}}
	l.clock.detector = clock.NewStopDetector(true)
	l.queue = sharedread.NewQueue(sharedread.Options[readWaiter]{Clock: &l.clock, IsClockRunning: l.clock.isRunning, FinishRequest: l.finishRead})
	return l
}

func (l *localReads) addTable(table *localTable) {
	l.tablesByShard[table.shard], l.tablesByToken[table.offer.Token] = table, table
}

// removeTable is idempotent. After the last worker it unmaps the table, which can free gigabytes and so takes too long for a loop.
func (l *localReads) removeTable(table *localTable) {
	if table.isRemoved {
		return
	}
	if l.tablesByShard[table.shard] == table {
		delete(l.tablesByShard, table.shard)
	}
	if l.tablesByToken[table.offer.Token] == table {
		delete(l.tablesByToken, table.offer.Token)
	}
	l.queue.RemoveReader(table.reader)
	table.usage.ReadCount.Add(table.unreportedCount)
	l.usedTables = slices.DeleteFunc(l.usedTables, func(other *localTable) bool { return other == table })
	if table.isRemoved = true; table.workerCount.Add(-1) == 0 {
		go table.closeMappings()
	}
}

// readLocally reports whether it has queued r for the memory of a leader. That counts as being in a router.
func (b *backend) readLocally(r *request) bool {
	if r.operation == readlink.OperationNone || r.queue.isBulk || len(r.data) > readlink.MaxCommandSize {
		return false
	}
	table := b.local.tablesByShard[b.table.Shards[b.table.FindShardBySlot(r.slot)].Number]
	window := sharedread.Untimed
	if r.requiresQuorum {
		window = sharedread.NoLease
	}
	return table != nil && table.isVerified && b.local.addRead(readWaiter{table: table, request: r, operation: r.operation}, r.data, window)
}

func (l *localReads) addRead(waiter readWaiter, command []byte, window time.Duration) bool {
	var keys [][]byte
	if waiter.operation != readlink.OperationProbe {
		if keys = l.parser.ParseKeys(waiter.operation, command); keys == nil {
			return false
		}
	}
	l.hasNewReads = true
	return l.queue.AddRequest(waiter.table.reader, keys, window, waiter)
}

// OpenLink implements server.LinkBackend. The sender has verified the identity of the node that its token names.
func (b *backend) OpenLink(client server.Client, socket *eventloop.Conn, previous server.Link) server.Link {
	socket.SetStage(b.local.linkStage)
	link := &incomingLink{local: b.local, client: client, socket: socket, writes: &b.writes, streams: map[readlink.ProcessToken]*writeStream{}}
	if previous != nil {
		link.streams = previous.(*incomingLink).streams
	}
	return link
}

func (link *incomingLink) HandleRequest(r *readlink.Request) {
	link.unansweredCount++
	if r.Operation == readlink.OperationWrite {
		link.handleWrite(r)
	} else if table := link.local.tablesByToken[r.Token]; table == nil {
		link.sendReply(r.Tag, readlink.StatusUnavailable, nil)
	} else if link.local.queue.IsFull() {
		link.sendReply(r.Tag, readlink.StatusBusy, nil)
	} else if !link.local.addRead(readWaiter{table: table, link: link, tag: r.Tag, operation: r.Operation}, r.Command, r.Window) {
		link.sendReply(r.Tag, readlink.StatusDeclined, nil)
	}
}

func (link *incomingLink) IsIdle() bool { return link.unansweredCount == 0 }

func (link *incomingLink) sendReply(tag readlink.Tag, status readlink.Status, payload []byte) {
	link.unansweredCount--
	if status == readlink.StatusAnswered && link.socket.CountUnsent() >= readlink.MaxUnsentSize {
		status, payload = readlink.StatusBusy, nil
	}
	link.socket.Output = readlink.AppendReply(link.socket.Output, &readlink.Reply{Tag: tag, Status: status, Payload: payload})
}

// markUsed makes the next runQueue send the link's replies.
func (link *incomingLink) markUsed() {
	if !link.isUsed {
		link.isUsed, link.local.usedLinks = true, append(link.local.usedLinks, link)
	}
	if !link.isActive {
		link.isActive, link.local.activeLinks = true, append(link.local.activeLinks, link)
	}
}

func (l *localReads) clearActiveLinks() {
	for _, link := range l.activeLinks {
		link.isActive = false
	}
	clear(l.activeLinks)
	l.activeLinks = l.activeLinks[:0]
}

func (l *localReads) runQueue() {
	if l.hasNewReads = false; !l.queue.IsEmpty() {
		l.queue.RunQueue()
	}
	for _, table := range l.usedTables {
		table.usage.ReadCount.Add(table.unreportedCount)
		table.unreportedCount = 0
	}
	for _, link := range l.usedLinks {
		link.isUsed = false
		link.client.FinishCallback()
		link.socket.FlushOutput()
	}
	clear(l.usedLinks)
	l.usedLinks = l.usedLinks[:0]
}

// recordLatencies follows the writes of each iteration, with the lag of that iteration.
func (l *localReads) recordLatencies(lag time.Duration) {
	for _, table := range l.usedTables {
		table.recordLatency(traffic.Read, lag, table.immediateCount)
		table.isUsed, table.immediateCount = false, 0
	}
	l.usedTables = l.usedTables[:0]
}

// getMaxSleep returns the time until the next runQueue is due.
func (l *localReads) getMaxSleep() time.Duration {
	switch {
	case l.queue.IsEmpty():
		return eventloop.Forever
	case l.hasNewReads:
		return 0
	}
	return heldReadInterval
}

func (l *localReads) finishRead(waiter *readWaiter, result *sharedread.Result) {
	switch l.reply = l.reply[:0]; {
	case result.Status != readlink.StatusAnswered:
	case waiter.operation == readlink.OperationProbe:
		l.reply = clientlease.AppendReport(l.reply, result.Lease.Report)
	default:
		l.reply = server.AppendSharedReply(l.reply, waiter.operation, result.Values)
		l.recordRead(waiter, result)
	}
	switch r, link := waiter.request, waiter.link; {
	case link != nil:
		link.sendReply(waiter.tag, result.Status, l.reply)
		link.markUsed()
	case r.session.isClosed:
	case len(l.reply) == 0:
		r.session.backend.submitRequest(r)
	default:
		r.session.backend.counters.sharedReads++
		r.handleReply(l, l.reply)
	}
}

// recordRead adds a read to the node's counters, its busiest keys and its serving intervals.
func (l *localReads) recordRead(waiter *readWaiter, result *sharedread.Result) {
	table := waiter.table
	if !table.isUsed {
		table.isUsed, l.usedTables = true, append(l.usedTables, table)
	}
	if result.IsQuorumRead {
		table.usage.QuorumReadCount.Add(1)
	} else {
		table.unreportedCount++
	}
	if result.HoldTime == 0 {
		table.immediateCount++
	} else {
		table.recordLatency(traffic.Read, result.HoldTime, 1)
	}
	if waiter.link != nil {
		l.linkReadCount++
	}
	l.sampleKeys(table, traffic.Read, result.Keys)
	if table.record != nil && !result.IsQuorumRead && result.CheckTime != table.lastCheckTime {
		table.lastCheckTime = result.CheckTime
		table.mutex.Lock()
		table.record.AddCheck(result.Lease.Term, result.CheckTime)
		table.mutex.Unlock()
	}
}

func (l *localReads) sampleKeys(table *localTable, kind traffic.Kind, keys [][]byte) {
	for _, key := range keys {
		if l.sampler.CountAccess() {
			table.mutex.Lock()
			table.usage.Recorder.SampleKey(kind, key)
			table.mutex.Unlock()
		}
	}
}
