package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestGoClientOfAGatewayRefusesTheFeedAndAnotherCluster(t *testing.T) {
	t.Parallel()
	intended, foreign := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.Start(t, testcluster.Options{ReplicaCount: 1})
	current, ctx := startGateway(t, intended), testcluster.NewContext(t)
	dialServer(t, current.address).runScript("SET card 100 => OK")
	store, err := client.Dial(ctx, client.Options{Incarnation: testcluster.FetchIncarnation(t, intended.GetAddresses()[0]), Addresses: []string{current.address}, RetryTimeout: 3 * time.Second})
	require.NoError(t, err)
	defer store.Close()
	_, err = client.Dial(ctx, client.Options{Incarnation: testcluster.FetchIncarnation(t, foreign.GetAddresses()[0]), Addresses: []string{current.address}})
	require.ErrorIs(t, err, client.ErrWrongNode)
	testcluster.WaitUntil(t, func() error {
		_, err := store.DebitWithID(ctx, "card", 10, "swipe")
		return err
	})
	for _, err := range store.FollowFeed(ctx, nil) {
		require.ErrorIs(t, err, client.ErrInvalidArgument)
	}

	current.Kill()
	startGateway(t, foreign, "--listen", current.address)
	testcluster.WaitUntil(t, func() error {
		err := store.Set(ctx, "card", []byte("1"))
		require.Error(t, err)
		if !errors.Is(err, client.ErrWrongNode) {
			return fmt.Errorf("expected ErrWrongNode: %w", err)
		}
		return nil
	})
	dialServer(t, foreign.GetAddresses()[0]).runScript("DBSIZE => 0")
}

func TestGatewayRefusesAGatewayAsItsSeed(t *testing.T) {
	t.Parallel()
	running := startGateway(t, testcluster.Start(t, testcluster.Options{ReplicaCount: 1}))
	dialServer(t, running.address).runScript("SET card 100 => OK")
	output, err := testcluster.RunCommand(t, "gateway", "--allow-any-incarnation", "--seeds", running.address, "--listen", "127.0.0.1:0")
	require.Error(t, err)
	require.Contains(t, output, "the seeds must be client addresses of nodes")
}
