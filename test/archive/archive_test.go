// Package archive_test checks leasekv archive, restore --time and export --time on real clusters.
package archive_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/ops/supervisor"
)

type fixture struct {
	*testcluster.Cluster
	t     *testing.T
	store *client.Client
	// archiveFlags locate the archive.
	archiveFlags []string
}

func startFixture(t *testing.T, options testcluster.Options, archiveFlags ...string) *fixture {
	f := &fixture{Cluster: testcluster.Start(t, options), t: t, archiveFlags: archiveFlags}
	var err error
	f.store, err = client.Dial(t.Context(), client.Options{AllowAnyIncarnation: true, Addresses: f.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { f.store.Close() })
	return f
}

func (f *fixture) executeCommands(commands ...string) (last client.Reply) {
	for _, command := range commands {
		var err error
		last, err = f.store.Execute(testcluster.NewContext(f.t), strings.Fields(command)...)
		require.NoError(f.t, err)
	}
	return last
}

func (f *fixture) buildArguments(arguments ...string) []string {
	return slices.Concat(arguments, f.archiveFlags, []string{"--data-dir", string(f.Directory)})
}

func (f *fixture) startArchiver(arguments ...string) *supervisor.Process {
	process := testcluster.StartCommand(f.t, append(f.buildArguments("archive"), arguments...)...)
	testcluster.WaitForOutput(f.t, process, "the archive is current")
	return process
}

var timePattern = regexp.MustCompile(`\d{4}-\S+\.\d{3}Z`)

func parseLastTime(output string) (parsed time.Time) {
	for _, text := range timePattern.FindAllString(output, -1) {
		parsed, _ = time.Parse(time.RFC3339, text)
	}
	return parsed
}

// waitUntilArchived returns a restorable time that follows every earlier write, and the output of archive check.
func (f *fixture) waitUntilArchived(checkFlags ...string) (timeText, output string) {
	target := time.Now().Add(time.Millisecond)
	testcluster.WaitUntil(f.t, func() (err error) {
		if output, err = testcluster.RunCommand(f.t, slices.Concat([]string{"archive", "check"}, f.archiveFlags, checkFlags)...); err != nil || parseLastTime(output).Before(target) {
			return fmt.Errorf("expected an archive up to %v, actual: %s", target, output)
		}
		return nil
	})
	return target.Format(time.RFC3339Nano), output
}

// waitForGap returns the flag that accepts the only gap of the archive, once a new base has ended that gap.
func (f *fixture) waitForGap() (acceptFlag string) {
	testcluster.WaitUntil(f.t, func() error {
		output, err := testcluster.RunCommand(f.t, append([]string{"archive", "check"}, f.archiveFlags...)...)
		match := regexp.MustCompile(`--accept-gap (\S+Z/\S+Z)`).FindStringSubmatch(output)
		if err == nil || match == nil {
			return fmt.Errorf("expected a failure that names a gap, actual: %s", output)
		}
		acceptFlag = "--accept-gap=" + match[1]
		return nil
	})
	return acceptFlag
}

const initialBalance = 1_000_000_000

// debitHistory holds the time of the reply to each debit of 1. Its index is the request ID.
type debitHistory []time.Time

func (h *debitHistory) sendDebits(ctx context.Context, store *client.Client, key string) {
	for ; len(*h) < 5000; time.Sleep(5 * time.Millisecond) {
		if _, err := store.DebitWithID(ctx, key, 1, strconv.Itoa(len(*h))); err != nil {
			return
		}
		*h = append(*h, time.Now())
	}
}

// destroyAndRestore kills the archiver twice under load, the second time with the cluster.
func destroyAndRestore(t *testing.T, restoredShardCount int, archiveFlags, writerFlags, readerFlags []string) {
	f := startFixture(t, testcluster.Options{ShardCount: 2}, archiveFlags...)
	ctx, cancel := context.WithCancel(testcluster.NewContext(t))
	defer cancel()
	var writers sync.WaitGroup
	histories := make([]debitHistory, 8)
	for index := range histories {
		f.executeCommands(fmt.Sprint("SET card:", index, " ", initialBalance))
		writers.Go(func() { histories[index].sendDebits(ctx, f.store, fmt.Sprint("card:", index)) })
	}
	f.startArchiver(writerFlags...).Kill()
	f.executeCommands("HSET profile name Ada", "SET session s EX 3600", "SET held 100", "AUTHORIZE 1 held 60 order HOLD 3600")
	archiver := f.startArchiver(writerFlags...)
	_, output := f.waitUntilArchived()
	require.Contains(t, output, "read 2 base backups")
	time.Sleep(700 * time.Millisecond)
	destructionTime := time.Now()
	archiver.Kill()
	f.Process.Kill()
	cancel()
	writers.Wait()

	restored := startFixture(t, testcluster.Options{ShardCount: restoredShardCount, ReplicaCount: 1}, archiveFlags...)
	completeTime := parseLastTime(testcluster.RequireSuccess(t, append(restored.buildArguments("restore", "--time", "latest"), readerFlags...)...))
	t.Logf("the archive is complete until %v before the destruction", destructionTime.Sub(completeTime))
	if os.Getenv("LEASEKV_TEST_TIME_LIMITS") != "" {
		require.WithinDuration(t, destructionTime, completeTime, 2*time.Second)
	}
	for index, history := range histories {
		key := fmt.Sprint("card:", index)
		balance, err := strconv.Atoi(string(restored.executeCommands("GET " + key).Bytes))
		require.NoError(t, err)
		requiredCount, _ := slices.BinarySearchFunc(history, completeTime, time.Time.Compare)
		restoredCount := initialBalance - balance
		require.Positive(t, requiredCount)
		require.GreaterOrEqual(t, restoredCount, requiredCount)
		require.LessOrEqual(t, restoredCount, len(history)+1)
		// Only the last of these request IDs is new.
		for _, id := range []int{0, restoredCount / 2, restoredCount - 1, restoredCount} {
			restored.executeCommands(fmt.Sprint("DEBIT ", key, " 1 ", id))
		}
		require.Equal(t, strconv.Itoa(balance-1), string(restored.executeCommands("GET "+key).Bytes))
	}
	require.Equal(t, "Ada", string(restored.executeCommands("HGET profile name").Bytes))
	require.InDelta(t, 3500, restored.executeCommands("TTL session").Integer, 100)
	require.Equal(t, "50", string(restored.executeCommands("CAPTURE held order 50 c", "GET held").Bytes))
}

func TestTimeLimitOfTheLossWhenTheClusterIsDestroyed(t *testing.T) {
	t.Parallel()
	destroyAndRestore(t, 2, []string{"--archive", t.TempDir()}, nil, nil)
}

func TestGapSeparatesRestorableTimes(t *testing.T) {
	t.Parallel()
	location, address := t.TempDir(), fmt.Sprint("127.0.0.1:", testcluster.ReservePorts(t, 1))
	f := startFixture(t, testcluster.Options{ReplicaCount: 1, Arguments: []string{"--feed-size-mib", "1"}}, "--archive", location)
	archiver := f.startArchiver()
	f.executeCommands("SET a before")
	beforeTime, _ := f.waitUntilArchived()
	require.NoError(t, archiver.Stop())
	large := "SET a " + strings.Repeat("v", 600<<10)
	f.executeCommands(large, large, "SET a after")
	gapTime := time.Now().Format(time.RFC3339Nano)
	archiver = f.startArchiver("--metrics-listen", address)
	require.Contains(t, archiver.GetOutput(), "FEEDTRIMMED")
	afterTime, output := f.waitUntilArchived(f.waitForGap())
	testcluster.RequireFailure(t, "archive", "check", "--archive", location, "--accept-gap", beforeTime+"/latest")
	require.Equal(t, 2, strings.Count(output, "restorable from"), output)
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, _ := io.ReadAll(response.Body)
	require.Regexp(t, `\nleasekv_archive_lag_seconds \d\d?\.`, string(metrics))
	require.NoError(t, archiver.Stop())

	exportPath := filepath.Join(t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(t, "export", "--archive", location, "--time", afterTime, "--output", exportPath)
	exported, _ := os.ReadFile(exportPath)
	require.Contains(t, string(exported), "\na,after,")

	restored := startFixture(t, testcluster.Options{ReplicaCount: 1}, "--archive", location)
	for timeText, expected := range map[string]string{gapTime: "has a gap", "2020-01-01T00:00:00Z": "no base backup", "2200-01-01T00:00:00Z": "ends", "14:30": "a date and a zone"} {
		require.Contains(t, testcluster.RequireFailure(t, restored.buildArguments("restore", "--time", timeText)...), expected)
	}
	testcluster.RequireSuccess(t, restored.buildArguments("restore", "--time", beforeTime)...)
	require.Equal(t, "before", string(restored.executeCommands("GET a").Bytes))
	require.Contains(t, testcluster.RequireFailure(t, restored.buildArguments("archive")...), "use a new location")

	// The first write after a restore leaves no gap.
	restored.archiveFlags = []string{"--archive", t.TempDir()}
	archiver = restored.startArchiver()
	restored.executeCommands("SET b 1")
	_, output = restored.waitUntilArchived()
	require.Equal(t, 1, strings.Count(output, "restorable from"), output)
	exportPath = filepath.Join(t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(t, append([]string{"export", "--time", "latest", "--output", exportPath}, restored.archiveFlags...)...)
	exported, _ = os.ReadFile(exportPath)
	testcluster.RequireSubstrings(t, string(exported), "\na,before,", "\nb,1,")
	require.NotContains(t, archiver.GetOutput(), "gap")
}
