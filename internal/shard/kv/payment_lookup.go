package kv

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// All commands share the request IDs of a key. An ID is in State.holds while it is an open hold, in State.requests if it is a
// debit or a credit, and otherwise in State.payments. A voided debit is in both of the latter, and its payment outlives its request.

// requestName identifies a request ID. owner and id alias the command.
type requestName struct {
	owner, id []byte
	digest    requestDigest
}

func newRequestName(owner, id []byte) requestName {
	return requestName{owner: owner, id: id, digest: computeRequestDigest(owner, id)}
}

// paymentKey is the key of a record of State.payments: the digest, and the owner's hash slot as a little-endian uint16.
type paymentKey [len(requestDigest{}) + 2]byte

func (n *requestName) computeRecordKey() (key paymentKey) {
	binary.LittleEndian.PutUint16(key[copy(key[:], n.digest[:]):], uint16(slot.ComputeSlot(n.owner)))
	return key
}

func (k paymentKey) getSlot() int { return int(binary.LittleEndian.Uint16(k[len(requestDigest{}):])) }

// storedPayment is a decoded payment with its location.
type storedPayment struct {
	payment
	requestName
	// isOpenHold is true if the payment is in State.holds. expiry is then the deadline of the hold.
	// The payment may be a cursor instead (paymentKind.isCursor).
	isOpenHold bool
	// isPinned is true if the payment is in State.payments without an expiry time.
	isPinned bool
	expiry   raft.LogTime
}

// loadRequestID finds name in any table. If it returns false, stored is an empty payment with that name.
func (s *State) loadRequestID(name requestName, stored *storedPayment) (found bool) {
	hasPayment := s.loadRecentPayment(name, stored)
	if hasPayment && (stored.isOpenHold || stored.isPinned || !s.isPinningEnabled()) {
		return true
	}
	encoded, expiry := s.requests.findEncodedRequest(name.digest)
	if !hasPayment && s.HasSealedIDs() {
		id := s.sealed.findID(name.computeRecordKey(), s.GetTime())
		if hasPayment = s.loadSealedPayment(&id, stored); encoded == nil {
			encoded, expiry = id.request.Data, id.request.Expiry
		}
	}
	var first request
	if first.decodeRequest(encoded) == nil || hasPayment && !stored.isReplacedBy(&first, expiry) {
		return hasPayment
	}
	first.convertToPayment(name.owner, &stored.payment)
	stored.expiry = max(expiry, s.requests.getLastExpiry())
	return true
}

// isReplacedBy reports whether first, which has the ID of p, is a later use of it. A slot move lets the earlier one outlast its
// expiry at the source, and cannot remove it once it is sealed. The payment of a voided debit always hides its own request.
func (p *storedPayment) isReplacedBy(first *request, expiry raft.LogTime) bool {
	isSameDebit := p.kind == kindDebit && p.fingerprint == computeChangeFingerprint(first.change) && p.numbers[0] == first.remaining
	return expiry > p.expiry && !isSameDebit
}

// loadPayment is loadRequestID without the requests.
func (s *State) loadPayment(name requestName, stored *storedPayment) (found bool) {
	return s.loadRecentPayment(name, stored) || s.HasSealedIDs() && s.loadSealedPayment(new(s.sealed.findID(name.computeRecordKey(), s.GetTime())), stored)
}

// loadRecentPayment is loadPayment without the sealed sets.
func (s *State) loadRecentPayment(name requestName, stored *storedPayment) (found bool) {
	entry, found := s.holds.findEntry(name.owner, name.digest.getPosition(), name.id)
	stored.requestName, stored.isOpenHold, stored.expiry = name, found, entry.deadline
	encoded := entry.payment
	if !found {
		key := name.computeRecordKey()
		table, lookup := s.findPaymentRecord(key[:])
		encoded, found = table.readValue(&lookup), lookup.isLive
		_, stored.expiry = lookup.getVisible()
	}
	stored.isPinned = found && stored.expiry == noExpiry && !stored.isOpenHold
	if !found {
		stored.resetFields(kindBlocked)
	}
	return found && s.decodeStoredPayment(encoded, stored)
}

// loadSealedPayment follows a loadRecentPayment that has found nothing.
func (s *State) loadSealedPayment(id *sealedID, stored *storedPayment) (found bool) {
	if id.payment.set == nil {
		return false
	}
	stored.expiry = id.payment.Expiry
	return s.decodeStoredPayment(id.payment.Data[len(paymentKey{}):], stored)
}

func (s *State) decodeStoredPayment(encoded []byte, stored *storedPayment) (isValid bool) {
	if isValid = stored.decodePayment(encoded, stored.owner) == nil; !isValid {
		stored.isOpenHold, s.payments.isCorrupt = false, true
		stored.resetFields(kindBlocked)
	}
	return isValid
}

