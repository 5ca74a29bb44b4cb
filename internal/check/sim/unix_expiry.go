package sim

import (
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	pathUnixExpiryKept     Path = "unix-expiry/kept-by-update"
	pathUnixExpiryCompared Path = "unix-expiry/compared"
)

var unixExpiryPaths = []Path{pathUnixExpiryKept, pathUnixExpiryCompared}

const (
	// unixExpiryProbability is the share of the runs whose clients state expiry times as Unix times.
	unixExpiryProbability = 0.15
	// unixExpiryKey has no expiry time, or a Unix time and a TTL of at least unixExpiryTTL, which is longer than any run.
	unixExpiryKey = "unix-expiry"
	unixExpiryTTL = 24 * time.Hour
	// Unix times are drawn from few values, so that GT and LT also compare equal ones.
	firstUnixExpiry = 2_000_000_000_000
	unixExpiryCount = 4
)

// unixExpiryModel is the model of unixExpiryKey. The zero value is a missing key.
type unixExpiryModel struct {
	value      string
	unixExpiry int64
}

func readUnixExpiryKey(state *kv.State) unixExpiryModel {
	value, _ := state.GetValue([]byte(unixExpiryKey))
	return unixExpiryModel{string(value), state.GetUnixExpiry([]byte(unixExpiryKey))}
}

func drawUnixExpiryUse(seed uint64) bool {
	const stream = 89
	return newGenerator(seed, stream).drawBool(unixExpiryProbability)
}

// drawUnixExpiry returns 0 in a run without Unix times.
func (w *workload) drawUnixExpiry() int64 {
	if !w.usesUnixExpiry {
		return 0
	}
	return firstUnixExpiry + w.random.Int64N(unixExpiryCount)
}

// drawUnixExpiryWrites returns at most one write of unixExpiryKey, which differs from all earlier ones.
func (w *workload) drawUnixExpiryWrites() []request {
	if !w.usesUnixExpiry || w.random.drawBool(0.5) {
		return nil
	}
	number := int64(len(w.writes) + 1)
	command := newSetCommand(unixExpiryKey, strconv.AppendInt(nil, number, 10))
	switch choice := w.random.IntN(8); {
	case choice < 1:
	case choice < 2:
		command.KeepsTTL = true
	case choice < 4:
		command.TTL, command.UnixExpiry = unixExpiryTTL, w.drawUnixExpiry()
	case choice < 6:
		command = kv.Command{Op: kv.OpIncrBy, Keys: command.Keys, Amount: number}
	default:
		command = kv.Command{
			Op: kv.OpExpire, Keys: command.Keys, TTL: unixExpiryTTL + time.Duration(number)*time.Millisecond, UnixExpiry: w.drawUnixExpiry(),
			ExpireFlags: drawElement(w.random, 0, kv.ExpireIfGreater, kv.ExpireIfLess),
		}
	}
	return []request{w.newAttempt(w.registerWrite(command), 0)}
}

// executeUnixExpiryWrite specifies the commands of drawUnixExpiryWrites. It shares no code with package kv.
func (c *cluster) executeUnixExpiryWrite(command *kv.Command) outcome {
	model := &c.unixExpiry
	if model.unixExpiry != 0 && (command.KeepsTTL || command.Op == kv.OpIncrBy) {
		c.countPath(pathUnixExpiryKept)
	}
	switch command.Op {
	case kv.OpSet:
		if model.value = string(command.Values[0]); !command.KeepsTTL {
			model.unixExpiry = command.UnixExpiry
		}
		return outcome{kind: kv.ResultOK}
	case kv.OpIncrBy:
		number, _ := strconv.ParseInt(model.value, 10, 64) // A missing key is 0.
		model.value = strconv.FormatInt(number+command.Amount, 10)
		return outcome{kind: kv.ResultInteger, integer: number + command.Amount}
	}
	if model.unixExpiry != 0 && command.ExpireFlags != 0 {
		c.countPath(pathUnixExpiryCompared)
	}
	// A key without an expiry time counts as expiring last.
	isGreater, isLess := model.unixExpiry != 0 && command.UnixExpiry > model.unixExpiry, model.unixExpiry == 0 || command.UnixExpiry < model.unixExpiry
	if model.value == "" || command.ExpireFlags == kv.ExpireIfGreater && !isGreater || command.ExpireFlags == kv.ExpireIfLess && !isLess {
		return outcome{kind: kv.ResultInteger}
	}
	model.unixExpiry = command.UnixExpiry
	return outcome{kind: kv.ResultInteger, integer: 1}
}

func (c *cluster) checkUnixExpiry(n *node, applied *committedEntry) {
	if actual := readUnixExpiryKey(n.process.replica.GetState()); actual != applied.unixExpiry {
		c.reportViolation(CheckEqualState, "%v holds %q as %+v at index %d, expected %+v", n, unixExpiryKey, actual, applied.Index, applied.unixExpiry)
	}
}
