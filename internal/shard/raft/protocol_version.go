package raft

// ProtocolVersion selects the encoding of messages. Nodes of different releases share a shard during an upgrade.
type ProtocolVersion uint64

const (
	// OldestProtocolVersion is the lowest that this build speaks.
	OldestProtocolVersion ProtocolVersion = iota + 1
	// knownCommitProtocolVersion adds Message.Committed.
	knownCommitProtocolVersion
	// ChecksumProtocolVersion adds checksums of frames and entries, the majority's state hash, the History,
	// the Registry, confirmed commits, latency reports, precedences and copies of logs.
	ChecksumProtocolVersion

	// NewestProtocolVersion is the highest that this build speaks.
	NewestProtocolVersion = ChecksumProtocolVersion
)

// HasHistory reports whether messages, hints and layouts carry a History in version v.
func (v ProtocolVersion) HasHistory() bool { return v >= ChecksumProtocolVersion }
