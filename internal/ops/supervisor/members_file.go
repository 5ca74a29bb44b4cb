package supervisor

import (
	"context"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

// membersCheckTimeout bounds the delay of a start while other machines do not respond.
const membersCheckTimeout = 500 * time.Millisecond

// replaceForeignMembers replaces a members file from another init or restore before a node reads it. Its
// higher revisions would otherwise spread to all machines, and stop their nodes.
func (s *supervisor) replaceForeignMembers(ctx context.Context) error {
	base, err := topology.LoadCluster(s.clusterFile)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, membersCheckTimeout)
	defer cancel()
	stored, current := s.client.GetCluster(), s.client.ReplaceForeignLayouts(ctx, base)
	if current == stored {
		return nil
	}
	s.Logger.Warn("replacing a members file from another init or restore", "origin_id", stored.LayoutOrigin)
	s.client, s.nodes = s.client.WithCluster(current), s.selectNodes(current)
	return current.SaveMembersFile(s.Directory.GetMembersFile())
}
