package monitor

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
)

// Every label value is an identifier from the cluster file, a version or a constant, never client data.
var (
	machineInfo = prometheus.NewDesc("leasekv_machine_info", "Identity of the supervisor; always 1.", []string{"machine", "cluster_id", "version"}, nil)

	nodeUp     = newGauge("node_up", "1 if the node responded within 1 s.")
	nodeReady  = newGauge("node_ready", "1 if the node serves reads or follows a leader.")
	nodeInfo   = newGauge("node_info", "Version of the node; always 1.", "version")
	leader     = newGauge("leader", "1 if the node leads its shard.")
	recovering = newGauge("recovering", "1 if the node must catch up before it votes.")

	availableMemory = newGauge("machine_memory_available_bytes", "Available memory under the tightest limit of the host or a cgroup.")
	requiredMemory  = newGauge("machine_memory_required_bytes", "Available memory below which the node's shard stops growing.")

	term = newGauge("term", "Raft term.")

	leaseRemaining = newGauge("lease_remaining_seconds", "Time for which the node counts as serving reads without another round.")
	commitIndex    = newGauge("commit_index", "Index of the last entry known to be committed.")
	applyLag       = newGauge("apply_lag_entries", "Committed entries that the node has not applied.")

	loopLag       = newDescription("loop_lag_seconds", "Time from the moment an iteration of the event loop was due to its end.")
	recentLoopLag = newGauge("loop_lag_recent_max_seconds", "Largest loop lag of the last 5 to 10 s.")
	syncTime      = newDescription("sync_duration_seconds", "Duration of a durable log write.")
	pendingSync   = newGauge("sync_pending_seconds", "Age of the log write in flight, or 0.")

	keyCount       = newGauge("keys", "Number of keys.")
	holdCount      = newGauge("open_holds", "Number of holds that are not captured, voided or expired.")
	requestIDCount = newGauge("request_ids", "Number of remembered request IDs.")
	idFileSize     = newGauge("request_id_file_bytes", "Disk space of the files of old request IDs.")
	idPageReads    = newCounter("request_id_page_reads_total", "Pages that were read from those files.")
	stateMemory    = newGauge("state_memory_bytes", "Memory of the keys, values and request IDs.")
	feedMemory     = newGauge("feed_memory_bytes", "Memory of the retained records of the change feed.")
	feedRetained   = newGauge("feed_retained_records", "Retained records of the change feed.")
	feedRecords    = newCounter("feed_records_total", "Records of the change feed since it began.")
	residentMemory = newGauge("resident_memory_bytes", "Resident memory of the node's process.")
	cpuTime        = newCounter("cpu_seconds_total", "CPU time of the node's process.")

	toleratedFailures = newGauge("tolerated_failures", "Further voters that the leader's shard can lose and still commit. Only caught-up voters count.")
	replicationLag    = newGauge("replication_lag_entries", "Committed entries that the follower has not confirmed to the leader.", "follower")
	clockDrift        = newGauge("clock_drift_ratio", "Measured rate of the follower's clock relative to the leader's, minus 1.", "follower")
	stateDiverged     = newGauge("state_diverged", "1 if the follower's state hash differs from the leader's at one index.", "follower")

	campaigns    = newCounter("campaigns_total", "Elections that the node started.", "cause")
	electionsWon = newCounter("elections_won_total", "Elections that the node won.", "cause")
	releases     = newCounter("releases_total", "Terms whose leadership the node gave up.", "cause")
	events       = newCounter("events_total", "Protocol events.", "event")

	certificateExpiry = newGauge("certificate_expiry_timestamp_seconds", "End of the validity of the certificate in use, as a Unix time.")
	reloadFailed      = newGauge("security_reload_failed", "1 if the security files on disk are invalid, and older ones are in use.")

	readTime    = newDescription("read_duration_seconds", "Time from receiving a read to sending its reply.")
	writeTime   = newDescription("write_duration_seconds", "Time from receiving a write to sending its reply.")
	reads       = newCounter("reads_total", "Reads by outcome.", "outcome")
	writes      = newCounter("writes_total", "Writes by outcome.", "outcome")
	connections = newCounter("client_connection_events_total", "Client connections by outcome.", "outcome")
)

type counterMetric struct {
	counterName string
	metric      metric
	extraLabels []string
}

// counterMetrics maps the names in adminapi.NodeStatus.Counters to metrics.
var counterMetrics = []counterMetric{
	{"lease_reads", reads, []string{"lease"}},
	{"quorum_reads", reads, []string{"quorum"}},
	{"refused_reads", reads, []string{"refused"}},
	{"applied_writes", writes, []string{"applied"}},
	{"refused_writes", writes, []string{"refused"}},
	{"uncertain_writes", writes, []string{"uncertain"}},
	{"accepted_connections", connections, []string{"accepted"}},
	{"refused_connections", connections, []string{"refused"}},
	{"evicted_connections", connections, []string{"evicted"}},
	{"bulk_writes", newCounter("bulk_writes_total", "Proposed writes that yield to payments."), nil},
	{"redirects", newCounter("redirects_total", "Requests answered with MOVED."), nil},
	{"invalid_requests", newCounter("invalid_requests_total", "Malformed or unsupported client requests."), nil},
	{"failed_authentications", newCounter("failed_authentications_total", "Client logins with wrong credentials."), nil},
	{"forbidden_requests", newCounter("forbidden_requests_total", "Client requests that the user's role does not permit."), nil},
	{"memory_limit_bytes", newGauge("state_memory_limit_bytes", "State memory from which writes that add data are refused."), nil},
	{"connected_clients", newGauge("client_connections", "Open client connections."), nil},
	{"buffer_bytes", newGauge("client_buffer_bytes", "Memory of the client connections' buffers."), nil},
	{"peer_refused_handshakes", newCounter("peer_refused_handshakes_total", "Peer connections refused in the handshake."), nil},
	{"peer_dropped_frames", newCounter("peer_dropped_frames_total", "Peer messages that could not be sent."), nil},
}

