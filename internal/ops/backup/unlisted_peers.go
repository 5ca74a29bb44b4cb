package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/node/hints"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// markUnlistedPeers sets hasUnlistedPeer in members, unless one of them holds data. An empty node of a release
// without Inventory.Leadership and PeerMemberships cannot name the shard's other members, but its connection count reveals them.
func markUnlistedPeers(ctx context.Context, client *adminclient.Client, members []Member) {
	if slices.ContainsFunc(members, hasData) {
		return
	}
	for index := range members {
		member := &members[index]
		if member.Err != nil || member.Inventory.Leadership != (replica.Leadership{}) {
			continue
		}
		status, err := client.GetStatus(ctx, member.Node)
		if err != nil {
			*member = Member{Node: member.Node, Err: err}
			continue
		}
		var overlayPeers []topology.Node
		for _, id := range hints.ListOverlayPeers(client.GetCluster(), member.Node.ID) {
			peer, _ := client.GetCluster().FindNode(id)
			overlayPeers = append(overlayPeers, peer)
		}
		runningPeers := filterMembers(slices.Concat(members, queryMembers(ctx, client, overlayPeers)), func(peer *Member) bool {
			return peer.Node.ID != member.Node.ID && (peer.Err == nil || peer.isLoading())
		})
		member.hasUnlistedPeer = status.Counters["peer_connected_links"] > uint64(len(runningPeers))
	}
}

func checkUnlistedPeers(members []Member) error {
	if connected := filterMembers(members, func(member *Member) bool { return member.hasUnlistedPeer }); len(connected) > 0 {
		return fmt.Errorf("nodes %s are connected to a node that may hold data, and that the cluster file lacks or whose admin port does not respond: "+
			"use the current cluster file, or run this release of leasekv on those nodes", formatIDs(connected))
	}
	return nil
}

// AwaitPeerLayouts is Client.WithPeerLayouts after two redial intervals of the peer transport, in which
// unlisted members connect to nodes that have just started.
func AwaitPeerLayouts(ctx context.Context, client *adminclient.Client) *adminclient.Client {
	clock.SleepUntilDone(ctx, min(client.GetCluster().Timing.ElectionTimeout/2, 2*time.Second))
	return client.WithPeerLayouts(ctx)
}
