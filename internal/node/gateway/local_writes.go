package gateway

import (
	"maps"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/node/server"
	"github.com/bellhaven-pay/leasekv/internal/node/sharedlog"
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/traffic"
)

// maxLocalWriteCount bounds the writes of one worker that a stalled service holds.
const maxLocalWriteCount = maxPooledCount

// localWrites passes the writes of one worker's clients and read links to the machine's service (docs/internals/sequencing.md).
type localWrites struct {
	// port is nil without the shared log.
	port            *sharedlog.WritePort
	reads           *localReads
	unansweredCount int
	answeredCount   uint64
	freeWrites      freeList[localWrite]
	parsed          server.LinkWrite
}

// writeSender is the local end of a link.
type writeSender interface {
	answerWrite(tag readlink.Tag, status readlink.Status, reply []byte)
}

// localWrite implements sharedlog.WriteOrigin.
type localWrite struct {
	service.Write
	owner       *localWrites
	sender      writeSender
	tag         readlink.Tag
	table       *localTable
	arrivalTime time.Time
}

func (w *localWrite) GetPort() *sharedlog.WritePort { return w.owner.port }

// writeStream is the receiving side of a routing.WriteChannel.
type writeStream struct {
	service.Stream
	// nextTag stays at a write that the service has not been given, so no later one matches.
	nextTag readlink.Tag
}

// submitWrite reports whether sender will get an answer to request. Otherwise the caller declines it.
func (l *localWrites) submitWrite(request *readlink.Request, client server.Client, stream *writeStream, sender writeSender) bool {
	table, parsed := l.reads.tablesByToken[request.Token], &l.parsed
	frame, err := readlink.ParseWrite(request.Command)
	if err != nil || l.port == nil || table == nil || l.unansweredCount >= maxLocalWriteCount {
		return false
	}
	isProbe := len(frame.Command) == 0
	if !isProbe && (request.Tag != stream.nextTag || !parsed.ParseWrite(client, &frame) || !table.reader.OwnsSlot(parsed.Slot)) {
		return false
	}
	w := l.freeWrites.takeValue()
	w.owner, w.sender, w.tag, w.table, w.arrivalTime = l, sender, request.Tag, table, time.Now()
	w.Write = service.Write{Grant: table.reader.FindGrant(), Stream: &stream.Stream, Origin: w, Write: writepolicy.Write{Command: w.Command[:0]}, Reply: w.Reply}
	if !isProbe {
		stream.nextTag.Number = (request.Number + 1) % readlink.ProbeNumber
		w.Write.Write = writepolicy.NewWrite(w.Command, &parsed.Command)
		w.User, w.Deadline = parsed.User, clock.Instant(frame.Deadline)
		l.reads.sampleKeys(table, traffic.Write, parsed.Keys)
	}
	l.unansweredCount++
	l.port.SubmitWrite(&w.Write)
	return true
}

func (l *localWrites) flushWrites() {
	if l.port != nil {
		l.port.FlushWrites()
	}
}

func (l *localWrites) finishWrite(write *service.Write) {
	w := write.Origin.(*localWrite)
	if l.unansweredCount--; len(w.Reply) > 0 && !w.table.isRemoved {
		l.answeredCount++
		w.table.recordLatency(traffic.Write, time.Since(w.arrivalTime), 1)
	}
	w.sender.answerWrite(w.tag, w.Status, w.Reply)
	w.sender, w.table = nil, nil
	l.freeWrites.putValue(w)
}

// handleWrite keeps the stream of the last probe for each leader.
func (link *incomingLink) handleWrite(request *readlink.Request) {
	stream := link.streams[request.Token]
	if request.Number == readlink.ProbeNumber {
		maps.DeleteFunc(link.streams, func(token readlink.ProcessToken, _ *writeStream) bool { return link.local.tablesByToken[token] == nil })
		stream = &writeStream{nextTag: readlink.Tag{Channel: request.Channel}}
		link.streams[request.Token] = stream
	}
	if stream == nil || !link.writes.submitWrite(request, link.client, stream, link) {
		link.sendReply(request.Tag, readlink.StatusDeclined, nil)
	}
}

func (link *incomingLink) answerWrite(tag readlink.Tag, status readlink.Status, reply []byte) {
	if link.socket.CountUnsent() >= readlink.MaxUnsentSize { // sendReply would refuse a write that has executed.
		status, reply = readlink.StatusUncertain, nil
	}
	link.sendReply(tag, status, reply)
	link.markUsed()
}
