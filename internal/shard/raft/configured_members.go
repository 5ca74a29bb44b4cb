package raft

import "errors"

// No entry holds the first members of a shard, so Config.Members stands in for them. If their hashes differ, either the log lacks a committed
// change, or Config.Members is from the file of another incarnation. The node then neither campaigns with those members nor stores them.

var errForeignMembers = errors.New("the cluster file or members.json gives the shard other members than its log, so it is from another init or restore: use the current cluster file")

// SetConfiguredMembersHash states the FixedSettings.FounderHash that Config.Members would have.
func (c *Core) SetConfiguredMembersHash(hash HistoryID) {
	c.directory.suspension.configuredMembersHash = hash
}

// lacksMembersAt reports whether the members at index are unknown.
func (c *Core) lacksMembersAt(index Index) bool {
	return areConflicting(c.directory.suspension.configuredMembersHash, c.state.History.Settings.FounderHash) &&
		c.log.memberships[c.log.memberships.findOffset(index)].index == 0
}

// CheckAppliedMembers reports whether DescribeApplied has the shard's members, and returns an error if no entry of the leader will supply them.
func (c *Core) CheckAppliedMembers() (areKnown bool, err error) {
	if c.lacksMembersAt(c.log.getLastIndex()) && c.hasCaughtUpWithLeader() {
		return false, errForeignMembers
	}
	return !c.lacksMembersAt(c.log.applied), nil
}
