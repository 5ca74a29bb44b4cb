package chaos

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
	"github.com/bellhaven-pay/leasekv/internal/check/history"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

func newTestOptions(t *testing.T) Options {
	load := bench.NewDefaultOptions()
	load.ReadRate, load.WriteRate, load.KeyCount, load.ThreadCount = 1000, 200, 500, 1
	return Options{
		OutputDirectory: t.TempDir(), DataDirectory: t.TempDir(), Executable: testcluster.GetBinary(t), Seed: 1, Load: load,
		ShardCount: 1, ReplicaCount: 5, Profile: topology.ProfileFixedSecond, TrialCount: 2, Duration: time.Second, Logger: slog.New(slog.DiscardHandler),
		// The probes keep no timer, so only this mode lets them test the leader's lease.
		ReadMode: topology.ReadModeLease,
		// A loaded host delays the first lease read. TestTimeLimitOfLeaseReads requires it.
		acceptsQuorumReads: true,
	}
}

func checkHistory(t *testing.T, options Options) *history.Report {
	report, err := history.Check(t.Context(), options.OutputDirectory, history.DefaultTimeout)
	require.NoError(t, err)
	var text bytes.Buffer
	require.NoError(t, report.WriteText(&text))
	t.Log(text.String())
	return report
}

func runAndCheck(t *testing.T, name string, options Options) *history.Report {
	scenario, err := FindScenario(name)
	if err == nil {
		err = RunScenario(t.Context(), scenario, options)
	}
	require.NoError(t, err)
	return checkHistory(t, options)
}

func checkStatus(t *testing.T, report *history.Report, expected history.Status, promises ...history.Promise) {
	t.Helper()
	for _, promise := range promises {
		if actual := report.GetVerdict(promise).Status; actual != expected {
			t.Errorf("%s: expected %v, actual %v", promise, expected, actual)
		}
	}
}

func TestScenariosKeepThePromises(t *testing.T) {
	for _, name := range []string{"f1-handover", "f2-both", "clock-stop", "f3-machine", "f3-high-term", "kill-minority", "kill-all", "full-restart", "p6-cp-over", "machine-cut", "two-machines", "machine-link-cut", "bulk-faults", "zone-killed", "pause-leader-2s", "stale-follower", "service-paused", "service-without-leader", "service-clock-stop", "p6-shared-cp-over"} {
		t.Run(name, func(t *testing.T) {
			report := runAndCheck(t, name, newTestOptions(t))
			checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P4, history.P5, history.P7, history.P8)
			checkStatus(t, report, history.Passed, history.P9)
			if err := report.GetError(); err != nil || len(report.Run.Faults) == 0 {
				t.Errorf("expected faults and no failure, actual %d faults and error %v", len(report.Run.Faults), err)
			}
		})
	}
}

func TestTimeLimitOfLeaseReads(t *testing.T) {
	if os.Getenv("LEASEKV_TEST_TIME_LIMITS") != "1" {
		t.Skip("set LEASEKV_TEST_TIME_LIMITS=1 on an otherwise idle host")
	}
	for _, mode := range []struct{ profile, readMode string }{
		{topology.ProfileFixedSecond, topology.ReadModeLease}, {topology.ProfileFixedSecond, topology.ReadModeClientLease}, {topology.ProfileFast, ""},
	} {
		names := []string{"f2-both", "f3-machine", "kill-minority", "kill-all"}
		if mode.profile == topology.ProfileFast {
			names = slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, fastProfileScenarios))))
		}
		for _, name := range names {
			t.Run(mode.profile+"/"+mode.readMode+"/"+name, func(t *testing.T) {
				options := newTestOptions(t)
				options.Profile, options.ReadMode, options.acceptsQuorumReads = mode.profile, mode.readMode, false
				report := runAndCheck(t, name, options)
				require.True(t, report.Run.HasLeaseReadCounts)
				checkStatus(t, report, history.Passed, history.P3, history.P5)
			})
		}
	}
}

// Dialing the shards takes longer than P5 allows for a read gap, as it does with 512 shards and the fast profile.
func TestDialingTheShardsIsNoReadGap(t *testing.T) {
	options := newTestOptions(t)
	options.ShardCount, options.ReplicaCount, options.shardDialInterval = 2, 3, 2500*time.Millisecond
	report := runAndCheck(t, "transfer", options)
	require.Greater(t, options.shardDialInterval, 2*report.Run.ElectionTimeout)
	checkStatus(t, report, history.Passed, history.P5, history.Validity)
}