var releaseCauses = map[raft.EventKind]string{
	raft.EventReleaseForTransfer: "transfer", raft.EventReleaseWithoutQuorum: "no_quorum",
	raft.EventReleaseOnHigherTerm: "higher_term", raft.EventReleaseAfterCrash: "crash", raft.EventReleaseOnRemoval: "removal",
	leadership.EventReleaseOnCommitStall: "commit_stall", leadership.EventReleaseOnStop: "stop",
}

// exportedEvents are always written, because increase() misses the first sample of a new series.
var exportedEvents = []raft.EventKind{
	raft.EventDriftExceeded, raft.EventDiskStalled, raft.EventAcknowledgedEntriesLost, raft.EventTransferAbandoned,
	raft.EventSnapshotTaken, raft.EventSnapshotInstalled, raft.EventRecoveryFinished, raft.EventClockStopped, leadership.EventLeaderSlow,
	replica.EventStateDiverged,
}

func (w metricWriter) writeReplica(status *adminapi.NodeStatus) {
	state := &status.Replica
	w.writeValue(nodeInfo, 1, status.Metrics.Version)
	w.writeFlag(leader, state.Role == raft.RoleLeader)
	w.writeFlag(recovering, state.IsRecovering)
	if memory := state.MachineMemory; memory.LimitName != "" {
		w.writeValue(availableMemory, float64(memory.AvailableBytes))
		w.writeValue(requiredMemory, float64(memory.RequiredBytes))
	}
	w.writeValue(term, float64(state.Term))
	w.writeValue(leaseRemaining, max(state.LeaseRemaining, state.ServingRemaining).Seconds())
	w.writeValue(commitIndex, float64(state.CommitIndex))
	w.writeValue(applyLag, float64(computeLag(state.CommitIndex, state.AppliedIndex)))
	w.writeValue(keyCount, float64(state.KeyCount))
	w.writeValue(holdCount, float64(state.HoldCount))
	w.writeValue(requestIDCount, float64(state.RequestIDCount))
	w.writeValue(idFileSize, float64(state.SealedIDs.DiskBytes))
	w.writeValue(idPageReads, float64(state.IDPageReadCount))
	w.writeValue(stateMemory, float64(state.MemoryBytes))
	w.writeValue(feedMemory, float64(state.Feed.RetainedBytes))
	w.writeValue(feedRetained, float64(state.Feed.RetainedCount))
	w.writeValue(feedRecords, float64(state.Feed.RecordCount))
	w.writeHistogram(readTime, &status.Metrics.Latencies.Reads)
	w.writeHistogram(writeTime, &status.Metrics.Latencies.Writes)
	w.writeHistogram(loopLag, &status.Loop.Lags)
	w.writeValue(recentLoopLag, status.Loop.RecentLag.Seconds())
	w.writeHistogram(syncTime, &status.Metrics.SyncTimes)
	w.writeValue(pendingSync, status.Metrics.PendingSyncTime.Seconds())
}

func (w metricWriter) writeFollowers(status *adminapi.NodeStatus) {
	state := &status.Replica
	if state.HasConflict {
		w.writeFlag(stateDiverged, true, formatNodeID(state.ID))
	}
	if state.Role != raft.RoleLeader {
		return
	}
	for _, peer := range state.Peers {
		follower := formatNodeID(peer.ID)
		w.writeValue(replicationLag, float64(computeLag(state.CommitIndex, peer.MatchIndex)), follower)
		w.writeValue(clockDrift, peer.ClockDrift, follower)
		w.writeFlag(stateDiverged, slices.ContainsFunc(state.Divergences, func(d replica.Divergence) bool { return d.Peer == peer.ID }), follower)
	}
	w.writeTolerance(status)
}

func computeLag(commit, index raft.Index) uint64 { return uint64(commit - min(commit, index)) }

func (w metricWriter) writeElections(metrics *adminapi.NodeMetrics) {
	for _, cause := range raft.ElectionCauses {
		w.writeValue(campaigns, float64(metrics.Campaigns[cause]), string(cause))
		w.writeValue(electionsWon, float64(metrics.ElectionsWon[cause]), string(cause))
	}
	for kind, cause := range releaseCauses {
		w.writeValue(releases, float64(metrics.Events[kind]), cause)
	}
	for _, kind := range exportedEvents {
		w.writeValue(events, float64(metrics.Events[kind]), string(kind))
	}
}

func (w metricWriter) writeSecurity(status *security.Status) {
	if status != nil {
		w.writeValue(certificateExpiry, float64(status.CertificateExpiry.Unix()))
		w.writeFlag(reloadFailed, status.ReloadError != "")
	}
}

func (w metricWriter) writeCounters(metrics []counterMetric, counters map[string]uint64) {
	for _, entry := range metrics {
		if value, found := counters[entry.counterName]; found {
			w.writeValue(entry.metric, float64(value), entry.extraLabels...)
		}
	}
}
