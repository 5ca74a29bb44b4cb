package replica

import (
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// A leader delegates a large transfer to the follower with the newest snapshot, the source. That spares its own event loop and
// disk, and leaves the target less to replay (journal/catch-up.md). The target acknowledges to the leader as usual, which forwards
// each acknowledgement to the source with the window. If the target refuses or falls silent, the leader sends its own snapshot.

// Events of delegated transfers. Peer is the source.
const (
	EventTransferDelegated raft.EventKind = "transfer-delegated"
	EventDelegationFailed  raft.EventKind = "delegation-failed"
)

// These divide the election timeout.
const (
	// The target must respond within delegationTimeoutDivisor, or within urgentTimeoutDivisor once the shard needs it for a majority.
	delegationTimeoutDivisor, urgentTimeoutDivisor = 2, 10
	// Without an acknowledgement, the leader renews its request and the source resends after renewalDivisor.
	renewalDivisor = 16
)

// delegator is the leader's part.
type delegator struct {
	offers    map[raft.NodeID]snapshotOffer
	transfers []*delegatedTransfer
}

// snapshotOffer holds fields of a follower's last raft.AppendResponse.
type snapshotOffer struct {
	index raft.Index
	nonce uint64
}

type delegatedTransfer struct {
	source raft.NodeID
	term   raft.Term
	// request has the next sequence that the target needs.
	request raft.SnapshotResponse
	// responseTime is that of the target's last response, or the start. At renewalTime the request is sent again.
	responseTime, renewalTime clock.Instant
	// The target also refuses chunks that arrive after the last, so hasFailed takes effect only at renewalTime.
	hasFailed bool
}

// attachSnapshotOffer offers only a state that a majority is known to have had.
func (r *Replica) attachSnapshotOffer(message *raft.Message) {
	if message.Type == raft.MessageAppendResponse && r.canSendAsSource() && !message.AppendResponse.IsRecovering {
		message.AppendResponse.SnapshotIndex = r.snapshots.adoptedIndex
	}
}

func (r *Replica) canSendAsSource() bool {
	state := &r.snapshots
	return r.isLoaded && r.isBulk(r.options.Store.GetSnapshotSize()) && state.newestIndex == state.adoptedIndex && !state.isAdoptedDamaged() &&
		r.hashes.confirmed.index >= state.adoptedIndex && r.receiver.current == nil
}

func (r *Replica) receiveSnapshotOffer(response *raft.Message) {
	d, offer := &r.delegator, snapshotOffer{response.AppendResponse.SnapshotIndex, response.AppendResponse.Nonce}
	previous := d.offers[response.From]
	if offer == previous {
		return
	}
	if d.offers == nil {
		d.offers = map[raft.NodeID]snapshotOffer{}
	}
	if d.offers[response.From] = offer; offer.nonce != previous.nonce {
		// A target that has restarted needs a new transfer.
		d.transfers = slices.DeleteFunc(d.transfers, func(transfer *delegatedTransfer) bool { return transfer.request.Delegation.Target == response.From })
	}
}

func (r *Replica) findDelegation(target raft.NodeID) *delegatedTransfer {
	for _, transfer := range r.delegator.transfers {
		if transfer.request.Delegation.Target == target {
			return transfer
		}
	}
	return nil
}

func (r *Replica) hasCurrentMajority() bool {
	members, _ := r.core.GetMembership()
	return r.core.CountCurrentCopies() >= members.CountQuorum()
}

// delegateTransfer reports whether a follower now sends its snapshot to target.
func (r *Replica) delegateTransfer(target raft.NodeID) bool {
	if r.core.GetFeatureVersion() < raft.FeatureVersionDelegatedTransfers || !r.hasCurrentMajority() {
		return false
	}
	members, _ := r.core.GetMembership()
	source, offers := raft.None, r.delegator.offers
	for _, member := range members {
		if member.ID != target && offers[member.ID].index > offers[source].index && r.core.IsFollowerCurrent(member.ID) {
			source = member.ID
		}
	}
	if source == raft.None || !r.canContinueFrom(offers[source].index) {
		return false
	}
	r.transferCount++
	r.delegator.transfers = append(r.delegator.transfers, &delegatedTransfer{
		source: source, term: r.core.GetTerm(), responseTime: r.now, renewalTime: beginning,
		request: raft.SnapshotResponse{TransferNumber: r.transferCount, Delegation: raft.TransferDelegation{Target: target, Index: offers[source].index}},
	})
	r.core.ReportSnapshotProgress(target, offers[source].index, 0)
	r.reportEvent(raft.Event{Kind: EventTransferDelegated, Term: r.core.GetTerm(), Peer: source})
	return true
}

// endDelegations drops the delegations that are obsolete, and replaces those that have failed.
func (r *Replica) endDelegations() {
	r.delegator.transfers = slices.DeleteFunc(r.delegator.transfers, func(transfer *delegatedTransfer) bool {
		target := transfer.request.Delegation.Target
		if r.isTransferObsolete(transfer.term, target, transfer.request.Delegation.Index) {
			return true
		}
		if r.now < r.getDelegationDeadline(transfer) {
			return false
		}
		r.reportEvent(raft.Event{Kind: EventDelegationFailed, Term: transfer.term, Peer: transfer.source})
		r.startSender(target)
		return true
	})
}

func (r *Replica) getDelegationDeadline(transfer *delegatedTransfer) clock.Instant {
	switch timeout := r.options.Timing.ElectionTimeout; {
	case transfer.hasFailed:
		return transfer.renewalTime
	case r.hasCurrentMajority():
		return transfer.responseTime.Add(timeout / delegationTimeoutDivisor)
	default:
		return transfer.responseTime.Add(timeout / urgentTimeoutDivisor)
	}
}

func (r *Replica) getRenewalInterval() time.Duration {
	return r.options.Timing.ElectionTimeout / renewalDivisor
}

// renewDelegations sends the requests that are due, and returns when it next has to run.
func (r *Replica) renewDelegations() clock.Instant {
	deadline := clock.Never
	for _, transfer := range r.delegator.transfers {
		if !transfer.hasFailed && r.now >= transfer.renewalTime {
			request := transfer.request
			request.Delegation.WindowSize, request.Delegation.CopyCount = r.core.GetWindowSize(request.Delegation.Target), r.core.CountCurrentCopies()
			r.options.Network.Send(&raft.Message{Type: raft.MessageSnapshotResponse, From: r.options.ID, To: transfer.source, Term: transfer.term, SnapshotResponse: &request})
			transfer.renewalTime = r.now.Add(r.getRenewalInterval())
		}
		deadline = min(deadline, transfer.renewalTime, r.getDelegationDeadline(transfer))
	}
	return deadline
}

// receiveDelegatedResponse takes an acknowledgement of a target, or the refusal of a target or a source.
func (r *Replica) receiveDelegatedResponse(response *raft.Message) {
	ack, now := response.SnapshotResponse, r.options.Clock.Now().Raw
	index := slices.IndexFunc(r.delegator.transfers, func(transfer *delegatedTransfer) bool {
		return transfer.term == response.Term && transfer.request.TransferNumber == ack.TransferNumber && !transfer.hasFailed
	})
	if index < 0 {
		return
	}
	transfer := r.delegator.transfers[index]
	request := &transfer.request
	if transfer.responseTime = now; ack.IsRejected {
		transfer.hasFailed, transfer.renewalTime = true, now.Add(2*r.options.Timing.HeartbeatInterval)
		return
	}
	size := 0
	if ack.Sequence != raft.BusySequence && ack.Sequence >= request.Sequence {
		// Only the source knows the sizes, but nearly all chunks have at least this one.
		size = int(min(ack.Sequence+1-request.Sequence, maxQueuedChunkCount)) * r.options.SnapshotChunkSize
		request.Sequence, request.KnownFiles, transfer.renewalTime = ack.Sequence+1, ack.KnownFiles, beginning
	}
	r.core.ReportSnapshotProgress(request.Delegation.Target, request.Delegation.Index, size)
}

// receiveDelegation is the source's part. It starts or continues the transfer that the leader requests.
func (r *Replica) receiveDelegation(message *raft.Message) {
	request, delegation := message.SnapshotResponse, message.SnapshotResponse.Delegation
	if !r.isLoaded || message.Term != r.core.GetTerm() || !r.core.IsTermLeader(message.From) {
		return
	}
	sender := r.findSender(delegation.Target)
	isKnown := sender != nil && sender.message.Term == message.Term && sender.message.Snapshot.TransferNumber >= request.TransferNumber
	if !isKnown && request.Sequence == 0 && delegation.Index == r.snapshots.adoptedIndex && r.canSendAsSource() {
		r.endSenders(func(other *snapshotSender) bool { return other == sender })
		sender = r.addSender(delegation.Target, delegation.Index, request.TransferNumber)
		sender.message.Snapshot.Leader = message.From
	} else if !isKnown || sender.isRejected {
		snapshotResponder{r, message.From, message.Term, request.TransferNumber}.sendResponse(request.Sequence, true)
		return
	}
	if sender.message.Snapshot.TransferNumber != request.TransferNumber {
		return
	}
	sender.delegation, sender.message.Snapshot.CopyCount, sender.isRenewed = delegation, delegation.CopyCount, true
	sender.delegationDeadline = r.options.Clock.Now().Raw.Add(r.options.Timing.ElectionTimeout / delegationTimeoutDivisor)
	if request.Sequence > 0 {
		_, hasAdvanced := r.dropAcknowledgedChunks(sender, &raft.SnapshotResponse{Sequence: request.Sequence - 1, KnownFiles: request.KnownFiles})
		sender.isRenewed = !hasAdvanced
	}
}
