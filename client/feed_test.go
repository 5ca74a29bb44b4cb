package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// A node of release 0.4.0 lists only the shards that own slots.
func TestFeedFailsIfTheNodesOmitAShardBelowTheHighest(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(func(arguments []string) string {
		if arguments[0] == "FEEDS" {
			return string(resp.AppendCommand(nil, feedstream.FormatKey("a", 0, "0"), feedstream.FormatKey("a", 2, "1")))
		}
		return "-NOFEED the key is not the feed of shard 0\r\n"
	})
	client := dialMock(t, node, Options{RetryTimeout: time.Second})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	feedCount, err := client.CountFeeds(ctx)
	require.NoError(t, err)
	require.Equal(t, 3, feedCount)
	_, err = client.NewFeedCheckpoint(ctx, FeedEnd)
	require.ErrorContains(t, err, "shard 1 owns no slot")
	for _, err = range client.FollowFeed(ctx, nil) {
		require.ErrorContains(t, err, "shard 1 owns no slot")
	}
}

func TestFeedEndsIfItsUserIsRefused(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	client := dialMock(t, node, Options{RetryTimeout: 250 * time.Millisecond, GetCredentials: func() (Credentials, error) { return Credentials{Secret: "secret"}, nil }})
	node.setScript(scriptCommand("AUTH", "-WRONGPASS invalid secret\r\n"))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, err := range client.FollowFeed(ctx, nil) {
		require.ErrorIs(t, err, ErrAuthentication)
	}
	require.NoError(t, ctx.Err())
}

func TestFeedWaitsIfOnlyAMinorityRefusesItsUser(t *testing.T) {
	nodes := startMockCluster(t, 1, 3)[0]
	client := dialMock(t, nodes[0], Options{RetryTimeout: 250 * time.Millisecond, GetCredentials: func() (Credentials, error) { return Credentials{Secret: "secret"}, nil }})
	refuseUser, refusal := scriptCommand("AUTH", "-WRONGPASS invalid secret\r\n"), fmt.Errorf("last handshake: %w", ErrAuthentication)
	nodes[2].stopNode()
	nodes[1].setScript(scriptCommand("AUTH", "+OK\r\n"))
	nodes[0].setScript(refuseUser)
	require.False(t, client.isFeedErrorPermanent(t.Context(), refusal))
	nodes[1].setScript(refuseUser)
	require.True(t, client.isFeedErrorPermanent(t.Context(), refusal))
}
