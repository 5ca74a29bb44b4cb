package replica

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/schedule"
)

// One disk job of a transfer reads or writes about chunksPerJob times Options.SnapshotChunkSize. A lagging event loop starts
// few jobs, so after one of minLongJobDuration or more the next may be larger, up to the election timeout / jobDurationDivisor.
const (
	chunksPerJob       = 8
	maxChunksPerJob    = raft.MaxWindowSize / defaultSnapshotChunkSize
	minLongJobDuration = 50 * time.Millisecond
	jobDurationDivisor = 8
)

// computeJobChunkCount returns the size of the next job of task, whose last has just completed chunkCount chunks.
func (r *Replica) computeJobChunkCount(task *job, chunkCount int) int {
	duration := r.options.Clock.Now().Raw.Sub(task.stepStart)
	if duration < minLongJobDuration {
		return chunksPerJob
	}
	return min(max(int(time.Duration(chunkCount)*r.options.Timing.ElectionTimeout/jobDurationDivisor/duration), chunksPerJob), maxChunksPerJob)
}

// snapshotSender streams the adopted snapshot file to one follower, within the follower's window.
// Acknowledgements are cumulative, and a loss is repaired by sending again from the oldest chunk.
type snapshotSender struct {
	job
	reader *SnapshotReader
	// message holds the fields that all chunks share. Its Sequence is that of chunks[0].
	message raft.Message
	// chunks are read and not acknowledged. The first sentCount of them are in flight.
	chunks    []snapshotChunk
	sentCount int
	// jobChunkCount is the last result of computeJobChunkCount, or 0.
	jobChunkCount int
	// isPipelined is false, and only one chunk is in flight, until the follower has accepted the transfer.
	isPipelined bool
	// hasFiles is true from reading chunk 0 until reading chunk 1, which needs knownFiles, if the snapshot names files.
	hasFiles   bool
	knownFiles kv.KnownFiles
	// round follows the last chunk that was sent. Until the follower acknowledges it, the link is only slow.
	round raft.Round
	// resendTime is the earliest time of a resend or, if isRejected, of a new transfer.
	resendTime clock.Instant
	isRejected bool
	// delegation is zero if this node leads. Otherwise the leader must renew it by delegationDeadline.
	delegation         raft.TransferDelegation
	delegationDeadline clock.Instant
	// isRenewed is true if the leader has done so without progress since the last chunk. Nothing else shows that the transfer is incomplete.
	isRenewed bool
}

func (s *snapshotSender) isDelegated() bool { return s.message.Snapshot.Leader != raft.None }

type snapshotChunk struct {
	data   []byte
	isLast bool
}

func measureChunks(chunks []snapshotChunk) (size int) {
	for _, chunk := range chunks {
		size += len(chunk.data)
	}
	return size
}

func includesLastChunk(chunks []snapshotChunk) bool {
	return len(chunks) > 0 && chunks[len(chunks)-1].isLast
}

func (r *Replica) findSender(peer raft.NodeID) *snapshotSender {
	for _, sender := range r.senders {
		if sender.message.To == peer {
			return sender
		}
	}
	return nil
}

func (r *Replica) endSenders(shouldEnd func(*snapshotSender) bool) {
	r.senders = slices.DeleteFunc(r.senders, func(sender *snapshotSender) bool {
		isEnded := shouldEnd(sender)
		if isEnded {
			r.endJob(&sender.job)
		}
		return isEnded
	})
}

// isTransferObsolete reports whether the leader of term must stop the transfer of the snapshot at index to peer.
func (r *Replica) isTransferObsolete(term raft.Term, peer raft.NodeID, index raft.Index) bool {
	// A follower that has installed this snapshot may already need a newer one.
	return term != r.core.GetTerm() || !r.core.CanContinueSnapshot(peer) || r.core.HasPeerSynced(peer, index) || r.isStateDisputed()
}

func (r *Replica) isSenderObsolete(sender *snapshotSender) bool {
	if sender.isDelegated() {
		return sender.message.Term != r.core.GetTerm() || r.now >= sender.delegationDeadline
	}
	index := sender.message.Snapshot.Metadata.Index
	return r.isTransferObsolete(sender.message.Term, sender.message.To, index) || sender.isRejected && r.now >= sender.resendTime ||
		!sender.isPipelined && r.snapshots.adoptedIndex != index && !r.canContinueFrom(index)
}

// advanceSenders starts, continues and ends transfers, and returns when it next has to run.
func (r *Replica) advanceSenders() clock.Instant {
	r.endSenders(r.isSenderObsolete)
	r.endDelegations()
	r.options.Store.PinEntries(r.core.GetPinnedIndex())
	if r.core.IsLeader() {
		r.startTransfers()
	}
	deadline := r.renewDelegations()
	for _, sender := range r.senders {
		if !sender.isRejected {
			r.advanceSender(sender)
		}
		if deadline = min(deadline, sender.ticket.GetSubmitTime(r.now)); sender.resendTime > r.now {
			deadline = min(deadline, sender.resendTime)
		}
	}
	return deadline
}

