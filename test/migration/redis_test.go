package migration_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
)

// findServerProgram skips the test without a server, or fails it if CI=true.
func findServerProgram(t *testing.T) string {
	program, err := exec.LookPath("valkey-server")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
	return program
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func startServer(t *testing.T, program string, port int, password string, arguments ...string) *redis.Client {
	server := exec.CommandContext(t.Context(), program, "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--save", "", "--dir", t.TempDir(), "--requirepass", password)
	server.Args = append(server.Args, arguments...)
	require.NoError(t, server.Start())
	connection := redis.NewClient(&redis.Options{Addr: formatAddress(port), Password: password, ReadTimeout: testcluster.Timeout})
	t.Cleanup(func() {
		connection.Close()
		_ = server.Wait() // The end of the test's context has killed it.
	})
	testcluster.WaitUntil(t, func() error { return connection.Ping(t.Context()).Err() })
	return connection
}

func TestImportFromSecuredStandaloneServer(t *testing.T) {
	program := findServerProgram(t)
	const password = "pass word@"
	f, port, ctx := startFixture(t, testcluster.Options{UsesTLS: true}), testcluster.ReservePorts(t, 1), t.Context()
	security := adminapi.GetSecurityDirectory(f.Topology)
	authority, certificate := security.GetAuthorityFile(), security.GetMachineFile("m1")
	server := startServer(t, program, port, password,
		"--tls-port", strconv.Itoa(port+1), "--tls-ca-cert-file", authority, "--tls-cert-file", certificate, "--tls-key-file", certificate)
	expected := listBinaryValues()
	pipeline := server.Pipeline()
	pipeline.Do(ctx, "ACL", "SETUSER", "reader", "on", ">"+password, "~*", "+@read", "+info")
	pipeline.MSet(ctx, expected)
	pipeline.Set(ctx, "daily", "5", time.Hour)
	pipeline.Set(ctx, "oversized", strings.Repeat("a", 1<<20+1), 0)
	pipeline.SAdd(ctx, "profile", "name", "a")
	pipeline.Copy(ctx, "daily", "other", 3, false)
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)

	address := "rediss://reader@" + formatAddress(port+1)
	f.requireImportFailure("certificate", address)
	arguments := []string{address, "--source-ca", authority, "--source-cert", certificate, "--source-password-file", f.writeFile("password", "wrong\n")}
	f.requireImportFailure("WRONGPASS", arguments...)
	f.writeFile("password", password+"\r\n")
	f.requireImportFailure("db0, db3", arguments...)
	arguments[0] += "/0"
	f.requireImportFailure(`key "profile": its type is set`, arguments...)
	require.Zero(t, f.countKeys())

	f.requireImport(fmt.Sprintf("%d equal, 0 different, 0 missing, 0 expired, 2 unsupported", len(expected)+1), append(arguments, "--skip-unsupported")...)
	for key, value := range expected {
		f.requireValue(key, value)
	}
	require.InEpsilon(t, 3600, f.executeCommand("TTL", "daily").Integer, 0.05)
	require.EqualValues(t, -1, f.executeCommand("TTL", "1").Integer)
}

func TestKilledImportFromClusterResumes(t *testing.T) {
	program := findServerProgram(t)
	const primaryCount, slotsPerPrimary = 2, 8192
	f, port, ctx := startFixture(t, testcluster.Options{}), testcluster.ReservePorts(t, 1), t.Context()
	var primaries []*redis.Client
	for index := range primaryCount {
		primary := startServer(t, program, port+index, "", "--cluster-enabled", "yes", "--cluster-port", strconv.Itoa(port+primaryCount+index), "--cluster-databases", "2")
		require.NoError(t, primary.ClusterAddSlotsRange(ctx, index*slotsPerPrimary, (index+1)*slotsPerPrimary-1).Err())
		require.NoError(t, primary.Do(ctx, "ACL", "SETUSER", "reader", "on", ">secret", "~*", "+@read", "+info", "+cluster|slots", "+cluster|nodes", "+select").Err())
		primaries = append(primaries, primary)
	}
	address := "redis://reader:secret@" + formatAddress(port)
	f.requireImportFailure("only 8192", address)
	require.NoError(t, primaries[1].Do(ctx, "CLUSTER", "MEET", "127.0.0.1", port, port+primaryCount).Err())
	for _, primary := range primaries {
		testcluster.WaitForValue(t, "true", func() string { return fmt.Sprint(strings.Contains(primary.ClusterInfo(ctx).Val(), "cluster_state:ok")) })
	}
	source := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{formatAddress(port)}, ReadTimeout: testcluster.Timeout})
	defer source.Close()
	pipeline := source.Pipeline()
	for index := range largeKeyCount {
		pipeline.Set(ctx, fmt.Sprint("card:", index), index, 0)
	}
	_, err := pipeline.Exec(ctx)
	require.NoError(t, err)

	f.startImport(address).Kill()
	f.requireImport("0 different, 0 missing", address, "--create-uncertain")
	require.Equal(t, largeKeyCount, f.countKeys())

	require.NoError(t, source.Decr(ctx, "card:7").Err())
	require.NoError(t, source.Incr(ctx, "new").Err())
	f.requireImportFailure("1 different, 1 missing", address)
	f.requireValue("card:7", "7")

	// The key foo has slot 12182, which is not on the server that the URL names.
	require.NoError(t, primaries[1].Eval(ctx, "redis.call('select', 1) return redis.call('set', KEYS[1], 1)", []string{"foo"}).Err())
	f.requireImportFailure("db0, db1", address)
	f.requireImport("1 equal", address+"/1")
}

func TestKeysMayExpireDuringAnImport(t *testing.T) {
	f, port, ctx := startFixture(t, testcluster.Options{}), testcluster.ReservePorts(t, 1), t.Context()
	server := startServer(t, findServerProgram(t), port, "")
	// One hash expires in each millisecond, and a paused server keeps counting it.
	require.NoError(t, server.Eval(ctx, `for index = 1, 20000 do redis.call('hset', index, 'a', 1) redis.call('pexpire', index, index) end
		return redis.call('set', 'card', 5)`, nil).Err())
	require.NoError(t, server.Do(ctx, "CLIENT", "PAUSE", "600000", "WRITE").Err())
	f.requireImport("0 different, 0 missing", "redis://"+formatAddress(port))
	f.requireValue("card", "5")
}
