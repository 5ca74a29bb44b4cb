package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/wire"
)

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
)

const (
	// MaxPayloadSize bounds the payload of a frame.
	MaxPayloadSize = 4 << 20
	// maxHandshakeSize bounds the payload of a frame before the peer is identified.
	maxHandshakeSize = 1 << 10
	// A frame is its channel (1 byte), the size of its payload (4 bytes, little-endian) and the payload.
	frameHeaderSize = 5
)

func appendFrame(buffer []byte, channel Channel, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(channel)), uint32(len(payload)))
	return append(buffer, payload...)
}

// parseFrame returns the first frame of input and its encoded size, which is 0 if it is incomplete.
func parseFrame(input []byte, maxPayloadSize int) (channel Channel, payload []byte, size int, err error) {
	if len(input) < frameHeaderSize {
		return 0, nil, 0, nil
	}
	channel, payloadSize := Channel(input[0]), binary.LittleEndian.Uint32(input[1:])
	switch {
	case channel < channelHello || channel > ChannelLayouts:
		return 0, nil, 0, fmt.Errorf("%w: unknown channel %d, so this is not the leasekv peer protocol", wire.ErrMalformed, channel)
	case payloadSize > uint32(maxPayloadSize):
		return 0, nil, 0, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", wire.ErrMalformed, payloadSize, maxPayloadSize)
	case len(input) < frameHeaderSize+int(payloadSize):
		return 0, nil, 0, nil
	}
	size = frameHeaderSize + int(payloadSize)
	return channel, input[frameHeaderSize:size:size], size, nil
}
