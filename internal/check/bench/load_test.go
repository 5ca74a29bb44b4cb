package bench

import (
	"context"
	"errors"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// newTestOptions returns a load of about 2,000 reads and 600 writes, however slow the machine is.
func newTestOptions(mock *mockCluster, driver Driver) Options {
	options := NewDefaultOptions()
	options.Addresses, options.Driver, options.Seed = mock.addresses[:1], driver, 1
	options.ReadRate, options.WriteRate, options.KeyCount, options.ThreadCount = 5000, 1500, 200, 2
	options.WarmUp, options.Duration, options.SeriesInterval = 0, 400*time.Millisecond, 100*time.Millisecond
	if driver == DriverClient {
		options.ThreadCount *= threadsPerCallDriver
	}
	return options
}

func runWithEachDriver(t *testing.T, name string, test func(*testing.T, Driver)) {
	for _, driver := range []Driver{DriverLoop, DriverClient} {
		t.Run(name+"/"+string(driver), func(t *testing.T) {
			t.Parallel()
			test(t, driver)
		})
	}
}

func runTestLoad(t *testing.T, options Options) *Result {
	t.Helper()
	result, err := prepareAndRun(t.Context(), options)
	require.NoError(t, err)
	return result
}

func runCleanLoad(t *testing.T, options Options) *Result {
	t.Helper()
	result := runTestLoad(t, options)
	if err := result.Check(false); err != nil {
		t.Fatalf("expected a clean check, actual %v with %v", err, result.FailureCounts)
	}
	return result
}

func TestRatesWarmUpAndBursts(t *testing.T) {
	runWithEachDriver(t, "load", func(t *testing.T, driver Driver) {
		mock := startMockCluster(t, 3, true, nil)
		options := newTestOptions(mock, driver)
		options.WarmUp, options.WriteRate, options.BurstSize, options.BurstInterval = 200*time.Millisecond, 0, 101, 150*time.Millisecond
		result := runCleanLoad(t, options)
		if expected, actual := 2000.0, float64(result.Reads.Count); math.Abs(actual-expected) > 5*math.Sqrt(expected) {
			t.Errorf("expected about %v reads, actual %v", expected, actual)
		}
		if expected := int64(2 * 101); result.Writes.Count != expected {
			t.Errorf("expected %d measured writes, actual %d", expected, result.Writes.Count)
		}
		_, writes := result.Timeline.GetStatistics(nil, 0, time.Hour)
		mock.inspectState(func() {
			if expected := 3 * 101; mock.writeCount != expected || writes.CountSuccesses() != int64(expected) {
				t.Errorf("expected %d writes, actual %d executed and %d in the timeline", expected, mock.writeCount, writes.CountSuccesses())
			}
		})
	})
}

func TestBurstOfLargeValuesExceedsOneWrite(t *testing.T) {
	t.Parallel()
	options := newTestOptions(startMockCluster(t, 1, true, nil), DriverLoop)
	options.ValueSize, options.KeyCount, options.WriteRate = 4096, 2000, 0
	options.BurstSize, options.BurstInterval = 500, options.Duration*3/4
	if actual := runCleanLoad(t, options).Writes.Count; actual != int64(options.BurstSize) {
		t.Errorf("expected %d writes, actual %d", options.BurstSize, actual)
	}
}

func TestSecondRunReusesKeys(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 2, true, nil)
	options := newTestOptions(mock, DriverLoop)
	for _, step := range []struct {
		keyCount, valueSize int
		expected            int64
	}{{200, 0, 200}, {200, 0, 0}, {20_000, 0, 19_800}, {1000, 4096, 1000}, {1000, 4096, 0}, {1000, MinValueSize, 1000}, {200, 0, 0}} {
		options.KeyCount, options.ValueSize, options.Duration = step.keyCount, step.valueSize, 100*time.Millisecond
		if actual := runCleanLoad(t, options).PreloadedKeyCount; actual != step.expected {
			t.Errorf("%+v: actual %d preloaded keys", step, actual)
		}
	}
}

func TestForeignKeyIsNotOverwritten(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 2, true, nil)
	options := newTestOptions(mock, DriverLoop)
	runCleanLoad(t, options)
	for _, value := range []string{"", "5000", "500000000000", "text"} {
		var expected map[string]string
		mock.inspectState(func() {
			for key := range mock.values {
				mock.values[key] = value
			}
			expected = maps.Clone(mock.values)
		})
		if _, err := prepareAndRun(t.Context(), options); !errors.Is(err, ErrForeignKey) {
			t.Errorf("value %q: expected ErrForeignKey, actual %v", value, err)
		}
		mock.inspectState(func() {
			if !maps.Equal(expected, mock.values) {
				t.Errorf("value %q: expected unchanged keys", value)
			}
		})
	}
}

