package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// The user's rules may deny every command but those of the feed.
func TestFeedTakesTheServedSlotsFromItsOwnReply(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(func(arguments []string) string {
		if arguments[0] != "FEEDREAD" || arguments[len(arguments)-1] != feedstream.StatusOption {
			return "-NOPERM the user may only read the feed\r\n"
		}
		return "*6\r\n$3\r\n7-1\r\n$3\r\n7-1\r\n*0\r\n:5000\r\n$3\r\n5-9\r\n:1\r\n"
	})
	status, err := dialMock(t, node, Options{}).readSlotStatus(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, slotStatus{hasMoved: true, servedSlots: slot.Set{{First: 5, Last: 9}}}, status)
}

func TestFeedReadsANodeOfThePreviousRelease(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(func(arguments []string) string {
		switch {
		case arguments[0] == "FEEDS":
			return string(resp.AppendCommand(nil, feedstream.FormatKey("a", 0, "0")))
		case len(arguments) != 5:
			return "-ERR wrong number of arguments for 'feedread' command\r\n"
		}
		return "*3\r\n$3\r\n7-1\r\n$3\r\n7-1\r\n*1\r\n*2\r\n$3\r\n7-1\r\n$2\r\n{}\r\n"
	})
	for batch, err := range dialMock(t, node, Options{}).FollowFeed(t.Context(), nil) {
		require.NoError(t, err)
		require.Equal(t, []FeedEntry{{ID: "7-1", Data: []byte("{}")}}, batch.Entries)
		require.Zero(t, batch.ResolvedTimestamp)
		break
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
