package kv

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// A key expires by log time alone. If a client has stated its expiry as a Unix time, the key also stores that time, in
// milliseconds, for EXPIRETIME and for GT and LT. It is the last attribute, behind those of a Balance, which are 0 for
// a value that is no integer. 0 stands for none.

// opUnixExpiry is followed by Command.UnixExpiry as a varint, and by the encoding of the rest of that command.
const opUnixExpiry Op = 69

// UnixExpiryVersion is the feature version that Command.UnixExpiry needs.
const UnixExpiryVersion = raft.FeatureVersionCorrections

func (op Op) usesUnixExpiry() bool {
	return op == OpSet || op == OpSetBalance || op == OpExpire || op == OpGetEx
}

// selectUnixExpiry returns the Unix time that a key stores after command has set its TTL.
func (s *State) selectUnixExpiry(command *Command) int64 {
	if command.TTL <= 0 || !s.hasExtendedRecords() {
		return 0
	}
	return command.UnixExpiry
}

func decodeUnixExpiry(attributes []byte) int64 {
	reader := wire.NewReader(attributes)
	if new(Balance).readAttributes(&reader); reader.Len() == 0 {
		return 0
	}
	return readAmount(&reader)
}

func (l *keyLookup) getUnixExpiry() int64 {
	if !l.isLive || l.record.expiry == noExpiry || l.ignoresExtendedAttributes {
		return 0
	}
	return decodeUnixExpiry(l.record.getAttributes())
}

// replaceUnixExpiry returns c with attributes that are appended to buffer.
func (c *keyContents) replaceUnixExpiry(buffer []byte, unixExpiry int64) keyContents {
	replaced := *c
	if balance, isInteger := c.decodeBalance(); unixExpiry != 0 {
		buffer = wire.AppendUint(balance.appendAllAttributes(buffer), unixExpiry)
	} else if isInteger {
		buffer = balance.appendAttributes(buffer)
	}
	replaced.attributes = buffer
	return replaced
}

// GetUnixExpiry returns the Unix time in milliseconds with which a client has set the expiry of key, or 0.
func (s *State) GetUnixExpiry(key []byte) int64 {
	lookup := s.keys.findKey(key)
	return lookup.getUnixExpiry()
}
