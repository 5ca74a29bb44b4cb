package replica

import (
	"bytes"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/fifo"
)

// The leader removes expired keys with kv.OpExpireKeys, so that all replicas report them in the same order. It keeps
// the pace of the holds' expiries, and exceeds it in proportion to the clients' writes, which therefore cannot outrun it.

const (
	// keysPerHold cost as much to remove as one hold.
	keysPerHold = 8
	// keyExpiryStepCost is the size of one command, plus the kv.ComputeCopyCost of its values.
	keyExpiryStepCost = 4 << 10
	// Each byte of a client's command pays for creditFactor of that cost.
	creditFactor, maxKeyExpiryCredit = 2, 1 << 20
	// maxKeyExpiryCount bounds the commands in flight, which bypass admission.
	maxKeyExpiryCount = 128
)

// keyExpirer is the WriteWaiter of every kv.OpExpireKeys. The next pass finds the keys of one that fails.
type keyExpirer struct {
	isInPass                bool
	passStartTime, stepTime clock.Instant
	// found holds the keys of the pass that are not proposed yet.
	found                 fifo.Queue[expiredKey]
	credit, inFlightCount int
}

type expiredKey struct {
	key  []byte
	cost int
}

func (*keyExpirer) PrepareApply() {}

func (k *keyExpirer) CompleteWrite(*kv.Result, error) { k.inFlightCount-- }

func (k *keyExpirer) addCredit(commandSize int) {
	k.credit = min(k.credit+creditFactor*commandSize, maxKeyExpiryCredit)
}

// removeExpiredKeys makes the steps that are due of a pass over the expired keys, and returns when the next step is.
func (r *Replica) removeExpiredKeys(now clock.Reading) clock.Instant {
	expirer := &r.keyExpirer
	if r.state.CountUnreportedExpiries() == 0 || !r.core.IsAcceptingWrites() || r.core.IsFirstEntryUnapplied() {
		expirer.isInPass, expirer.credit = false, 0
		return clock.Never
	}
	// A backward step of the clock must not postpone the expiries.
	expirer.stepTime = min(expirer.stepTime, now.Raw.Add(maxExpiryStepInterval))
	// A new pass would find the keys whose removal is in flight.
	for expirer.inFlightCount == 0 || expirer.isInPass && expirer.inFlightCount < maxKeyExpiryCount {
		if now.Raw < expirer.stepTime {
			if expirer.credit < keyExpiryStepCost {
				return expirer.stepTime
			}
			expirer.credit -= keyExpiryStepCost
		}
		if !expirer.isInPass {
			expirer.passStartTime = now.Raw
		}
		interval := computeExpiryInterval(r.proposeKeyExpiries()*r.options.Settings.ShardCount/keysPerHold, now.Raw.Sub(expirer.passStartTime))
		if !expirer.isInPass {
			interval = max(interval, expiryPassInterval)
		}
		expirer.stepTime = now.Raw.Add(interval)
	}
	return clock.Never
}

// proposeKeyExpiries makes one step, and sets isInPass.
func (r *Replica) proposeKeyExpiries() (keyCount int) {
	expirer, command := &r.keyExpirer, kv.Command{Op: kv.OpExpireKeys}
	collect := func(key []byte, valueSize int) {
		expirer.found.Push(expiredKey{bytes.Clone(key), 1 + len(key) + kv.ComputeCopyCost(valueSize)})
	}
	hasMore := !expirer.isInPass || r.state.IsVisitingExpiredKeys()
	cost := 0
	for visitCount := 0; cost < keyExpiryStepCost; {
		if expirer.found.GetLength() > 0 {
			next := expirer.found.Pop()
			command.Keys, cost = append(command.Keys, next.key), cost+next.cost
		} else if visitCount++; hasMore && visitCount <= visitsPerStep {
			hasMore = r.state.VisitExpiredKeys(collect)
		} else {
			break
		}
	}
	if expirer.isInPass = hasMore || expirer.found.GetLength() > 0; len(command.Keys) > 0 {
		expirer.inFlightCount++
		r.openBatch()
		encoded := kv.AppendCommand(nil, &command)
		r.addCommand(encoded, "", max(cost-len(encoded), 0), expirer)
	}
	return len(command.Keys)
}