func (r *Replica) startTransfers() {
	membership, _ := r.core.GetMembership()
	for _, member := range membership {
		peer := member.ID
		if r.core.IsBehindLog(peer) && r.findSender(peer) == nil && r.findDelegation(peer) == nil && !r.sendStoredLog(peer) && !r.isStateDisputed() && !r.delegateTransfer(peer) {
			r.startSender(peer)
		}
	}
	if task := r.snapshots.current; task != nil {
		task.hasAdvanced = false
	}
	r.policy.ReportSnapshotJob(r.now.Sub(min(r.findOldestJobStart(), r.now)))
	r.policy.ReportPageRead(r.now.Sub(min(r.findOldestPageRead(), r.now)))
}

// advanceSender sends the chunks that the window allows, and reads ahead of it.
func (r *Replica) advanceSender(sender *snapshotSender) {
	windowSize := cmp.Or(sender.delegation.WindowSize, r.core.GetWindowSize(sender.message.To))
	if r.now >= sender.resendTime && (sender.isRenewed || r.core.HasPeerAcknowledged(sender.message.To, sender.round)) {
		sender.sentCount = 0
	}
	isAdmitted := r.admitSender(sender)
	// Until its turn, a transfer only keeps the follower from abandoning it.
	for sender.sentCount < len(sender.chunks) && (isAdmitted || r.now >= sender.resendTime) &&
		(sender.sentCount == 0 || isAdmitted && sender.isPipelined && measureChunks(sender.chunks[:sender.sentCount]) < windowSize) {
		message, payload, chunk := sender.message, *sender.message.Snapshot, sender.chunks[sender.sentCount]
		payload.Sequence, payload.Data, payload.IsLast = payload.Sequence+uint64(sender.sentCount), chunk.data, chunk.isLast
		message.Snapshot = &payload
		r.options.Network.Send(&message)
		if sender.sentCount, sender.isRenewed = sender.sentCount+1, false; !sender.isDelegated() {
			sender.round = r.core.GetNextRound()
		}
		r.postponeResend(sender)
	}
	jobSize := max(chunksPerJob, min(sender.jobChunkCount, windowSize/defaultSnapshotChunkSize)) * r.options.SnapshotChunkSize
	isExhausted := measureChunks(sender.chunks[sender.sentCount:]) < jobSize
	if isExhausted && !sender.isBusy && !includesLastChunk(sender.chunks) && (sender.isPipelined || !sender.hasFiles) {
		r.readChunks(sender, jobSize)
	}
}

// admitSender reports whether sender may use its window. It asks for its turn only after the follower has had its own,
// so that no two hosts wait for each other.
func (r *Replica) admitSender(sender *snapshotSender) bool {
	payload := sender.message.Snapshot
	if !sender.isDelegated() {
		payload.CopyCount = r.core.CountCurrentCopies()
	}
	return !sender.isPipelined || !r.isBulk(payload.MemorySize) ||
		sender.ticket.Submit(r.options.Host, r.describeTransfer(schedule.ResourceDisk, payload)) == schedule.Admitted
}

// postponeResend waits for at least the window's period, so that a resend starts with the smallest window.
func (r *Replica) postponeResend(sender *snapshotSender) {
	delay := r.core.GetWindowPeriod(sender.message.To)
	if sender.isDelegated() {
		delay = r.getRenewalInterval()
	}
	sender.resendTime = r.options.Clock.Now().Raw.Add(max(2*r.options.Timing.HeartbeatInterval, delay))
}

// findOldestJobStart returns the start of the oldest disk job that delays a transfer, or clock.Never.
func (r *Replica) findOldestJobStart() clock.Instant {
	start := clock.Never
	if task := r.snapshots.current; task != nil && task.isBusy && r.snapshots.isRequested {
		start = task.stepStart
	}
	if jobs := r.logSender.jobs; len(jobs) > 0 {
		start = min(start, jobs[0].startTime)
	}
	for _, sender := range r.senders {
		if sender.isBusy {
			start = min(start, sender.stepStart)
		}
	}
	return start
}

// startSender sends the adopted snapshot, however old it is. Only damage to it or to the log after it requires a new one.
func (r *Replica) startSender(peer raft.NodeID) {
	index := r.snapshots.adoptedIndex
	if !r.canContinueFrom(index) || r.snapshots.isAdoptedDamaged() {
		r.snapshots.isRequested, r.snapshots.isAwaited = true, true
		if task := r.snapshots.current; task != nil {
			index = task.metadata.Index
			if task.hasAdvanced {
				r.core.ReportSnapshotActivity(peer)
			}
		}
		r.core.ReportSnapshotProgress(peer, max(index, r.core.GetLogBase()), 0)
		return
	}
	r.core.ReportSnapshotProgress(peer, index, 0)
	r.transferCount++
	r.addSender(peer, index, r.transferCount)
}