func TestPreloadOutlastsOverloadAndUnknownOutcomes(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 2, true, func(m *mockCluster, request mockRequest) []byte {
		if choice := m.random.IntN(4); request.arguments[0] == "MSET" && choice < 2 {
			return []byte([]string{"-TRYAGAIN overloaded\r\n", "-UNCERTAIN leader changed\r\n"}[choice])
		}
		return nil
	})
	runCleanLoad(t, newTestOptions(mock, DriverLoop))
	mock.inspectState(func() {
		if expected, actual := 200, len(mock.values); actual != expected {
			t.Errorf("expected %d keys, actual %d", expected, actual)
		}
	})
}

func TestOneShardWithoutPipelining(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 4, true, nil)
	options := newTestOptions(mock, DriverLoop)
	options.Shard, options.ConnectionCount = 2, 100
	runCleanLoad(t, options)
	slotMap := slot.NewEvenMap(4)
	mock.inspectState(func() {
		for key := range mock.values {
			if actual := slotMap.FindKeyShard([]byte(key)); actual != options.Shard {
				t.Fatalf("key %q: expected shard %d, actual %d", key, options.Shard, actual)
			}
		}
		if mock.maxPipelineDepth != 1 || mock.readerCount < 50 {
			t.Errorf("expected depth 1 on 50 read connections, actual depth %d on %d", mock.maxPipelineDepth, mock.readerCount)
		}
	})
	options.Shard = 4
	if _, err := prepareAndRun(t.Context(), options); !errors.Is(err, ErrInvalidOptions) {
		t.Errorf("shard 4 of 4: expected ErrInvalidOptions, actual %v", err)
	}
}

func TestPipelineDepthBoundsUnansweredRequests(t *testing.T) {
	t.Parallel()
	mock := startMockCluster(t, 1, true, nil)
	options := newTestOptions(mock, DriverLoop)
	options.ConnectionCount, options.PipelineDepth = 2, 3
	options.BurstSize, options.BurstInterval = 100, options.Duration/2
	runCleanLoad(t, options)
	mock.inspectState(func() { require.Equal(t, options.PipelineDepth, mock.maxPipelineDepth) })
}

func TestRefusedWriteIsTimedAndRetried(t *testing.T) {
	t.Parallel()
	const refusalDelay = 30 * time.Millisecond
	mock := startMockCluster(t, 1, true, interceptOnce("DEBIT", 5, func(*mockCluster, mockRequest) []byte {
		time.Sleep(refusalDelay)
		return []byte("-TRYAGAIN overloaded\r\n")
	}))
	refusals := runCleanLoad(t, newTestOptions(mock, DriverLoop)).WriteRefusals
	require.EqualValues(t, 1, refusals.Count)
	require.GreaterOrEqual(t, refusals.P50, refusalDelay)
}

// A generator that waited for replies would send one slow request here, and report a low median.
func TestSilentLeaderDelaysEveryDueRequest(t *testing.T) {
	runWithEachDriver(t, "load", func(t *testing.T, driver Driver) {
		mock := startMockCluster(t, 1, true, interceptOnce("GET", 0, func(m *mockCluster, _ mockRequest) []byte {
			m.leaders[0] = 1
			return silentReply
		}))
		options := newTestOptions(mock, driver)
		options.ThreadCount, options.WriteRate, options.Duration = 1, 0, routing.SuspicionTimeout/2
		result := runCleanLoad(t, options)
		if expected := routing.SuspicionTimeout / 4; result.Reads.P50 < expected {
			t.Errorf("expected a median of at least %v, actual %v", expected, result.Reads.P50)
		}
		if actual := FindLongestGap(result.Gaps); actual.Start != 0 || actual.End < options.Duration {
			t.Errorf("expected a gap from 0 to at least %v, actual %+v", options.Duration, actual)
		}
	})
}

