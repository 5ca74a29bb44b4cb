package kv

import (
	"cmp"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ExactRetentionVersion is the feature version that Command.HasExactRetention needs.
const ExactRetentionVersion = raft.FeatureVersionRegistry

// AuthorizationVersion is the feature version of the operations from OpTrackedDebit on, and of the data that they store.
const AuthorizationVersion = raft.FeatureVersionAuthorizations

// SelectEncoding gives a debit or credit the newest behavior that a shard of version supports.
func (c *Command) SelectEncoding(version raft.FeatureVersion) {
	if c.HasExactRetention = version >= ExactRetentionVersion; c.Op == OpDebit && version >= AuthorizationVersion {
		c.Op = OpTrackedDebit
	}
}

// UpdateEncoding is SelectEncoding for a value of AppendCommand. The encodings differ only in their first byte.
func UpdateEncoding(encoded []byte, version raft.FeatureVersion) {
	encodedOp := PeekOp(encoded)
	command := Command{Op: cmp.Or(baseOps[encodedOp], encodedOp)}
	command.SelectEncoding(version)
	encoded[0] = byte(command.getEncodedOp())
}

// GetRequiredVersion returns the feature version from which every member of a shard can restore a snapshot of s.
func (s *State) GetRequiredVersion() raft.FeatureVersion { return s.requiredVersion }

// GetRequiredVersion returns the feature version from which every member of a shard can apply
// command, a value of AppendCommand. For an unknown operation it returns a version that no shard has.
func GetRequiredVersion(command []byte) raft.FeatureVersion {
	encodedOp := PeekOp(command)
	if baseOp := baseOps[encodedOp]; baseOp != 0 {
		return max(getOperation(baseOp).version, ExactRetentionVersion)
	}
	if operation := getOperation(encodedOp); operation.execute != nil {
		return operation.version
	}
	return raft.NewestFeatureVersion + 1
}