func TestUnboundedFreezeBreaksLeaseReadsButNotQuorumReads(t *testing.T) {
	checkStatus(t, runAndCheck(t, "unbounded-freeze", newTestOptions(t)), history.Violated, history.P2, history.P3, history.P4)

	options := newTestOptions(t)
	options.ReadMode = topology.ReadModeQuorum
	report := runAndCheck(t, "unbounded-freeze", options)
	checkStatus(t, report, history.Passed, history.P2, history.P4)
	checkStatus(t, report, history.NotChecked, history.P3)
}

func TestUnboundedFreezeBreaksNoReadOfTheFastProfile(t *testing.T) {
	for _, profile := range []string{topology.ProfileFast, topology.ProfileFixedSecond} {
		options := newTestOptions(t)
		options.Profile, options.ReadMode = profile, ""
		checkStatus(t, runAndCheck(t, "unbounded-freeze", options), history.Passed, history.P2, history.P4)
	}
}

func TestScenariosDetectPlantedDefects(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "leasekv")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-tags", "defects", "-o", executable, "../../../cmd/leasekv").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for defect, test := range map[string]struct {
		scenario string
		expected history.Promise
	}{
		"shared-read-ignores-expiry": {"service-without-leader", history.P2},
		"shared-read-ignores-stop":   {"service-clock-stop", history.P2},
		"query-ignores-commits":      {"stale-follower", history.P2},
		"no-deduplication":           {"transfer", history.P7},
		"transaction-reads-late":     {"transfer", history.P1},
		"feed-omits-declines":        {"transfer", history.P9},
		"gateway-never-detours":      {"machine-link-cut", history.Expectations},
		"void-does-not-block":        {"transfer", history.P8},
	} {
		t.Run(defect, func(t *testing.T) {
			options := newTestOptions(t)
			options.Executable, options.Environment = executable, []string{"LEASEKV_DEFECT=" + defect}
			options.UsesGateways = defect == "transaction-reads-late"
			checkStatus(t, runAndCheck(t, test.scenario, options), history.Violated, test.expected)
		})
	}
	t.Run("lease-from-ack", func(t *testing.T) {
		options := newTestOptions(t)
		options.Executable, options.Environment = executable, []string{"LEASEKV_DEFECT=lease-from-ack"}
		options.Profile, options.ReadMode = topology.ProfileDefault, ""
		checkStatus(t, runAndCheck(t, "late-acks-freeze", options), history.Violated, history.P3)
	})
	t.Run("wiped-node-votes", func(t *testing.T) {
		// The shard never serves again, so the run ends once the P6 expectation is recorded, and reads little back.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		scenario, err := FindScenario("p6-wipe")
		require.NoError(t, err)
		steps := scenario.shardSteps
		scenario.shardSteps = func(s *script) {
			go func() {
				for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					s.updateRun(func(run *history.Run) {
						if len(run.Expectations) > 0 {
							cancel()
						}
					})
				}
			}()
			steps(s)
		}
		options := newTestOptions(t)
		options.Executable, options.Environment = executable, []string{"LEASEKV_DEFECT=wiped-node-votes"}
		options.Load.WriteRate, options.Load.ReadTimeout, options.finalReadTimeout = 0, time.Second, time.Second
		require.NoError(t, RunScenario(ctx, scenario, options))
		checkStatus(t, checkHistory(t, options), history.Violated, history.P6)
	})
}

// No node answers while all are paused, so the gap has a lower bound on any machine.
func TestFailoverMeasuresTheGapOfAPausedShard(t *testing.T) {
	options := newTestOptions(t)
	options.Environment = append(options.Environment, supervisor.ServiceVariable+"=0") // A gateway would answer for the paused leader.
	options.ShardCount, options.ReplicaCount, options.Events = 2, 3, []string{"leader-paused", "shard-paused"}
	events := append(listFailoverEvents(time.Second), failoverEvent{name: "shard-paused", shardSteps: func(s *script) {
		s.holdFault(1, markOutage(pauseProcess()), s.cluster.GetShardNodes(s.shard)...)
	}})
	schedule := func(ctx context.Context, s *session) error { return s.measureFailoverEvents(ctx, events) }
	require.NoError(t, RunScenario(t.Context(), Scenario{schedule: schedule, needsClientDriver: true}, options))
	rows := checkHistory(t, options).Run.Failovers
	require.Len(t, rows, 2)
	for _, row := range rows {
		require.Len(t, row.Gaps, options.TrialCount)
		require.NotZero(t, row.UnaffectedP99)
	}
	require.GreaterOrEqual(t, rows[1].Gaps[0], 500*time.Millisecond)
}

