// Package readlink holds the frames of a read link: a connection to a machine's gateway, which answers reads for all
// leaders of that machine from their memory, in any order (docs/internals/shared-reads.md). The gateway keeps no
// state between frames. Integers are little endian.
package readlink

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// Version is the last argument of the command that turns a connection into a read link.
const Version = "1"

// ListUpgradeArguments returns that command. Frames follow its reply.
func ListUpgradeArguments() []string { return []string{"CLIENT", "READLINK", Version} }

const (
	// MaxCommandSize bounds Request.Command, and maxPayloadSize Reply.Payload.
	MaxCommandSize = 4 << 10
	maxPayloadSize = 1 << 20
	// MaxUnsentSize is the size of the unsent frames from which a link takes no further read or value.
	MaxUnsentSize = 1 << 20

	requestHeaderSize, replyHeaderSize = 24, 12
	// A header begins with the size of the bytes after it in sizeBits, and the Operation or Status above them.
	sizeBits = 24
)

// Operation selects the reply to a request. A gateway declines those that it does not know.
type Operation uint8

// The values of Operation are part of the protocol. The reply to OperationProbe is that to CLIENT LEASE.
const (
	OperationNone Operation = iota
	OperationProbe
	OperationGet
	OperationMGet
	OperationExists
	OperationLength
	OperationBalance
	// OperationWrite has a result of AppendWrite as its command.
	OperationWrite
)

// FindOperation returns the Operation of a command name in upper or lower case, or OperationNone.
func FindOperation[T resp.Text](name T) Operation {
	switch string(name) {
	case "get", "GET":
		return OperationGet
	case "mget", "MGET":
		return OperationMGet
	case "exists", "EXISTS":
		return OperationExists
	case "strlen", "STRLEN":
		return OperationLength
	case "balance", "BALANCE":
		return OperationBalance
	}
	return OperationNone
}

// Status is the outcome of a request.
type Status uint8

const (
	// StatusAnswered means that Reply.Payload is the result.
	StatusAnswered Status = iota
	// StatusDeclined means that this request must go to the node.
	StatusDeclined
	// StatusUnavailable means that the gateway cannot answer any request for the node at present.
	StatusUnavailable
	// StatusUncertain means that a write may or may not take effect.
	StatusUncertain
	// StatusBusy means that an overload kept the gateway from answering this read. The node would answer no sooner.
	StatusBusy
)

// ProcessToken is a random number, other than 0, that identifies one process of a node.
type ProcessToken uint64

// Tag is chosen by the sender of a request, and returned in its reply.
type Tag struct{ Channel, Number uint32 }

// Request is a read, or a probe, for the node that has Token.
type Request struct {
	Tag
	Token     ProcessToken
	Operation Operation
	// Window is that of CLIENT LEASE ON, in whole microseconds. The sender of a read always times the lease.
	Window time.Duration
	// Command is the read in RESP. It is empty for OperationProbe.
	Command []byte
}

// FitsBehind reports whether a link with unsentSize bytes of output takes r. Reads leave room for writes.
func (r *Request) FitsBehind(unsentSize int) bool {
	return r.Operation == OperationProbe || unsentSize < MaxUnsentSize/2 || r.Operation == OperationWrite && unsentSize < MaxUnsentSize
}

// Reply answers the request that had Tag.
type Reply struct {
	Tag
	Status Status
	// Payload is one reply in RESP3, or empty.
	Payload []byte
}

func appendHeader(output []byte, size int, kind uint8, tag Tag) []byte {
	output = binary.LittleEndian.AppendUint32(output, uint32(size)|uint32(kind)<<sizeBits)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(output, tag.Channel), tag.Number)
}

// parseHeader returns a frameSize of 0 if the frame is incomplete.
func parseHeader(input []byte, headerSize, maxSize int) (kind uint8, tag Tag, frameSize int, err error) {
	if len(input) < headerSize {
		return 0, tag, 0, nil
	}
	word := binary.LittleEndian.Uint32(input)
	size := int(word % (1 << sizeBits))
	if size > maxSize {
		return 0, tag, 0, fmt.Errorf("%w: a frame of a read link has %d bytes after its header, the maximum is %d", resp.ErrProtocol, size, maxSize)
	}
	if len(input) < headerSize+size {
		return 0, tag, 0, nil
	}
	return uint8(word >> sizeBits), Tag{binary.LittleEndian.Uint32(input[4:]), binary.LittleEndian.Uint32(input[8:])}, headerSize + size, nil
}

// AppendRequest requires that request.Command has at most MaxCommandSize bytes.
func AppendRequest(output []byte, request *Request) []byte {
	output = appendHeader(output, len(request.Command), uint8(request.Operation), request.Tag)
	output = binary.LittleEndian.AppendUint32(output, uint32(request.Window.Microseconds()))
	return append(binary.LittleEndian.AppendUint64(output, uint64(request.Token)), request.Command...)
}

// ParseRequest sets request, whose Command aliases input. size is 0 unless input begins with a complete and valid frame.
func ParseRequest(input []byte, request *Request) (size int, err error) {
	kind, tag, size, err := parseHeader(input, requestHeaderSize, MaxCommandSize)
	if size > 0 {
		*request = Request{
			Tag: tag, Operation: Operation(kind), Window: time.Duration(binary.LittleEndian.Uint32(input[12:])) * time.Microsecond,
			Token: ProcessToken(binary.LittleEndian.Uint64(input[16:])), Command: input[requestHeaderSize:size],
		}
	}
	return size, err
}

// AppendReply appends the frame of reply.
func AppendReply(output []byte, reply *Reply) []byte {
	return append(appendHeader(output, len(reply.Payload), uint8(reply.Status), reply.Tag), reply.Payload...)
}

// ParseReply is ParseRequest for a reply.
func ParseReply(input []byte, reply *Reply) (size int, err error) {
	kind, tag, size, err := parseHeader(input, replyHeaderSize, maxPayloadSize)
	if size > 0 {
		*reply = Reply{Tag: tag, Status: Status(kind), Payload: input[replyHeaderSize:size]}
	}
	return size, err
}