func TestFailuresCountInPercentiles(t *testing.T) {
	for name, reply := range map[string]string{"refusal": "-TRYAGAIN no lease\r\n", "final error": "-ERR out of memory\r\n"} {
		runWithEachDriver(t, name, func(t *testing.T, driver Driver) {
			options := newTestOptions(startMockCluster(t, 2, true, func(_ *mockCluster, request mockRequest) []byte {
				if request.arguments[0] == "GET" && request.node == 0 {
					return []byte(reply)
				}
				return nil
			}), driver)
			options.ReadTimeout = 300 * time.Millisecond
			result := runTestLoad(t, options)
			if err := result.Check(false); !errors.Is(err, ErrFailedRequests) || result.Check(true) != nil {
				t.Errorf("expected only ErrFailedRequests, actual %v", err)
			}
			failing, _ := result.Timeline.GetStatistics([]int{0}, 0, time.Hour)
			if failing.FailedCount == 0 || failing.CountSuccesses() != 0 || failing.Latency.GetPercentile(0) < options.ReadTimeout || result.Reads.P99 < options.ReadTimeout {
				t.Errorf("expected only failures of at least %v, actual %+v on shard 0 and %+v in all", options.ReadTimeout, failing.Summarize(0), result.Reads)
			}
			if expected, actual := (Gap{0, 0, options.Duration}), result.Timeline.GetGaps([]int{0}); len(actual) != 1 || actual[0] != expected {
				t.Errorf("expected the gap %+v, actual %+v", expected, actual)
			}
		})
	}
}

// The router fails such a request while the driver is still submitting the others of its iteration.
func TestRequestsThatExpireBeforeTheirSubmissionFail(t *testing.T) {
	options := newTestOptions(startMockCluster(t, 1, true, nil), DriverLoop)
	options.WriteRate, options.BurstSize, options.BurstInterval, options.WriteTimeout = 0, 100, 300*time.Millisecond, time.Nanosecond
	result := runTestLoad(t, options)
	require.EqualValues(t, options.BurstSize, result.FailureCounts[FailureTimeout])
	require.NoError(t, result.Check(true))
}

func TestStopCompletesChecksAndCancelAbandonsThem(t *testing.T) {
	for name, isStop := range map[string]bool{"stop": true, "cancel": false} {
		runWithEachDriver(t, name, func(t *testing.T, driver Driver) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			end := make(chan struct{})
			options := newTestOptions(startMockCluster(t, 2, true, interceptOnce("DEBIT", 50, func(*mockCluster, mockRequest) []byte {
				close(end)
				return nil
			})), driver)
			options.Duration = 0
			load, err := PrepareLoad(ctx, options)
			require.NoError(t, err)
			defer load.Close()
			go func() {
				if <-end; isStop {
					load.Stop()
				} else {
					cancel()
				}
			}()
			result, err := load.Run(ctx)
			if isStop && (err != nil || result.Check(false) != nil || result.ReadBackKeyCount == 0) {
				t.Errorf("expected a complete check, actual %v, %v and %d keys", err, result.Check(false), result.ReadBackKeyCount)
			}
			if !isStop && (!errors.Is(err, context.Canceled) || !errors.Is(result.Check(true), ErrIncomplete)) {
				t.Errorf("expected context.Canceled and ErrIncomplete, actual %v and %v", err, result.Check(true))
			}
		})
	}
}

func TestCancelCountsNoPendingRequestAsFailed(t *testing.T) {
	for _, command := range []string{"GET", "DEBIT"} {
		runWithEachDriver(t, command, func(t *testing.T, driver Driver) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			options := newTestOptions(startMockCluster(t, 1, true, interceptOnce(command, 50, func(*mockCluster, mockRequest) []byte {
				cancel()
				return silentReply
			})), driver)
			options.Duration = 0
			result, err := prepareAndRun(ctx, options)
			require.ErrorIs(t, err, context.Canceled)
			require.Zero(t, result.CountFailures(), "failures by cause: %v", result.FailureCounts)
		})
	}
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, adjust := range map[string]func(*Options){
		"read-rate NaN":      func(o *Options) { o.ReadRate = math.NaN() },
		"read-rate 0":        func(o *Options) { o.ReadRate, o.WriteRate = 0, 0 },
		"keys 0":             func(o *Options) { o.KeyCount = 0 },
		"value-size 1048577": func(o *Options) { o.ValueSize = MaxValueSize + 1 },
		`key-prefix "a"`:     func(o *Options) { o.KeyPrefix = "a" },
		`key-prefix "{ab`:    func(o *Options) { o.KeyPrefix = "{abcd}" },
		"pools 5":            func(o *Options) { o.ConnectionCount, o.PoolCount = 10, 5 },
		"pool-order other":   func(o *Options) { o.PoolOrder = "other" },
		"driver other":       func(o *Options) { o.Driver = "other" },
		"connections 1000":   func(o *Options) { o.Driver, o.ConnectionCount = DriverClient, 1000 },
	} {
		options := NewDefaultOptions()
		adjust(&options)
		if actual := options.Validate(); !errors.Is(actual, ErrInvalidOptions) || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func prepareAndRun(ctx context.Context, options Options) (*Result, error) {
	load, err := PrepareLoad(ctx, options)
	if err != nil {
		return nil, err
	}
	defer load.Close()
	return load.Run(ctx)
}
