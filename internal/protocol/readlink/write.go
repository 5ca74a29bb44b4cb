package readlink

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// MaxWriteSize bounds Write.Command, so that its encoding has at most MaxCommandSize bytes.
const MaxWriteSize = MaxCommandSize / 2

// Write is a command with a request ID. The writes of one Tag.Channel execute in their order, and none does after a
// declined one. A channel ends when another with a higher number has a write for the same shard.
type Write struct {
	// Deadline is that of CLIENT DEADLINE, in whole milliseconds, or 0.
	Deadline time.Duration
	// User is empty unless a gateway sends the write for a client.
	User []byte
	// Command is in RESP. If it is empty, the reply only says whether a write would be accepted.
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
