package raft

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// taggedMessageFields follow the positional fields of every message from TaggedProtocolVersion on.
// They are zero in a message from or to a peer of an earlier version.
var taggedMessageFields = wire.TaggedFields[Message]{}
