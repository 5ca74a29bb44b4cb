package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestClientOfAGatewayStaysWithItsClusterAndFollowsItsRestore(t *testing.T) {
	const origin, otherOrigin = "00000000000000aa", "00000000000000bb"
	parseInfo := func(info string) Identity {
		identity, err := ParseIdentity(resp.Reply{Kind: resp.KindBulk, Bytes: []byte(info)})
		require.NoError(t, err)
		return identity
	}
	newGateway := func(node Identity) Identity {
		verifier := NewIdentityVerifier("")
		require.NoError(t, verifier.VerifyIdentity(node, AnyShard))
		return parseInfo(UpstreamField + ":" + verifier.DescribeUpstream())
	}
	released, starting, own := parseInfo("role:master"), parseInfo(UpstreamField+":"), newGateway(Identity{clusterID: "blue", origin: origin})
	client := NewIdentityVerifier("")
	for _, gateway := range []Identity{released, starting, own, released, newGateway(own)} {
		require.NoError(t, client.VerifyIdentity(gateway, 0))
	}
	require.ErrorContains(t, client.VerifyIdentity(starting, 0), "has not found its cluster")
	for _, foreign := range []Identity{{clusterID: "red", origin: origin}, {clusterID: "blue", origin: otherOrigin}} {
		require.ErrorIs(t, client.VerifyIdentity(newGateway(foreign), 0), ErrWrongNode)
		require.False(t, client.FollowRestore([][]Identity{{newGateway(foreign)}}))
	}

	restored := newGateway(Identity{clusterID: "blue", origin: otherOrigin, backupSource: ComputeSourceID("blue", origin), epoch: 1})
	require.ErrorIs(t, client.VerifyIdentity(restored, 0), ErrWrongOrigin)
	require.True(t, client.FollowRestore([][]Identity{{restored}}))
	require.NoError(t, client.VerifyIdentity(restored, 0))
	require.ErrorIs(t, client.VerifyIdentity(own, 0), ErrWrongOrigin)
}
