package admin

// describeExclusion says why a member cannot follow the leader, or returns an empty string.
func (s ShardStatus) describeExclusion(member *NodeStatus) string {
	// A build without feature versions reports no cause of its own.
	if leader := s.FindLeaderMember(); leader != nil {
		if err := member.Replica.SupportedFeatureVersion.CheckSupport(leader.Status.Replica.FeatureVersion); err != nil {
			return err.Error()
		}
	}
	return member.Replica.ExclusionCause
}
