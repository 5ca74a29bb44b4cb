package sim

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/shard/grant"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/shard/service"
	"github.com/bellhaven-pay/leasekv/internal/shard/sharedread"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
)

const (
	pathSequencedWrite     Path = "sequencing/write-acknowledged"
	pathSequencedDeclined  Path = "sequencing/write-declined"
	pathSequencedUncertain Path = "sequencing/write-uncertain"
	pathSequencedInside    Path = "sequencing/write-inside-an-iteration"
)

var errDeclined = errors.New("the service has declined the write")

// sequencingFaults join the other faults with Options.UsesSequencing.
var sequencingFaults = []fault{{"clock-step-under-permit", 8, (*faultGenerator).stepClocksUnderPermit}}

func (i *faultGenerator) stepClocksUnderPermit(_ *node, duration time.Duration) bool {
	i.runFor(2 * i.settings.Timing.HeartbeatInterval)
	for range 3 {
		i.startSteadyWrites(2, i.computeCommitTime())
		i.runFor(i.computeCommitTime())
	}
	i.runFor(2 * i.computeCommitTime()) // The service then sees the step before the leader does.
	leader := i.findLeader()
	return leader != nil && i.stepClocks(leader, duration)
}

// sequencing is the part of a process that implements replica.SequencingHost.
type sequencing struct {
	// A reply is an index into outcomes.
	outcomes []outcome
	// racingStreams send their next write inside the next iteration of the process.
	racingStreams []*writeStream
}

// addSequencingOptions returns options unchanged without Options.UsesSequencing.
func (p *process) addSequencingOptions(options replica.Options) replica.Options {
	if getWallTime := options.GetWallTime; p.node.cluster.options.UsesSequencing {
		options.Sequencing, options.GetRetention = &p.sequencing, func() time.Duration { return requestIDRetention }
		options.GetWallTime = func() kv.WallTime {
			p.sequencing.runRacingStream()
			return getWallTime()
		}
	}
	return options
}

func (s *sequencing) AllowsSequencing() bool {
	s.runRacingStream()
	return true
}

func (s *sequencing) AppendSequencedReply(output []byte, applied *kv.Result) []byte {
	s.outcomes = append(s.outcomes, outcome{kind: applied.Kind, integer: applied.Integer, isApproved: applied.IsApproved, reply: convertResult(applied)})
	return strconv.AppendInt(output, int64(len(s.outcomes)-1), 10)
}

// runRacingStream lets the service run between two steps of the leader: before an append, a submission or a message.
func (s *sequencing) runRacingStream() {
	if len(s.racingStreams) == 0 || s.racingStreams[0].random.drawBool(0.6) {
		return
	}
	stream := s.racingStreams[0]
	s.racingStreams = s.racingStreams[1:]
	if target := stream.target; !stream.isStopped && target == target.node.getService() && stream.now >= target.pausedUntil {
		stream.countPath(pathSequencedInside)
		stream.submitNextWrite()
		target.sequenceWrites()
		target.wakeProcess()
	}
}

// writeStream sends writes to one service as a write channel does, but continues after a failure.
type writeStream struct {
	*workload
	stream service.Stream
	target *serviceProcess
	// connection only checks the order of execution.
	connection *connection
	maxGap     time.Duration
	unsent     []*writeAttempt
	// unchecked begins with a write that the service holds.
	unchecked []*streamWrite
}

type streamWrite struct {
	service.Write
	stream     *writeStream
	attempt    *writeAttempt
	isFinished bool
}

// scheduleStreams spreads about count writes for the services over span, with Options.UsesSequencing.
func (w *workload) scheduleStreams(count int, span time.Duration) {
	for w.options.UsesSequencing && count > 0 {
		writeCount := 1 + w.random.IntN(count)
		count -= writeCount
		w.scheduleRequest(w.random.drawUniform(0, span), func() { w.startStream(writeCount, span/time.Duration(writeCount)) })
	}
}

