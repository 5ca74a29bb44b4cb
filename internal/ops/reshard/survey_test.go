package reshard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestMovesAreRefusedWhileAMachineRunsThePreviousRelease(t *testing.T) {
	s, moves := survey{}, make([]configuration.Move, 1)
	addMember := func(machine string, version raft.FeatureVersion) {
		member := adminclient.MemberStatus{Status: &adminapi.NodeStatus{}}
		member.Machine, member.Status.Replica.SupportedFeatureVersion = machine, version
		s.addMember(member)
	}
	addMember("m1", raft.FeatureVersionMoveTail)
	require.NoError(t, s.checkReleases(moves))
	addMember("m2", raft.FeatureVersionCorrections)
	require.ErrorContains(t, s.checkReleases(moves), "machine m2 runs a release without feature version 6")
	require.NoError(t, s.checkReleases(nil), "a plan may still retire shards")
}
