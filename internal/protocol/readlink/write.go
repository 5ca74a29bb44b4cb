package readlink

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// MaxWriteSize bounds Write.Command, so that its encoding has at most MaxCommandSize bytes.
const MaxWriteSize = MaxCommandSize / 2

// ProbeNumber is the Tag.Number of every probe. Other requests have the numbers below it, in rotation.
const ProbeNumber = 1 << 30

// Write is a command with a request ID. The writes of one Tag.Channel execute in their order, and none does after a
// declined one. A channel begins with a probe, which ends any other for its token, and numbers its writes from 0.
type Write struct {
	// Deadline is that of CLIENT DEADLINE, in whole milliseconds, or 0.
	Deadline time.Duration
	// User is empty unless a gateway sends the write for a client.
	User []byte
	// Command is in RESP. It is empty in a probe, whose reply says whether a write would be accepted.
	Command []byte
}

// AppendWrite appends the Request.Command of OperationWrite.
func AppendWrite(output []byte, deadline time.Duration, user string, command []byte) []byte {
	return append(wire.AppendBytes(wire.AppendUint(output, deadline.Milliseconds()), user), command...)
}

// ParseWrite returns a Write that aliases data.
func ParseWrite(data []byte) (Write, error) {
	reader := wire.NewReader(data)
	write := Write{Deadline: time.Duration(reader.ReadBounded(uint64(math.MaxInt64/time.Millisecond))) * time.Millisecond, User: reader.ReadBytes()}
	write.Command = reader.ReadFixed(reader.Len())
	return write, reader.Finish()
}

// IsWriteCommand reports whether a gateway accepts a Write with this command name, in upper or lower case.
func IsWriteCommand[T resp.Text](name T) bool {
	switch string(name) {
	case "debit", "DEBIT", "credit", "CREDIT", "authorize", "AUTHORIZE", "capture", "CAPTURE", "void", "VOID", "setlimit", "SETLIMIT":
		return true
	}
	return false
}