func (w *workload) startStream(writeCount int, maxGap time.Duration) {
	n := w.pickServer()
	if n.process == nil || n.getService() == nil {
		return
	}
	stream := &writeStream{workload: w, target: n.getService(), connection: n.process.openConnection(), maxGap: maxGap}
	for range writeCount {
		command := newRequestCommand(drawElement(w.random, kv.OpDebit, kv.OpCredit), 1+w.random.Int64N(60), strconv.AppendInt(nil, int64(len(w.writes)+1), 10))
		command.Keys[0] = []byte(drawElement(w.random, "limit", "counter")) // Programs read the second.
		stream.unsent = append(stream.unsent, w.newAttempt(w.registerWrite(command), 0))
		for _, payment := range w.drawPayments() {
			if attempt, isWrite := payment.(*writeAttempt); isWrite && attempt.write.command.RequestID != nil {
				stream.unsent = append(stream.unsent, attempt)
			}
		}
	}
	stream.sendNextWrite()
}

func (s *writeStream) sendNextWrite() {
	if racing := &s.connection.process.sequencing.racingStreams; s.random.drawBool(0.3) {
		*racing = append(*racing, s)
	} else {
		s.target.postInput(s.submitNextWrite)
	}
}

func (s *writeStream) submitNextWrite() {
	if s.isStopped {
		return
	}
	attempt := s.unsent[0]
	if s.unsent = s.unsent[1:]; len(s.unsent) > 0 {
		s.scheduleRequest(s.random.drawUniform(0, drawElement(s.random, 0, s.maxGap)), s.sendNextWrite)
	}
	attempt.write.attemptCount++
	attempt.startVersion = s.getLastVersion()
	logged := attempt.write.command
	logged.HasExactRetention = true
	s.writes[string(kv.AppendCommand(nil, &logged))] = attempt.write
	write := &streamWrite{stream: s, attempt: attempt}
	write.Write = service.Write{Grant: s.target.newestGrant, Stream: &s.stream, Write: writepolicy.NewWrite(nil, &attempt.write.command), Origin: write}
	if s.random.drawBool(0.05) {
		write.Deadline = s.target.node.clock.Now().Boot
	}
	s.unchecked = append(s.unchecked, write)
	s.target.service.SubmitWrite(&write.Write)
}

func (s *serviceProcess) sequenceWrites() {
	if c := s.node.cluster; c.options.UsesSequencing {
		s.service.SequenceWrites(service.Conditions{Now: s.node.clock.Now(), WallTime: c.readWallTime(), IsBusy: c.seed%3 == 0})
	}
}

// finishStreamWrite is service.Options.FinishWrite. It checks the outcomes in the order of the writes.
func finishStreamWrite(finished *service.Write) {
	write := finished.Origin.(*streamWrite)
	write.isFinished = true
	for s := write.stream; len(s.unchecked) > 0 && s.unchecked[0].isFinished; s.unchecked = s.unchecked[1:] {
		s.unchecked[0].checkOutcome()
	}
}

func (w *streamWrite) checkOutcome() {
	switch k := w.stream.connection; w.Status {
	case readlink.StatusAnswered:
		k.cluster.countPath(pathSequencedWrite)
		index, _ := strconv.Atoi(string(w.Reply))
		actual := w.stream.target.node.offeredGrants[w.Grant].process.sequencing.outcomes[index]
		if w.attempt.write.payment == nil {
			actual.reply = ""
		}
		w.attempt.checkReply(k, result{outcome: actual}, nil)
	case readlink.StatusUncertain:
		k.cluster.countPath(pathSequencedUncertain)
		w.attempt.checkReply(k, result{}, replica.ErrUncertain)
	default:
		k.cluster.countPath(pathSequencedDeclined)
		w.attempt.checkReply(k, result{}, errDeclined)
	}
}

// runIntoStreams lets the next fault happen amid sequenced writes, which few writes of the leader interrupt.
func (w *workload) runIntoStreams(span time.Duration) {
	if !w.options.UsesSequencing {
		return
	}
	if w.random.drawBool(0.5) {
		// Log time, and with it the permit, waits for the first heartbeats of a term.
		w.runFor(w.random.drawUniform(0, 2*w.settings.Timing.HeartbeatInterval))
	}
	expiring := newSetCommand(expiringKey, strconv.AppendInt(nil, int64(len(w.writes)), 10))
	expiring.TTL = w.random.drawUniform(span/8, span/2)
	attempt := w.newAttempt(w.registerWrite(expiring), 0)
	w.scheduleRequest(w.random.drawUniform(0, span/3), func() { w.sendPipeline([]request{attempt}, 0) })
	for range 3 {
		w.scheduleStreams(6, span)
	}
	w.scheduleReads(6, span)
	if w.runFor(w.random.drawUniform(span/3, span)); w.random.drawBool(0.5) {
		w.scheduleWrites(4, span/4)
		w.runFor(w.random.drawUniform(0, span/2))
	}
}

