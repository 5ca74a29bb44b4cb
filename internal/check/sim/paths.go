package sim

import (
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// Path names a branch of the system, or a fault, whose occurrences the simulator counts.
type Path string

const (
	pathReadByLease           Path = "client/read-by-lease"
	pathReadByQuorum          Path = "client/read-by-quorum"
	pathReadAfterRenewal      Path = "client/read-after-renewal"
	pathReadByNextWrite       Path = "client/read-confirmed-by-next-write"
	pathWriteBehindRefusal    Path = "client/write-behind-refused-write"
	pathReadAfterPendingEntry Path = "client/read-after-pending-entry"
	pathReadWithoutLeader     Path = "client/read-without-leader"
	pathReadTimedOut          Path = "client/read-timed-out"
	pathWaitingReadRedirected Path = "client/waiting-read-redirected"
	pathLeaseEndedDuringRead  Path = "client/lease-ended-between-fetch-and-check"
	pathWriteAcknowledged     Path = "client/write-acknowledged"
	pathWriteUncertain        Path = "client/write-uncertain"
	pathAcceptedWriteRefused  Path = "client/accepted-write-refused"
	pathRequestIDRepeated     Path = "client/request-id-repeated-in-log"
	pathLearnerAdded          Path = "membership/learner-added"
	pathLearnerPromoted       Path = "membership/learner-promoted"
	pathRemovalAnnounced      Path = "membership/removal-announced"
	pathMemberRemoved         Path = "membership/member-removed"
	pathRankedSuccessor       Path = "membership/transfer-to-ranked-successor"
	// This is too rare to be required of a short sweep. A script reaches it.
	pathLearnerElected Path = "membership/learner-elected"

	pathHoldersCutAfterRollback Path = "fault/holders-cut-after-rollback"
	pathSnapshotOfSeveralChunks Path = "replica/snapshot-of-several-chunks"
	pathCrashInsideDiskJob      Path = "storage/crash-inside-disk-job"
	pathExitOnDiskError         Path = "storage/exit-on-disk-error"
	pathExitDuringOpen          Path = "storage/exit-during-open"
	// These three are log messages of package storage.
	pathTornBatchTruncated Path = "storage/truncating-a-torn-batch"
	pathDamageFound        Path = "storage/the-node-must-recover-from-its-peers"
	pathFileSetAside       Path = "storage/setting-a-file-aside"
)

func getEventPath(kind raft.EventKind) Path { return Path("raft/" + kind) }

func getFaultPath(injected fault) Path { return Path("fault/" + injected.name) }

func (c *cluster) countPath(path Path) { c.paths[path]++ }

// listRequiredPaths returns the paths that a sweep must reach to mean anything.
func listRequiredPaths() []Path {
	paths := []Path{
		pathReadByLease, pathReadByQuorum, pathReadAfterRenewal, pathReadTimedOut, pathWaitingReadRedirected, pathLeaseEndedDuringRead,
		pathReadPassedDeferred, pathDeferredReadRefused,
		pathReadAfterPendingEntry, pathReadWithoutLeader, pathLeaderlessReadInTime, pathReadByBoundedQuery,
		pathWriteAcknowledged, pathWriteUncertain, pathAcceptedWriteRefused, pathRequestIDRepeated, pathReadByNextWrite, pathWriteBehindRefusal,
		pathMemoryExhaustedInTransfer, pathFollowerMemoryReported, pathRequestIDExpired,
		pathLearnerAdded, pathLearnerPromoted, pathMemberRemoved, pathRemovalAnnounced, pathRankedSuccessor, pathSnapshotOfSeveralChunks, pathCaughtUpUnderWrites,
		pathCrashInsideDiskJob, pathExitOnDiskError, pathExitDuringOpen, pathTornBatchTruncated, pathDamageFound, pathFileSetAside,
		pathHoldersCutAfterRollback, pathClientLeaseAccepted, pathStaleLeaseDeclined,
	}
	for _, kind := range []raft.EventKind{
		raft.EventPreVoteStarted, raft.EventCampaignStarted, raft.EventElectionWon, raft.EventVoteRefusedByPromise, raft.EventEntriesCopied,
		raft.EventReleaseForTransfer, raft.EventReleaseWithoutQuorum, raft.EventReleaseOnHigherTerm, raft.EventReleaseAfterCrash,
		raft.EventLateAppendIgnored, raft.EventTransferAbandoned, raft.EventDiskStalled, raft.EventAppendRejected, raft.EventLogTruncated,
		raft.EventSnapshotTaken, raft.EventSnapshotInstalled, raft.EventRecoveryStarted, raft.EventAcknowledgedEntriesLost,
		raft.EventFeatureVersionRaised, raft.EventUpgradeRequired, raft.EventDirectorySuperseded, raft.EventDirectoryRefused,
		raft.EventRecoveryRequested, raft.EventRecoveryFinished, raft.EventMembershipChanged, raft.EventDriftExceeded,
		raft.EventEntriesRelayed, raft.EventConfirmedByPeers, replica.EventStoredLogRead, replica.EventAnsweredDuringLoad,
		replica.EventTransferDelegated, replica.EventDelegationFailed,
	} {
		paths = append(paths, getEventPath(kind))
	}
	paths = append(paths, divergencePaths...)
	paths = append(paths, leadershipPaths...)
	paths = append(paths, transactionPaths...)
	paths = append(paths, feedPaths...)
	paths = append(paths, sealedPaths...)
	paths = append(paths, programPaths...)
	paths = append(paths, unixExpiryPaths...)
	paths = append(paths, listPaymentPaths()...)
	for _, injected := range slices.Concat(faults, sealedFaults) {
		paths = append(paths, getFaultPath(injected))
	}
	return append(paths, majorityLossPaths...)
}
