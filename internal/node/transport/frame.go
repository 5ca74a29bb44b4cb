package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

var errChecksum = errors.New("checksum mismatch, so the network or a machine's memory has damaged data")

// Channel says which layer a frame belongs to.
type Channel uint8

// The channels. The first frame in each direction is a hello or a refusal.
const (
	channelHello Channel = iota + 1
	// channelRefusal carries the cause as text.
	channelRefusal
	// ChannelRaft is accepted only from nodes of the same shard.
	ChannelRaft
	ChannelHints
	ChannelLayouts
	// channelAck has no payload (liveness.go).
	channelAck
	ChannelHistories
	ChannelBatches
	ChannelSlots
	// ChannelUsers needs raft.UsersProtocolVersion.
	ChannelUsers
)

const (
	// MaxPayloadSize bounds the payload of a frame.
	MaxPayloadSize = 4 << 20
	// maxHandshakeSize bounds the payload of a frame before the peer is identified.
	maxHandshakeSize = 1 << 10
	// A frame's header is its channel (1 byte) and the size of its payload (4 bytes, little-endian).
	frameHeaderSize = 5
	// checksumFlag, in the channel byte, means that the header and the payload are each followed by their
	// checksum. The first keeps a damaged size from making the receiver wait for bytes that never come.
	checksumFlag = 0x80
	// helloChecksumMarker precedes the checksum at the end of a hello, whose frame every version must be able
	// to parse. With the marker, a damaged version number cannot turn the verification off.
	helloChecksumMarker = "crc32c"
)

// AppendFrame appends a frame of a connection that has negotiated version, or 0 during the handshake.
func AppendFrame(buffer []byte, channel Channel, payload []byte, version raft.ProtocolVersion) []byte {
	if version == 0 {
		return appendFrame(buffer, channel, payload)
	}
	buffer = appendFrameHeader(buffer, channel|checksumFlag, len(payload))
	buffer = wire.AppendChecksum(buffer, wire.ComputeChecksum(0, buffer[len(buffer)-frameHeaderSize:]))
	return wire.AppendChecksum(append(buffer, payload...), wire.ComputeChecksum(0, payload))
}

// appendFrame appends a frame without checksums.
func appendFrame(buffer []byte, channel Channel, payload []byte) []byte {
	return append(appendFrameHeader(buffer, channel, len(payload)), payload...)
}

func appendFrameHeader(buffer []byte, channel Channel, payloadSize int) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, byte(channel)), uint32(payloadSize))
}

// ParseFrame returns the first frame of input and its encoded size, which is 0 if it is incomplete.
func ParseFrame(input []byte, version raft.ProtocolVersion) (channel Channel, payload []byte, size int, err error) {
	if len(input) < frameHeaderSize {
		return 0, nil, 0, nil
	}
	channel, payloadSize := Channel(input[0]), binary.LittleEndian.Uint32(input[1:])
	maxPayloadSize, checksumSize := uint32(MaxPayloadSize), 0
	if version == 0 {
		maxPayloadSize = maxHandshakeSize
	}
	// The sender of a refusal has negotiated no version.
	hasChecksums := version != 0 && channel != channelRefusal
	if hasChecksums {
		channel, checksumSize = channel&^checksumFlag, wire.ChecksumSize
	}
	start := frameHeaderSize + checksumSize
	end := start + int(payloadSize)
	switch size = end + checksumSize; {
	case channel < channelHello || channel > ChannelUsers:
		return 0, nil, 0, fmt.Errorf("%w: unknown channel %d, so this is not the leasekv peer protocol", wire.ErrMalformed, channel)
	case payloadSize > maxPayloadSize:
		return 0, nil, 0, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", wire.ErrMalformed, payloadSize, maxPayloadSize)
	case len(input) < start:
		return 0, nil, 0, nil
	case hasChecksums && !hasValidChecksum(input[:start]):
		return 0, nil, 0, fmt.Errorf("%w: a frame header", errChecksum)
	case len(input) < size:
		return 0, nil, 0, nil
	case hasChecksums && !hasValidChecksum(input[start:size]):
		return 0, nil, 0, fmt.Errorf("%w: a frame of %d bytes on channel %d", errChecksum, payloadSize, channel)
	}
	return channel, input[start:end:end], size, nil
}

// hasValidChecksum reports whether data ends with the checksum of its other bytes.
func hasValidChecksum(data []byte) bool {
	reader := wire.NewReader(data)
	covered := reader.ReadFixed(len(data) - wire.ChecksumSize)
	return reader.ReadChecksum() == wire.ComputeChecksum(0, covered) || defect.NoFrameChecksum
}

// appendHelloChecksum completes payload, which holds the fields of a hello.
func appendHelloChecksum(payload []byte) []byte {
	payload = append(payload, helloChecksumMarker...)
	return wire.AppendChecksum(payload, wire.ComputeChecksum(0, payload))
}

// decodeVerifiedHello verifies the checksum of a hello. One of an unsupported version may have none, and is
// decoded so that the refusal names the versions.
func decodeVerifiedHello(payload []byte) (hello, error) {
	fields, hasChecksum := bytes.CutSuffix(payload[:max(0, len(payload)-wire.ChecksumSize)], []byte(helloChecksumMarker))
	if hasChecksum && hasValidChecksum(payload) {
		return decodeHello(fields)
	}
	decoded, err := decodeHello(payload)
	if hasChecksum || decoded.versions.highest >= raft.OldestProtocolVersion {
		return hello{}, fmt.Errorf("%w: the hello", errChecksum)
	}
	return decoded, err
}
