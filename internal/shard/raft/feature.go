package raft

import (
	"errors"
	"fmt"
	"math"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// FeatureVersion says what the log of a shard may hold, and which rules all of its members follow.
// The leader raises it once every member has reported support. Within an epoch it never falls.
// A member whose build is older receives no entries and counts in no commit.
type FeatureVersion uint32

// The values are part of the disk and peer formats.
const (
	// FeatureVersionBase is that of a new shard, and of the builds that report no version.
	FeatureVersionBase FeatureVersion = iota
	// FeatureVersionRegistry means that every member speaks protocol version 3 and keeps the Registry.
	FeatureVersionRegistry
	// FeatureVersionConfirmedCommits means that no member applies an entry before it is confirmed.
	FeatureVersionConfirmedCommits
	// Version 3 is reserved, because an unreleased build gave it another meaning.
	_
	// FeatureVersionTransactions means that every member keeps key revisions and applies transactions.
	FeatureVersionTransactions
	// FeatureVersionCorrections means that every member has the corrections of release 0.5.0 to the protocol and to the effects of entries.
	FeatureVersionCorrections
	// FeatureVersionCuts means that every member has the protocol and the effects of entries of release 0.6.0.
	FeatureVersionCuts
	// NewestFeatureVersion is the version that this build supports.
	NewestFeatureVersion FeatureVersion = iota - 1
)

// Features of one release share a version.
const (
	// FeatureVersionPayments means that every member applies authorizations, and keeps limits and holds.
	FeatureVersionPayments = FeatureVersionTransactions
	// FeatureVersionRedisCommands means that every member stores hashes, and applies the effects of scripts.
	FeatureVersionRedisCommands = FeatureVersionTransactions
	// FeatureVersionFeed means that every member keeps the change feed.
	FeatureVersionFeed = FeatureVersionTransactions
	// FeatureVersionAdaptivePromise means that every member accepts promises shorter than the election timeout.
	FeatureVersionAdaptivePromise = FeatureVersionTransactions
	// FeatureVersionConfiguration means that every member decodes layouts that name a configuration group.
	FeatureVersionConfiguration = FeatureVersionTransactions
	// FeatureVersionMoves adds the slot table and the steps that change it.
	FeatureVersionMoves = FeatureVersionTransactions
	// FeatureVersionPinnedIDs means that every member remembers the request IDs that changed a hold for as long as that hold.
	FeatureVersionPinnedIDs = FeatureVersionCuts
	// FeatureVersionSealedIDs means that every member keeps old request IDs in files.
	FeatureVersionSealedIDs = FeatureVersionCuts
	// FeatureVersionDelegatedTransfers means that every member accepts a snapshot from a follower that its leader has chosen.
	FeatureVersionDelegatedTransfers = FeatureVersionCuts
	// FeatureVersionImports means that every member applies the numbered writes of an import.
	FeatureVersionImports = FeatureVersionCuts
	// FeatureVersionMoveTail means that every member keeps the last effects of a slot move, and that its leaders take runs of steps.
	FeatureVersionMoveTail = FeatureVersionCuts
	// PreviousReleaseFeatureVersion is the newest version of the release from which a rolling upgrade is supported.
	PreviousReleaseFeatureVersion = FeatureVersionConfirmedCommits
)

// ErrFeatureVersion is the class of the refusals that an upgrade resolves.
var ErrFeatureVersion = errors.New("unsupported feature version")

func readFeatureVersion(reader *wire.Reader) FeatureVersion {
	return FeatureVersion(reader.ReadBounded(math.MaxUint32))
}

// CheckSupport returns an error if a build that supports v cannot hold a log of version required.
func (v FeatureVersion) CheckSupport(required FeatureVersion) error {
	if v >= required {
		return nil
	}
	return fmt.Errorf("%w: the shard's log has feature version %d, and the node's build supports only %d: run a newer release of leasekv on it",
		ErrFeatureVersion, required, v)
}

// GetFeatureVersion returns the committed feature version. Only that one may be relied on.
func (n *localNode) GetFeatureVersion() FeatureVersion {
	return n.log.registries.getValueAt(n.log.commit).FeatureVersion
}

// CheckFeatureSupport returns an error while this build is too old for the log of the last leader.
func (c *Core) CheckFeatureSupport() error {
	return c.config.FeatureVersion.CheckSupport(c.leaderFeatureVersion)
}

// acceptLeaderVersion reports whether this build can follow the sender of an append.
func (c *Core) acceptLeaderVersion(message *Message) bool {
	isSupported := message.Append.FeatureVersion <= c.config.FeatureVersion
	previous := c.leaderFeatureVersion
	if c.leaderFeatureVersion = message.Append.FeatureVersion; !isSupported && message.Append.FeatureVersion != previous {
		c.emitEvent(EventUpgradeRequired, message.From)
	}
	return isSupported
}

// acceptFollowerVersion records the version in a follower's response, and reports whether it
// suffices for this log. A build of FeatureVersionBase cannot tell that by itself.
func (l *leaderState) acceptFollowerVersion(follower *progress, version FeatureVersion) bool {
	isSupported := version >= l.log.getRegistry().FeatureVersion
	if !isSupported {
		// A follower that is not responsive is sent no snapshot, and is no target of a transfer.
		follower.lastResponse = beginning
	}
	follower.featureVersion, follower.hasFeatureVersion = version, true
	return isSupported
}

// isUpgradeRequired reports whether follower is known to run a build that is too old for this log.
func (l *leaderState) isUpgradeRequired(follower *progress) bool {
	return follower.hasFeatureVersion && follower.featureVersion < l.log.getRegistry().FeatureVersion
}

// raiseFeatureVersion appends the highest version that all members, learners included, support.
// The membership must be committed, or a member that lacks the version could return to it.
func (l *leaderState) raiseFeatureVersion() {
	registry, version := l.log.getRegistry(), l.config.FeatureVersion
	if version <= registry.FeatureVersion || l.log.commit < max(l.firstIndex, l.log.getMembershipIndex()) || l.transfer.target != None {
		return
	}
	for _, follower := range l.followers {
		if version = min(version, follower.featureVersion); version <= registry.FeatureVersion || !l.isResponsive(follower) {
			return
		}
	}
	registry.FeatureVersion = version
	l.appendRegistry(registry)
	l.emitEvent(EventFeatureVersionRaised, None)
}
