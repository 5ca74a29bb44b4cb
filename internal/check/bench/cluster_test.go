package bench_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestCommandOnRealCluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	arguments := []string{"bench", "--address", cluster.GetAddresses()[0], "--keys", "500", "--read-rate", "2000", "--write-rate", "200",
		"--warm-up", "0", "--duration", "300ms", "--duplicate-fraction", "0.5"}
	output, err := testcluster.RunCommand(t, arguments...)
	if expected := "verdict:   no violation"; err != nil || !strings.Contains(output, expected) {
		t.Fatalf("expected %q, actual %v and:\n%s", expected, err, output)
	}
	output, err = testcluster.RunCommand(t, append(arguments, "--json", "--driver", "client")...)
	_, text, _ := strings.Cut(output, "{") // progress lines may precede it
	var actual bench.Result
	if decodeErr := json.NewDecoder(strings.NewReader("{" + text)).Decode(&actual); err != nil || decodeErr != nil {
		t.Fatalf("expected JSON, actual %v, %v and:\n%s", err, decodeErr, output)
	}
	if actual.WriteCommand != "DEBIT" || actual.PreloadedKeyCount != 0 || actual.DuplicateCount == 0 || actual.Reads.P99 == 0 {
		t.Errorf("expected measured debits with duplicates on reused keys, actual:\n%s", output)
	}
	if output, err = testcluster.RunCommand(t, append(arguments, "--read-timeout", "0s")...); err == nil || !strings.Contains(output, "read-timeout 0s") {
		t.Errorf("expected an error that names read-timeout, actual %v and:\n%s", err, output)
	}
}

func TestLoadOutlastsKilledLeader(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	options := bench.NewDefaultOptions()
	options.Addresses, options.Seed, options.ThreadCount = cluster.GetAddresses(), 1, 1
	options.KeyCount, options.ReadRate, options.WriteRate, options.WarmUp, options.Duration = 500, 4000, 400, 0, 0
	ctx := testcluster.NewContext(t)
	load, err := bench.PrepareLoad(ctx, options)
	require.NoError(t, err)
	defer load.Close()
	leader := cluster.WaitForLeader(0)
	killed := make(chan error, 1)
	go func() {
		defer load.Stop()
		time.Sleep(time.Until(load.WaitForStart().Add(200 * time.Millisecond)))
		killed <- cluster.Faults.KillAndHold(ctx, []topology.Node{leader})
		time.Sleep(200 * time.Millisecond)
	}()
	result, err := load.Run(ctx)
	if killErr := <-killed; killErr != nil || err != nil || result.Check(false) != nil {
		t.Fatalf("expected a clean check, actual %v, %v and %v", killErr, err, result.Check(false))
	}
	// The survivors' promises last for most of the election timeout of 1 s. Only writes wait for them.
	require.GreaterOrEqual(t, result.Writes.Max, 500*time.Millisecond)
	require.Less(t, bench.FindLongestGap(result.Gaps).GetDuration(), result.Writes.Max*3/4)
}

func TestCommandAcceptsMinimumRetentionUnlessATimeoutReachesIt(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Arguments: []string{"--request-id-retention", topology.MinRequestIDRetention.String()}})
	arguments := strings.Fields("bench --keys 10 --read-rate 500 --write-rate 500 --warm-up 0 --duration 100ms --address " + cluster.GetAddresses()[0])
	testcluster.RequireSuccess(t, arguments...)
	output := testcluster.RequireFailure(t, append(arguments, "--write-timeout", "2m")...)
	testcluster.RequireSubstrings(t, output, "write-timeout", "2m0s must be less than the cluster's request_id_retention 2m0s")
}
