package raft

import (
	"math"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// taggedMessageFields follow the positional fields of every message from TaggedProtocolVersion on.
// They are zero in a message from or to a peer of an earlier version.
var taggedMessageFields = wire.TaggedFields[Message]{
	wire.NewUintField(1, maxPromiseDuration, func(m *Message) *time.Duration { return &m.RequestedPromise }),
	wire.NewEncodedField(6, func(m *Message) **CommitSummary { return &m.SenderCommit }, appendCommitSummary, readCommitSummary),
	wire.NewEncodedField(7, func(m *Message) **CommitSummary { return &m.ConflictingCommit }, appendCommitSummary, readCommitSummary),
	wire.NewUintField(12, math.MaxUint64, func(m *Message) *GrantID { return &m.Grant }),
}
