package migration_test

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func TestImportFailsUnlessItReadsEveryServerWithKeys(t *testing.T) {
	const key, serverCount = "foo", 2
	f, port, ctx := startFixture(t, testcluster.Options{ReplicaCount: 1}), testcluster.ReservePorts(t, 1), t.Context()
	var servers [serverCount]*redis.Client
	for index := range servers {
		servers[index] = startServer(t, findServerProgram(t), port+index, "", "--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+serverCount+index))
	}
	owner, newcomer, address := servers[0], servers[1], "redis://"+formatAddress(port)
	ownerID, newcomerID := owner.ClusterMyID(ctx).Val(), newcomer.ClusterMyID(ctx).Val()
	require.NoError(t, owner.ClusterAddSlotsRange(ctx, 0, slot.Count-1).Err())
	require.NoError(t, newcomer.Do(ctx, "CLUSTER", "MEET", "127.0.0.1", port, port+serverCount).Err())
	for _, server := range servers {
		testcluster.WaitForValue(t, "true 2", func() string {
			return fmt.Sprint(strings.Contains(server.ClusterInfo(ctx).Val(), "cluster_state:ok"), " ", strings.Count(server.ClusterNodes(ctx).Val(), "master"))
		})
	}
	require.NoError(t, owner.MSet(ctx, key, 1, "{foo}other", 2).Err())
	f.requireImport("2 are new", address, "--dry-run")
	require.NoError(t, owner.Do(ctx, "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read", "+info", "+cluster|slots").Err())
	f.requireImportFailure("+cluster|nodes", "redis://reader:secret@"+formatAddress(port))

	number := slot.ComputeSlot([]byte(key))
	require.NoError(t, newcomer.Do(ctx, "CLUSTER", "SETSLOT", number, "IMPORTING", ownerID).Err())
	require.NoError(t, owner.Do(ctx, "CLUSTER", "SETSLOT", number, "MIGRATING", newcomerID).Err())
	require.NoError(t, owner.Migrate(ctx, "127.0.0.1", strconv.Itoa(port+1), key, 0, testcluster.Timeout).Err())
	f.requireImportFailure(fmt.Sprintf("slot %d is migrating", number), address)

	for _, server := range servers {
		require.NoError(t, server.Do(ctx, "CLUSTER", "SETSLOT", number, "STABLE").Err())
	}
	f.requireImportFailure("has no slot, but holds 1 keys", address)
	stopServer(t, newcomer)
	f.requireImportFailure("CLUSTER FORGET "+newcomerID, address)
	require.Zero(t, f.countKeys())
}

func TestImportNamesASentinel(t *testing.T) {
	f, port := startFixture(t, testcluster.Options{ReplicaCount: 1}), testcluster.ReservePorts(t, 1)
	configPath := f.writeFile("sentinel.conf", fmt.Sprintf("port %d\nbind 127.0.0.1\n", port))
	sentinel, connection := exec.CommandContext(t.Context(), findServerProgram(t), configPath, "--sentinel"), redis.NewClient(&redis.Options{Addr: formatAddress(port)})
	require.NoError(t, sentinel.Start())
	t.Cleanup(func() {
		connection.Close()
		_ = sentinel.Wait() // The end of the test's context has killed it.
	})
	testcluster.WaitUntil(t, func() error { return connection.Ping(t.Context()).Err() })
	f.requireImportFailure("it is a Sentinel", "redis://"+formatAddress(port))
}
