package replica

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// The leader ends each hold that is due with an ordinary command. Log time alone thus changes no
// balance, and batching, admission and the check for pending keys apply (journal/authorization.md).

const (
	defaultRetention = time.Hour

	// A step ends after expiriesPerStep commands or visitsPerStep calls of kv.State.VisitDueHolds.
	expiriesPerStep       = 64
	visitsPerStep         = 32
	minExpiryStepInterval = 500 * time.Microsecond
	maxExpiryStepInterval = 250 * time.Millisecond
	// Shards share CPUs, so together they begin with clusterExpiryRate expiries a second. The rate of a pass doubles
	// in each expiryDoublingTime, so that it overtakes any rate at which holds become due.
	clusterExpiryRate  = 50_000
	expiryDoublingTime = 20 * time.Second
	// expiryPassInterval lets holds that are due at about the same time share an entry.
	expiryPassInterval = 50 * time.Millisecond
	// maxExpirySize bounds the commands in flight. Reads of their slots wait until all that commit together are applied.
	maxExpirySize = 8 << 10
)

// holdExpirer is the WriteWaiter of every expiry. A hold whose expiry fails or is refused is found again by the next pass.
type holdExpirer struct {
	isInPass                bool
	passStartTime, stepTime clock.Instant
	// inFlightSizes holds the sizes of the commands that await their outcome, and inFlightSize their sum.
	inFlightSizes fifo.Queue[int]
	inFlightSize  int
	encoded       []byte
	// getReservationAge is nil before ObserveReservations.
	getReservationAge func(keySlot int) time.Duration
}

// ObserveReservations postpones the expiry of each hold that has become due within getAge of its slot. Otherwise a steady
// sequence of expiries would invalidate every run of a script.
func (r *Replica) ObserveReservations(getAge func(keySlot int) time.Duration) {
	r.expirer.getReservationAge = getAge
}

func (*holdExpirer) PrepareApply() {}

func (h *holdExpirer) CompleteWrite(*kv.Result, error) { h.inFlightSize -= h.inFlightSizes.Pop() }

// expireDueHolds makes one step of a pass over the holds that are due, and returns when the next step is.
func (r *Replica) expireDueHolds(now clock.Reading) clock.Instant {
	expirer := &r.expirer
	deadline, hasHolds := r.state.GetNextHoldDeadline()
	if !hasHolds || !r.core.IsAcceptingWrites() || r.core.IsFirstEntryUnapplied() {
		expirer.isInPass = false
		return clock.Never
	}
	if !expirer.isInPass {
		// A new pass would find the holds whose expiries are in flight.
		if expirer.inFlightSize > 0 {
			return clock.Never
		}
		if remaining := time.Duration(deadline - r.core.GetLogTime(now)); remaining > 0 {
			return now.Raw.Add(min(max(remaining, minTickInterval), maxTickInterval))
		}
		expirer.isInPass, expirer.passStartTime = true, now.Raw
	}
	if expirer.inFlightSize >= maxExpirySize {
		return clock.Never
	}
	if now.Raw >= expirer.stepTime {
		expiryCount, hasMore := r.proposeExpiries(now)
		interval := computeExpiryInterval(expiryCount*r.options.Settings.ShardCount, now.Raw.Sub(expirer.passStartTime))
		if !hasMore {
			interval = max(interval, expiryPassInterval)
		}
		expirer.isInPass, expirer.stepTime = hasMore, now.Raw.Add(interval)
	}
	// A backward step of the clock must not postpone the expiries.
	expirer.stepTime = min(expirer.stepTime, now.Raw.Add(maxExpiryStepInterval))
	return expirer.stepTime
}

// computeExpiryInterval returns the time in which the cluster may expire expiryCount holds.
func computeExpiryInterval(expiryCount int, passAge time.Duration) time.Duration {
	rate := clusterExpiryRate * math.Exp2(float64(max(passAge, 0))/float64(expiryDoublingTime))
	return max(time.Duration(float64(expiryCount)*float64(time.Second)/rate), minExpiryStepInterval)
}

// proposeExpiries makes one step, and reports whether the pass continues.
func (r *Replica) proposeExpiries(now clock.Reading) (expiryCount int, hasMore bool) {
	expirer, logTime, retention := &r.expirer, r.core.GetLogTime(now), defaultRetention
	if r.options.GetRetention != nil {
		retention = r.options.GetRetention()
	}
	var err error
	propose := func(key, holdID []byte, deadline raft.LogTime) {
		if expirer.getReservationAge != nil && time.Duration(logTime-deadline) < expirer.getReservationAge(slot.ComputeSlot(key)) {
			return
		}
		command := kv.Command{Op: kv.OpExpireHold, Keys: [][]byte{key}, TargetID: holdID, Retention: retention}
		expirer.encoded = kv.AppendCommand(expirer.encoded[:0], &command)
		if err = r.ProposeWrite(&writepolicy.Write{Command: expirer.encoded, Slot: slot.ComputeSlot(key), PrecedingSize: expirer.inFlightSize}, expirer); err == nil {
			expirer.inFlightSizes.Push(len(expirer.encoded))
			expirer.inFlightSize += len(expirer.encoded)
			expiryCount++
		}
	}
	for visitCount := 0; visitCount < visitsPerStep && expiryCount < expiriesPerStep && err == nil; visitCount++ {
		if !r.state.VisitDueHolds(logTime, propose) {
			return expiryCount, false
		}
	}
	// A full step does not wait for further writes, because maxExpirySize admits few.
	if r.writes.openCount > 0 && expiryCount >= expiriesPerStep {
		r.closeBatch(now)
	}
	return expiryCount, true
}
