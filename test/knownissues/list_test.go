package knownissues

// knownIssues follows the order of the README.
var knownIssues = []knownIssue{
	{script: "block_rollback_across_reboot", variant: "reboot"},
	{script: "frozen_leader_stale_read", variant: "cut"},
	{script: "foreign_whole_shard", variant: "cut_off"},
	{script: "dial_takes_foreign_cluster_in_outage", variant: "default"},
	{script: "chmod_after_crash_stops_cluster", variant: "reboot"},
	{script: "repeated_command_does_not_resume", variant: "restart"},
	{script: "replica_count_edit_accepted_after_drain", variant: "default"},
}
