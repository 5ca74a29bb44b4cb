package server

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// The log knows no wall clock. The node that parses or answers a command converts between a Unix time and a TTL with its own.
// A key also stores the Unix time with which its TTL was set.

// Units of expiry arguments and replies.
const (
	seconds      = time.Second
	milliseconds = time.Millisecond
)

// MaxTTL keeps the expiry time of a key within an int64 of nanoseconds.
const (
	maxTTLYears = 100
	MaxTTL      = maxTTLYears * 365 * 24 * time.Hour
)

// timeFormat says how an argument or a reply states an expiry time.
type timeFormat struct {
	unit time.Duration
	// isAbsolute means a Unix time instead of a TTL.
	isAbsolute bool
}

var (
	relativeSeconds      = timeFormat{unit: seconds}
	relativeMilliseconds = timeFormat{unit: milliseconds}
	unixSeconds          = timeFormat{unit: seconds, isAbsolute: true}
	unixMilliseconds     = timeFormat{unit: milliseconds, isAbsolute: true}
)

// resolveWallTime takes the WallTime of a read or write. Only a script sets that, because its log time stands still.
func resolveWallTime(wallTime int64) int64 {
	if wallTime == 0 {
		return time.Now().UnixMilli()
	}
	return wallTime
}

// parseTTL parses an expiry argument of the named command. It returns 0 for a time that is not in the future.
// For a Unix time it sets write.UnixExpiry.
func (f timeFormat) parseTTL(write *kv.Command, commandName, argument []byte) (time.Duration, error) {
	count, err := parseInteger(argument)
	// Around this bound, Redis finds that the expiry time overflows.
	if maxCount := math.MaxInt64 / 2 / f.unit.Milliseconds(); count > maxCount || count < -maxCount {
		return 0, newExpireTimeError(commandName)
	}
	ttlMilliseconds := count * f.unit.Milliseconds()
	if f.isAbsolute {
		write.UnixExpiry = ttlMilliseconds
		ttlMilliseconds -= resolveWallTime(write.WallTime)
	}
	if ttlMilliseconds > MaxTTL.Milliseconds() {
		return 0, fmt.Errorf("%w: %d exceeds the maximum of %d years", newExpireTimeError(commandName), count, maxTTLYears)
	}
	return time.Duration(max(ttlMilliseconds, 0)) * milliseconds, err
}

// parsePositiveTime is parseTTL for an argument that must be positive. Only a Unix time can give 0.
func (f timeFormat) parsePositiveTime(write *kv.Command, commandName, argument []byte) (time.Duration, error) {
	if count, isValid := resp.ParseInteger(argument); isValid && count <= 0 {
		return 0, newExpireTimeError(commandName)
	}
	return f.parseTTL(write, commandName, argument)
}

func newExpireTimeError(commandName []byte) error {
	return fmt.Errorf("invalid expire time in '%s' command", bytes.ToLower(commandName))
}

// expiryOption is EX, PX, EXAT or PXAT. As in Redis, it may be repeated, and only the last time counts or has to be valid.
type expiryOption struct {
	format timeFormat
	text   []byte
}

var expiryOptionFormats = [...]struct {
	name   string
	format timeFormat
}{{"ex", relativeSeconds}, {"px", relativeMilliseconds}, {"exat", unixSeconds}, {"pxat", unixMilliseconds}}

func (o *expiryOption) isSet() bool { return o.format.unit != 0 }

// acceptOption reports whether name is one of the four options, and no other of them has preceded it.
func (o *expiryOption) acceptOption(name, value []byte) bool {
	for _, option := range expiryOptionFormats {
		if isKeyword(name, option.name) && (!o.isSet() || o.format == option.format) {
			o.format, o.text = option.format, value
			return true
		}
	}
	return false
}

func (o *expiryOption) parseTTL(write *kv.Command, commandName []byte) (time.Duration, error) {
	return o.format.parsePositiveTime(write, commandName, o.text)
}

func newTTLReader(format timeFormat) readFunc {
	return func(output []byte, state *kv.State, r *session.Request) []byte {
		ttl, found := state.GetTTL(r.Arguments[0])
		switch {
		case !found:
			return resp.AppendInteger(output, -2)
		case ttl == kv.NoTTL:
			return resp.AppendInteger(output, -1)
		}
		// Expiry times are rounded up to a millisecond, and the reply must not exceed the TTL that was set.
		count, unit := ttl.Milliseconds(), format.unit.Milliseconds()
		if format.isAbsolute {
			count = cmp.Or(state.GetUnixExpiry(r.Arguments[0]), count+resolveWallTime(r.WallTime))
		}
		return resp.AppendInteger(output, (count+unit/2)/unit)
	}
}

func answerTime(_ *connection, output []byte, _ [][]byte) ([]byte, error) {
	return appendTime(output, time.Now()), nil
}

func appendTime(output []byte, now time.Time) []byte {
	return resp.AppendCommand(output, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/int(time.Microsecond)))
}