func (s *State) hasPayments() bool {
	return s.holds.live.count+s.payments.live.count+s.longPayments.live.count > 0
}

func (r *request) convertToPayment(key []byte, p *payment) {
	kind, amount := kindCredit, r.change
	if r.change < 0 {
		kind, amount = kindDebit, -r.change
	}
	p.resetFields(kind)
	p.Status, p.outcome, p.fingerprint, p.numbers = StatusDeclined, r.outcome, computeChangeFingerprint(r.change), append(p.numbers, r.remaining)
	switch {
	case r.outcome == outcomeOutOfRange && kind == kindCredit:
		p.outcome = outcomeOverflow
	case r.outcome == outcomeApproved && kind == kindCredit:
		p.Status, p.amount, p.Released = StatusApproved, amount, amount
	case r.outcome == outcomeApproved:
		p.Status, p.amount, p.Settled = StatusApproved, amount, amount
		p.charges = append(p.charges, charge{key: key, generation: r.generation})
	}
}

func computeChangeFingerprint(change int64) uint32 {
	var buffer [binary.MaxVarintLen64]byte
	return uint32(xxhash.Sum64(binary.AppendVarint(buffer[:0], change)))
}

// requestUse says how a command relates to the earlier uses of its request ID.
type requestUse uint8

const (
	useFirst requestUse = iota
	// useBlocked is the first use of an ID that a VOID has named.
	useBlocked
	useRepeat
	useConflict
)

// beginRequest loads the request ID of command into s.current. For useFirst and useBlocked, that is a new payment of kind.
func (s *State) beginRequest(command *Command, kind paymentKind) requestUse {
	// The retention is a setting of the leader. It and the rules of the user may differ in a repeat.
	arguments := *command
	arguments.Retention, arguments.KeyAccess = 0, nil
	s.encoding = AppendCommand(s.encoding[:0], &arguments)
	found := s.loadRequestID(newRequestName(command.Keys[0], command.RequestID), &s.current)
	return s.current.classifyUse(found && !defect.NoDeduplication, kind, uint32(xxhash.Sum64(s.encoding)))
}

func (p *payment) classifyUse(found bool, kind paymentKind, fingerprint uint32) (use requestUse) {
	switch {
	case !found:
	case p.kind == kindBlocked && kind.isVoidable():
		use = useBlocked
	case p.kind == kind && p.fingerprint == fingerprint:
		return useRepeat
	default:
		return useConflict
	}
	p.resetFields(kind)
	p.fingerprint = fingerprint
	return use
}

func (k paymentKind) isVoidable() bool {
	return k == kindBlocked || k == kindAuthorization || k == kindRaise || k == kindDebit
}

// executeOnce runs execute, which must complete and store s.current, unless command is a repeat. The first reply and those
// to repeats are all computed from the stored payment, by describe unless the outcome is an error.
func (s *State) executeOnce(command *Command, kind paymentKind, execute func(*State, *Command), describe func(*State, *Command) Result) Result {
	current := &s.current
	switch s.beginRequest(command, kind) {
	case useConflict:
		return Result{Kind: ResultIDConflict}
	case useBlocked:
		current.outcome = outcomeVoided
		execute(s, command)
	case useFirst:
		execute(s, command)
	case useRepeat:
		if current.keyIndex >= len(command.Keys) {
			return Result{Kind: ResultIDConflict}
		}
	}
	s.reply = PaymentResult{Totals: current.Totals, Changes: s.reply.Changes[:0]}
	if kind := current.outcome.getErrorKind(); kind != ResultOK {
		return Result{Kind: kind, Integer: int64(current.keyIndex), Payment: &s.reply}
	}
	return describe(s, command)
}

// GetOutcome returns what has become of a request ID of key.
func (s *State) GetOutcome(key, requestID []byte) Outcome {
	stored := &s.target
	s.loadRequestID(newRequestName(key, requestID), stored)
	result := Outcome{Totals: stored.Totals, Amount: stored.amount, Command: commandNames[stored.kind]}
	if result.Status, result.Held = stored.getStatus(), 0; stored.isOpenHold && !stored.kind.isCursor() {
		result.Held = s.describeHold(stored).Held
	}
	return result
}

// getStatus returns the status of the request itself, where Totals.Status may be that of its target.
func (p *payment) getStatus() Status {
	switch {
	case p.outcome.getErrorKind() != ResultOK:
		return StatusFailed
	case p.kind == kindCapture || p.kind == kindVoid:
		return StatusApproved
	}
	return p.Status
}