func TestSoakSamplesEveryGroupAndSparesTheReferenceShards(t *testing.T) {
	options := newTestOptions(t)
	options.ShardCount, options.ReplicaCount, options.Duration = 3, 3, 3*time.Second
	report := runAndCheck(t, "soak", options)
	checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P7, history.Validity)
	if actual := report.Run.Soak.RequestIDRetention; actual != minRequestIDRetention {
		t.Errorf("expected request_id_retention %v, actual %v", minRequestIDRetention, actual)
	}
	faultCounts := map[int]int{}
	for _, fault := range report.Run.Faults {
		for _, shard := range fault.Shards {
			faultCounts[shard]++
		}
	}
	if faultCounts[0] != 0 || faultCounts[1] == 0 || faultCounts[2] == 0 {
		t.Errorf("expected faults on shards 1 and 2 only, actual counts %v", faultCounts)
	}
	for _, group := range report.Run.Soak.Groups {
		for _, process := range group.Processes {
			first, last := process.Samples[0], process.Samples[len(process.Samples)-1]
			isNode := group.ReadP99 != nil
			if !group.HasRestarts && (last.ProcessID != first.ProcessID || last.MemorySize == 0 || last.DescriptorCount == 0 || isNode && last.DiskSize == 0) {
				t.Errorf("%s: expected one process that uses each resource, actual %+v and then %+v", process.Name, first, last)
			}
		}
	}
	if group := report.Run.Soak.Groups[noFaults]; slices.Max(group.ReadP99) == 0 || slices.Max(group.WriteP99) == 0 {
		t.Errorf("expected latencies, actual %v and %v", group.ReadP99, group.WriteP99)
	}
}

func TestInterruptedScenarioIsInconclusive(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newTestOptions(t)
	options.Duration, options.OnStart = time.Hour, func() { time.AfterFunc(500*time.Millisecond, cancel) }
	scenario, err := FindScenario("random")
	if err == nil {
		err = RunScenario(ctx, scenario, options)
	}
	require.NoError(t, err)
	report := checkHistory(t, options)
	checkStatus(t, report, history.Inconclusive, history.Validity)
	checkStatus(t, report, history.Passed, history.P1, history.P2)
}

func TestObserveAndCheckCommands(t *testing.T) {
	cluster, directory := testcluster.Start(t, testcluster.Options{DisableFaults: true}), t.TempDir()
	observer := testcluster.StartCommand(t, "chaos", "observe", "--config", cluster.Directory.GetClusterFile(), "--output", directory,
		"--duration", "1s", "--keys", "500", "--read-rate", "1000", "--threads", "1")
	require.NoError(t, observer.WaitForExit(testcluster.NewContext(t)))
	output, err := testcluster.RunCommand(t, "check", filepath.Join(directory, "observe"))
	for _, expected := range []string{"P2 reads are linearizable passed", "P3 leases never overlap not checked"} {
		if actual := strings.Join(strings.Fields(output), " "); err != nil || !strings.Contains(actual, expected) {
			t.Errorf("expected %q, actual %q and error %v", expected, actual, err)
		}
	}
}

func TestChaosCommandRejectsBadInput(t *testing.T) {
	directory := t.TempDir()
	for expected, arguments := range map[string][]string{
		`no scenario is named "f9"`:        {"chaos", "f9"},
		"replica count 4":                  {"chaos", "cut-leader", "--replicas", "4"},
		`event "flood"`:                    {"chaos", "failover", "--events", "flood"},
		`event "transfer"`:                 {"chaos", "availability", "--events", "transfer"},
		`profile "slow"`:                   {"chaos", "cut-leader", "--profile", "slow"},
		"at least 3 for the scenario soak": {"chaos", "soak", "--shards", "2"},
		"retention 30s must be at least":   {"chaos", "random", "--request-id-retention", "30s"},
		"run.json":                         {"check", directory},
	} {
		if actual, err := testcluster.RunCommand(t, arguments...); err == nil || !strings.Contains(actual, expected) {
			t.Errorf("%q: expected an error with %q, actual %q and error %v", arguments, expected, actual, err)
		}
	}
}

func TestMaintenanceKeepsThePromises(t *testing.T) {
	for _, name := range []string{"drain", "rebalance", "replace", "grow", "removed-returns", "two-changes", "resize-faults"} {
		t.Run(name, func(t *testing.T) {
			options := newTestOptions(t)
			options.ShardCount, options.ReplicaCount = 2, 3
			report := runAndCheck(t, name, options)
			checkStatus(t, report, history.Passed, history.P1, history.P2, history.P3, history.P4, history.P7, history.P8, history.Expectations)
			if name == "resize-faults" {
				checkStatus(t, report, history.Passed, history.P9)
			}
			if err := report.GetError(); err != nil {
				t.Error(err)
			}
		})
	}
}