func (r *Replica) addSender(peer raft.NodeID, index raft.Index, transferNumber uint64) *snapshotSender {
	sender := &snapshotSender{resendTime: beginning, message: raft.Message{
		Type: raft.MessageSnapshot, From: r.options.ID, To: peer, Term: r.core.GetTerm(),
		Snapshot: &raft.SnapshotChunk{
			TransferNumber: transferNumber, Metadata: raft.SnapshotMetadata{Position: raft.Position{Index: index}},
			// The state may have shrunk since the snapshot.
			MemorySize: max(r.measureCopySize(), r.options.Store.GetSnapshotSize()),
		},
	}}
	sender.cleanUp = func() {
		if sender.reader != nil {
			_ = sender.reader.Close()
		}
	}
	r.senders = append(r.senders, sender)
	return sender
}

func (r *Replica) readChunks(sender *snapshotSender, jobSize int) {
	index := sender.message.Snapshot.Metadata.Index
	var chunks []snapshotChunk
	isFirst, hasFiles, knownFiles := sender.reader == nil, sender.hasFiles, sender.knownFiles
	r.runStep(&sender.job, func() (err error) {
		if hasFiles {
			sender.reader.SkipFiles(knownFiles)
		} else if isFirst {
			if sender.reader, err = r.OpenSnapshot(index); err != nil {
				return err
			}
		}
		for !includesLastChunk(chunks) && measureChunks(chunks) < jobSize && (!isFirst || !sender.reader.HasFiles()) {
			data, err := sender.reader.ReadChunk(nil)
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			if err != nil {
				data = nil
			}
			chunks = append(chunks, snapshotChunk{data: data, isLast: err != nil})
		}
		return nil
	}, func(err error) {
		switch isDamaged := errors.Is(err, storage.ErrCorrupt); {
		case (isDamaged || errors.Is(err, fs.ErrNotExist)) && index < r.snapshots.newestIndex:
			sender.isRejected = true
		case isDamaged && r.snapshots.damagedIndex == 0:
			r.replaceDamagedSnapshot(index, err)
		case !r.checkFailure(err):
			sender.message.Snapshot.Metadata, sender.chunks = sender.reader.GetMetadata(), append(sender.chunks, chunks...)
			sender.jobChunkCount, sender.hasFiles = r.computeJobChunkCount(&sender.job, len(chunks)), isFirst && sender.reader.HasFiles()
		}
	})
}

// replaceDamagedSnapshot ends the transfers, and has the state in memory written again. A second damaged
// snapshot ends the process, so that a failing disk does not keep the followers waiting.
func (r *Replica) replaceDamagedSnapshot(index raft.Index, damage error) {
	r.options.Logger.Error("replacing a damaged snapshot from memory; test this node's disk", "error", damage)
	r.snapshots.damagedIndex, r.snapshots.needsReplacement, r.snapshots.isRequested = index, true, true
	r.endSenders(func(*snapshotSender) bool { return true })
}

func (r *Replica) receiveSnapshotResponse(response *raft.Message) {
	ack := response.SnapshotResponse
	switch sender := r.findSender(response.From); {
	case ack.Delegation.Target != raft.None:
		r.receiveDelegation(response)
	case sender == nil || sender.isDelegated() || response.Term != sender.message.Term || ack.TransferNumber != sender.message.Snapshot.TransferNumber:
		r.receiveDelegatedResponse(response)
	default:
		if size, isStored := r.dropAcknowledgedChunks(sender, ack); isStored {
			r.core.ReportSnapshotProgress(response.From, sender.message.Snapshot.Metadata.Index, size)
		}
	}
}

// dropAcknowledgedChunks drops the chunks up to the acknowledged one, and returns their size. The last chunk gets no
// response: the transfer ends when the follower acknowledges an append.
func (r *Replica) dropAcknowledgedChunks(sender *snapshotSender, ack *raft.SnapshotResponse) (size int, isStored bool) {
	first := sender.message.Snapshot.Sequence
	if sender.isRejected || ack.Sequence < first || ack.Sequence >= first+uint64(len(sender.chunks)) {
		return 0, false
	}
	count := int(ack.Sequence-first) + 1
	if sender.isRejected = ack.IsRejected; sender.isRejected || includesLastChunk(sender.chunks[:count]) {
		return 0, false
	}
	size = measureChunks(sender.chunks[:count])
	sender.chunks, sender.sentCount = slices.Delete(sender.chunks, 0, count), max(sender.sentCount-count, 0)
	sender.message.Snapshot.Sequence, sender.isPipelined, sender.knownFiles = ack.Sequence+1, true, kv.KnownFiles(ack.KnownFiles)
	r.postponeResend(sender)
	return size, true
}

// beginning precedes every clock reading.
const beginning = -clock.Never
