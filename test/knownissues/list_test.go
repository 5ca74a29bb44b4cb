package knownissues

// knownIssues follows the order of the README.
var knownIssues = []knownIssue{
	{script: "block_rollback_across_reboot", variant: "reboot"},
	{script: "block_copies_vote_twice", variant: "two_machines"},
	{script: "frozen_leader_stale_read", variant: "cut"},
	{script: "node_client_reorders_pipeline", variant: "default", isRace: true},
	{script: "redis_py_pipeline_split_by_thread", variant: "default"},
	{script: "stalled_pipeline_reordered", variant: "default", isRace: true},
	{script: "rueidis_redirected_to_first_node", variant: "order", isRace: true},
	{script: "foreign_whole_shard", variant: "reboot"},
	{script: "foreign_directories_without_origin", variant: "majority"},
	{script: "restore_replaces_unreachable_moved_shard", variant: "default"},
	{script: "foreign_cluster_file_replaces_members", variant: "default", isRace: true},
	{script: "dial_takes_foreign_cluster_in_outage", variant: "default"},
	{script: "reply_buffer_bit_flip", variant: "default"},

	{script: "unconfirmed_commit_blocks_written_key", variant: "default", isRace: true},
	{script: "power_loss_keeps_only_timestamp", variant: "default"},
	{script: "chmod_after_crash_stops_cluster", variant: "reboot"},
	{script: "unreadable_file_ends_every_start", variant: "default"},
	{script: "read_only_history_suspends_shard", variant: "read-only"},
	{script: "vanished_slow_reader_on_old_kernel", variant: "default"},
	{script: "survivor_redirects_to_dead_node", variant: "default"},
	{script: "stock_client_errors_in_handover", variant: "short", isRace: true},
	{script: "stock_calls_after_leadership_return", variant: "many_callers", isRace: true},
	{script: "stock_calls_after_leadership_return", variant: "pool", isRace: true},
	{script: "rueidis_redirected_to_first_node", variant: "large_cluster", isRace: true},
	{script: "fast_profile_election_under_lag", variant: "lease"},
	{script: "release_behind_queued_appends", variant: "default", isRace: true},
	{script: "downgraded_node_never_recovers", variant: "default"},
	{script: "client_refuses_retired_seeds", variant: "default"},
}
