package server

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/writepolicy"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// readDeadlineClock returns the milliseconds since the host booted, including any suspend.
func readDeadlineClock() int64 { return time.Duration(clock.System{}.ReadBoot()).Milliseconds() }

func answerClientDeadline(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	deadline, err := strconv.ParseInt(string(arguments[2]), 10, 64)
	if err != nil || deadline < 0 {
		return nil, fmt.Errorf("time %s of CLIENT DEADLINE must be a non-negative 64-bit integer", quoteArgument(arguments[2]))
	}
	c.setDeadline(deadline)
	return resp.AppendInteger(output, readDeadlineClock()), nil
}

func (c *connection) setDeadline(milliseconds int64) {
	if c.deadlineMilliseconds = milliseconds; c.node != nil {
		c.node.SetDeadline(c.getDeadline())
	}
}

func (c *connection) getDeadline() clock.Instant {
	return clock.Instant(min(c.deadlineMilliseconds, math.MaxInt64/int64(time.Millisecond))) * clock.Instant(time.Millisecond)
}

// checkArrival refuses a write whose request ID may have expired. It ends the connection, so that no later write overtakes it.
func (c *connection) checkArrival(write *kv.Command) error {
	if len(write.RequestID) == 0 {
		return nil
	}
	err := writepolicy.CheckWrite(&writepolicy.Write{Class: writepolicy.Payment, Deadline: c.getDeadline()}, writepolicy.Conditions{Now: clock.System{}.ReadBoot()})
	if err == nil {
		return nil
	}
	c.isEnding = true
	return codedError("TRYAGAIN " + err.Error())
}