// sentEntries describes the appends of a leader's service under its last grant.
type sentEntries struct {
	grant   grant.ID
	entries map[raft.Index]raft.Entry
	// commit is the highest that the service has announced. announcedKeys holds the entries up to addedIndex, which
	// starts before the first entry that was sent, and follows commit from there.
	commit, addedIndex raft.Index
	announcedKeys      kv.PendingKeys
}

// checkSentEntries requires that a service sends only one entry for each index under a grant, even if none commits.
func (s *serviceProcess) checkSentEntries(message *grant.Message) {
	sent := &s.sent
	if message.Kind != grant.MessageAppend {
		return
	}
	if sent.grant != message.LeaderGrant {
		*sent = sentEntries{grant: message.LeaderGrant, entries: map[raft.Index]raft.Entry{}}
	}
	entries, _ := grant.ViewEntries(bytes.Clone(message.EncodedEntries), nil)
	for _, entry := range entries {
		if previous, found := sent.entries[entry.Index]; found && previous.Checksum != entry.Checksum {
			s.node.cluster.reportViolation(CheckDurability, "the service of %v sends two different entries at index %d", s.node, entry.Index)
		}
		sent.entries[entry.Index], sent.addedIndex = entry, cmp.Or(sent.addedIndex, entry.Index-1)
	}
	for sent.commit = max(sent.commit, message.Commit); sent.addedIndex != 0 && sent.addedIndex < sent.commit; sent.addedIndex++ {
		if entry, found := sent.entries[sent.addedIndex+1]; found {
			sent.announcedKeys.AddEntry(&entry)
		}
	}
}

// checkAnnouncedWrites requires that a read of key, which was not held, omits no write whose commit the service has announced.
func (t *sharedTable) checkAnnouncedWrites(key string) {
	n := t.process.node
	if sent := t.findSentEntries(); sent != nil && sent.announcedKeys.IsWrittenAfter([]byte(key), t.process.replica.GetStatus().AppliedIndex) {
		n.cluster.reportViolation(CheckConfirmation, "the service of %v serves %s without a write up to its announced commit %d", n, key, sent.commit)
	}
}

// findSentEntries returns nil unless the service has last sent entries for the running owner of the table.
func (t *sharedTable) findSentEntries() *sentEntries {
	if n, s := t.process.node, t.service; s != nil && n.process == t.process && n.offeredGrants[s.sent.grant] == (offeredGrant{t.process, t.term}) {
		return &s.sent
	}
	return nil
}

// expiringKey is outside the model, and expires amid sequenced writes. expiringKeyIndex is its sharedRead.keyIndex.
const expiringKey, expiringKeyIndex = fillerPrefix + "0", -1

func (t *sharedTable) addExpiringRead() {
	if t.process.node.cluster.options.UsesSequencing && !t.isExpiringKeyQueued && !t.hasUsedRound {
		read := sharedRead{keyIndex: expiringKeyIndex, startRunCount: t.runCount}
		t.isExpiringKeyQueued = t.queue.AddRequest(t.reader, [][]byte{[]byte(expiringKey)}, sharedread.Untimed, read)
	}
}

// checkExpiringRead is checkAnnouncedWrites for the log time of that commit.
func (t *sharedTable) checkExpiringRead(read *sharedRead, result *sharedread.Result) {
	n, sent := t.process.node, t.findSentEntries()
	if t.isExpiringKeyQueued = false; sent == nil || result.Status != readlink.StatusAnswered || read.startRunCount != t.runCount {
		return
	}
	if entry, found := sent.entries[sent.commit]; found && t.process.replica.GetState().ExpiresBy([]byte(expiringKey), entry.Time) && entry.Index > t.process.replica.GetStatus().AppliedIndex {
		n.cluster.reportViolation(CheckConfirmation, "the service of %v serves %s, which its announced commit %d expires", n, expiringKey, sent.commit)
	}
}
