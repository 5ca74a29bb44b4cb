package fault

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop/looptest"
)

type testDisk struct{ settings faultapi.DiskSettings }

func (d *testDisk) SetFaults(faults diskio.Faults) { d.settings = faultapi.DiskSettings(faults) }
func (d *testDisk) CountFaultedOperations() uint64 { return 0 }

type testInterceptor struct {
	*Interceptor
	loop *looptest.Loop
	disk testDisk
}

func newDataDirectory(t *testing.T) string { return filepath.Join(t.TempDir(), "node-1") }

func startInterceptor(t *testing.T, dataDirectory string) *testInterceptor {
	interceptor := &testInterceptor{loop: looptest.Start(t)}
	var err error
	if interceptor.Interceptor, err = NewInterceptor(Options{Loop: interceptor.loop.Loop, DataDirectory: dataDirectory, Disk: &interceptor.disk, Seed: 1}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { interceptor.Close() })
	return interceptor
}

func startWithSettings(t *testing.T, dataDirectory string, settings faultapi.Settings) *testInterceptor {
	interceptor := startInterceptor(t, dataDirectory)
	require.NoError(t, interceptor.SetSettings(t.Context(), settings))
	return interceptor
}

func TestCutSelectsPeerAndDirection(t *testing.T) {
	interceptor := startWithSettings(t, newDataDirectory(t), faultapi.Settings{Links: []faultapi.LinkRule{
		{Peers: []raft.NodeID{2}, Direction: faultapi.DirectionIn, IsCut: true},
		{Peers: []raft.NodeID{3}, Direction: faultapi.DirectionOut, IsCut: true},
		{Peers: []raft.NodeID{4}, IsCut: true},
	}})
	var received, sent []raft.NodeID
	receive := interceptor.FilterInbound(func(peer raft.NodeID, _ transport.Channel, _ []byte) { received = append(received, peer) })
	send := interceptor.FilterOutbound(func(peer raft.NodeID, _ transport.Channel, _ []byte) { sent = append(sent, peer) })
	for peer := raft.NodeID(2); peer <= 5; peer++ {
		receive(peer, transport.ChannelRaft, nil)
		send(peer, transport.ChannelHints, nil)
	}
	if !slices.Equal(received, []raft.NodeID{3, 5}) || !slices.Equal(sent, []raft.NodeID{2, 5}) {
		t.Errorf("expected frames from [3 5] and to [2 5], actual %v and %v", received, sent)
	}
	if expected, actual := (faultapi.Counters{Inbound: faultapi.LinkCounters{Cut: 2}, Outbound: faultapi.LinkCounters{Cut: 2}}), interceptor.GetStatus().Counters; expected != actual {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

const frameCount = 200

// sendNumberedFrames returns the numbers in their order of delivery, and the counters.
func sendNumberedFrames(t *testing.T, rule faultapi.LinkRule) (delivered []byte, counters faultapi.LinkCounters) {
	interceptor := startWithSettings(t, newDataDirectory(t), faultapi.Settings{Links: []faultapi.LinkRule{rule}})
	start := time.Now()
	send := interceptor.FilterOutbound(func(_ raft.NodeID, _ transport.Channel, payload []byte) {
		if elapsed := time.Since(start); elapsed < rule.Delay {
			t.Errorf("expected a delay of %v, actual %v", rule.Delay, elapsed)
		}
		delivered = append(delivered, payload...)
	})
	interceptor.loop.Execute(func() {
		payload := make([]byte, 1)
		for number := range frameCount {
			payload[0] = byte(number)
			send(2, transport.ChannelRaft, payload)
		}
	})
	interceptor.loop.WaitUntil("no frame is held", func() bool { return interceptor.outbound.heldSize == 0 })
	return delivered, interceptor.GetStatus().Counters.Outbound
}

func countDistinct(values []byte) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}

func TestDelayPreservesOrder(t *testing.T) {
	actual, counters := sendNumberedFrames(t, faultapi.LinkRule{Delay: 20 * time.Millisecond})
	if countDistinct(actual) != frameCount || !slices.IsSorted(actual) || counters != (faultapi.LinkCounters{Delayed: frameCount}) {
		t.Errorf("expected %d delayed frames in order, actual %v with %+v", frameCount, actual, counters)
	}
}

func TestJitterReorders(t *testing.T) {
	actual, counters := sendNumberedFrames(t, faultapi.LinkRule{Jitter: 20 * time.Millisecond})
	if countDistinct(actual) != frameCount || slices.IsSorted(actual) || counters.Reordered == 0 {
		t.Errorf("expected %d frames out of order, actual %v with %+v", frameCount, actual, counters)
	}
}

func TestLossAndDuplicationAreCounted(t *testing.T) {
	actual, counters := sendNumberedFrames(t, faultapi.LinkRule{Loss: 0.25, Duplication: 0.5})
	expected := faultapi.LinkCounters{Lost: uint64(frameCount - countDistinct(actual)), Duplicated: uint64(len(actual) - countDistinct(actual))}
	if counters != expected || counters.Lost < 30 || counters.Lost > 70 || counters.Duplicated < 50 || counters.Duplicated > 100 {
		t.Errorf("expected %+v, with about 50 lost and 75 duplicated, actual %+v", expected, counters)
	}
}

func TestHeldFramesAreBounded(t *testing.T) {
	interceptor := startWithSettings(t, newDataDirectory(t), faultapi.Settings{Links: []faultapi.LinkRule{{Delay: time.Minute}}})
	send := interceptor.FilterOutbound(func(raft.NodeID, transport.Channel, []byte) {})
	interceptor.loop.Execute(func() {
		for range 20 {
			send(2, transport.ChannelRaft, make([]byte, maxHeldSize/16))
		}
	})
	if expected, actual := (faultapi.LinkCounters{Delayed: 15, Lost: 5}), interceptor.GetStatus().Counters.Outbound; expected != actual {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestProcessIsLaggedAndItsSleepConverted(t *testing.T) {
	const lag = 10 * time.Millisecond
	interceptor := startWithSettings(t, newDataDirectory(t), faultapi.Settings{LoopLag: lag, RawClock: faultapi.ClockSettings{Skew: 1}})
	start := time.Now()
	sleep := interceptor.WrapProcess(func() time.Duration { return time.Second })()
	if elapsed := time.Since(start); sleep != time.Second/2-lag || elapsed < lag || interceptor.GetStatus().Counters.LaggedIterations != 1 {
		t.Errorf("expected a sleep of 490ms after one lag of %v, actual %v after %v", lag, sleep, elapsed)
	}
}

func TestSettingsSurviveRestartUntilRemoved(t *testing.T) {
	dataDirectory := newDataDirectory(t)
	expected := faultapi.Settings{
		BootClock: faultapi.ClockSettings{Skew: 0.005},
		Disk:      faultapi.DiskSettings{IsStalled: true, IsFailing: true},
		Links:     []faultapi.LinkRule{{Peers: []raft.NodeID{2}, IsCut: true}},
	}
	if actual := startWithSettings(t, dataDirectory, expected).disk.settings; actual != expected.Disk {
		t.Errorf("expected %+v, actual %+v", expected.Disk, actual)
	}
	expected.Disk.IsFailing = false
	restarted := startInterceptor(t, dataDirectory+"/")
	if actual := restarted.GetStatus().Settings; !reflect.DeepEqual(expected, actual) || restarted.disk.settings != expected.Disk {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
	require.NoError(t, RemoveState(dataDirectory))
	if _, err := ReadServingIntervals(dataDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("expected no record, actual %v", err)
	}
	if actual := startInterceptor(t, dataDirectory).GetStatus().Settings; !actual.IsZero() {
		t.Errorf("expected no faults, actual %+v", actual)
	}
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	interceptor := startInterceptor(t, newDataDirectory(t))
	for expected, settings := range map[string]faultapi.Settings{
		"raw_clock skew -2":    {RawClock: faultapi.ClockSettings{Skew: -2}},
		"boot_clock step -1s":  {BootClock: faultapi.ClockSettings{Step: -time.Second}},
		"loop_lag 1h":          {LoopLag: time.Hour},
		"loss NaN":             {Links: []faultapi.LinkRule{{Loss: math.NaN()}}},
		`direction "sideways"`: {Links: []faultapi.LinkRule{{Direction: "sideways"}}},
		"number of links 257":  {Links: make([]faultapi.LinkRule, faultapi.MaxLinkRuleCount+1)},
	} {
		if actual := interceptor.SetSettings(t.Context(), settings); !errors.Is(actual, faultapi.ErrInvalidSettings) || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
	if actual := interceptor.GetStatus().Settings; !actual.IsZero() {
		t.Errorf("expected no faults, actual %+v", actual)
	}
}

func TestRecordHoldsHostInstantOfTheClockReading(t *testing.T) {
	dataDirectory := newDataDirectory(t)
	interceptor := startWithSettings(t, dataDirectory, faultapi.Settings{RawClock: faultapi.ClockSettings{Step: time.Hour, IsFrozen: true}})
	before := clock.System{}.Now().Raw
	interceptor.GetClock().Now()
	after := clock.System{}.Now().Raw
	time.Sleep(time.Millisecond) // a pause between the lease check and the record
	interceptor.RecordLeaseRead(3)
	if actual, err := ReadServingIntervals(dataDirectory); err != nil || len(actual) != 1 || actual[0].Start < before || actual[0].End > after {
		t.Errorf("expected one interval within %d to %d, actual %+v, error %v", before, after, actual, err)
	}
}

func TestRecordSurvivesKillAndRestart(t *testing.T) {
	const variable = "LEASEKV_TEST_RECORD_DIRECTORY"
	if dataDirectory := os.Getenv(variable); dataDirectory != "" {
		record := startInterceptor(t, dataDirectory).record
		record.AddCheck(2, 10)
		record.AddCheck(2, 20)
		record.AddCheck(5, 30)
		t.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
	dataDirectory := newDataDirectory(t)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+dataDirectory)
	if err := child.Run(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("expected the child to be killed, actual %v", err)
	}
	startInterceptor(t, dataDirectory).record.AddCheck(6, 40)
	expected := []ServingInterval{{2, 10, 20, 2}, {5, 30, 30, 1}, {6, 40, 40, 1}}
	if actual, err := ReadServingIntervals(dataDirectory); err != nil || !slices.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v, error %v", expected, actual, err)
	}
}

func TestIncompleteRecordIsAnError(t *testing.T) {
	dataDirectory := newDataDirectory(t)
	record := startInterceptor(t, dataDirectory).record
	for term := range raft.Term(maxIntervalCount + 2) {
		record.AddCheck(term+1, 1)
	}
	if _, err := ReadServingIntervals(dataDirectory); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("expected an error for the overflow, actual %v", err)
	}
	require.NoError(t, os.Truncate(getRecordPath(dataDirectory), 100))
	if _, err := ReadServingIntervals(dataDirectory); err == nil || !strings.Contains(err.Error(), "has 100 bytes") {
		t.Errorf("expected an error for the size, actual %v", err)
	}
}
