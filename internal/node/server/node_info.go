package server

import (
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

// ListInfoSections implements Backend.
func (s *NodeServer) ListInfoSections() []InfoSection {
	status, counters, hintCounters := s.replica.GetStatus(), s.GetTotalCounters(), s.options.Hints.GetCounters()
	keys := s.replica.GetState().GetKeyStatistics()
	self, _ := s.directory.cluster.FindNode(s.self.id)
	gatewayPort, _ := s.directory.cluster.FindGatewayPort(self.Machine)
	bootID, _ := vfs.ReadBootID() // A gateway takes an empty one for its own.
	return []InfoSection{
		{"Server", []InfoField{{"data_dir", s.options.DataDirectory}, {"gateway_port", gatewayPort}, {"read_link_token", s.linkToken}, {"admin_port", self.AdminPort}}},
		{"Memory", []InfoField{
			{"used_memory", status.MemoryBytes + status.Feed.RetainedBytes}, {"used_memory_feed", status.Feed.RetainedBytes}, {"maxmemory", s.options.Cluster.MemoryLimit},
		}},
		{"Stats", []InfoField{
			{"lease_reads", counters.LeaseReads}, {"quorum_reads", counters.QuorumReads}, {"refused_reads", counters.RefusedReads},
			{"applied_writes", counters.AppliedWrites}, {"refused_writes", counters.RefusedWrites},
			{"uncertain_writes", counters.UncertainWrites}, {"bulk_writes", counters.BulkWrites}, {"redirects", counters.Redirects},
			{"feed_records", status.Feed.RecordCount}, {"feed_retained_records", status.Feed.RetainedCount},
			{"hint_messages_sent", hintCounters.SentMessages}, {"hint_bytes_sent", hintCounters.SentBytes},
			{"hint_messages_received", hintCounters.ReceivedMessages}, {"hint_messages_retried", hintCounters.RetriedMessages},
		}},
		{"Replication", []InfoField{
			{"raft_role", status.Role}, {"term", status.Term}, {"leader_id", status.Leader},
			{"commit_index", status.CommitIndex}, {"applied_index", status.AppliedIndex},
			{"lease_remaining_ms", status.LeaseRemaining.Milliseconds()}, {"read_mode", s.options.Cluster.GetReadMode()},
			{"lease_promise_ms", status.LeasePromise.Milliseconds()},
		}},
		{"Cluster", []InfoField{
			{"cluster_id", s.options.Cluster.ID}, {"node_id", s.self.id}, {"shard", s.self.shard},
			{"origin_id", status.GetHistory().Origin}, {"backup_source", status.GetHistory().BackupSource},
			{"request_id_retention_ms", s.options.GetRetention().Milliseconds()}, {"machine", self.Machine}, {"boot_id", bootID},
		}},
		{"Keyspace", []InfoField{{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=%d", keys.KeyCount, keys.ExpiringCount, keys.ComputeMeanTTL().Milliseconds())}}},
	}
}

// ListSettings implements Backend.
func (s *NodeServer) ListSettings() []InfoField {
	cluster := s.options.Cluster
	return []InfoField{
		{"maxmemory", cluster.MemoryLimit}, {"maxmemory-policy", "noeviction"}, {"read_mode", cluster.GetReadMode()},
		{"request_timeout", cluster.RequestTimeout}, {"request_id_retention", cluster.ComputeEffectiveRetention()},
	}
}
