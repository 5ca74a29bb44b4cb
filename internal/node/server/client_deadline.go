package server

import (
	"fmt"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// readDeadlineClock returns the milliseconds since the host booted, including any suspend.
func readDeadlineClock() int64 { return time.Duration(clock.System{}.ReadBoot()).Milliseconds() }

func answerClientDeadline(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	deadline, err := strconv.ParseInt(string(arguments[2]), 10, 64)
	if err != nil || deadline < 0 {
		return nil, fmt.Errorf("time %s of CLIENT DEADLINE must be a non-negative 64-bit integer", quoteArgument(arguments[2]))
	}
	c.deadlineMilliseconds = deadline
	return resp.AppendInteger(output, readDeadlineClock()), nil
}

// checkDeadline refuses a write whose request ID may have expired. It ends the connection, so that no later write overtakes it.
func (c *connection) checkDeadline(write *kv.Command) error {
	if len(write.RequestID) == 0 || c.deadlineMilliseconds == 0 || readDeadlineClock() < c.deadlineMilliseconds {
		return nil
	}
	c.isEnding = true
	return codedError("TRYAGAIN the request arrived after its CLIENT DEADLINE")
}
