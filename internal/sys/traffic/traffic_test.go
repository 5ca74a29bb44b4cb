package traffic

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestRatesCoverOnlyTheRetainedSamplesOfEachRecorder(t *testing.T) {
	var busy, slow Recorder
	end := clock.Instant(time.Minute)
	for age := 5000; age > 0; age-- {
		key := "hot"
		if age%4 != 0 {
			key = fmt.Sprint("card:", age)
		}
		busy.addSample(Read, []byte(key), end.Add(-time.Duration(age)*time.Millisecond))
	}
	for age := 30; age > 0; age-- {
		slow.addSample(Write, []byte("hot"), end.Add(-time.Duration(age)*time.Second))
	}
	actual := listHotKeys(end, []*Recorder{&busy, &slow})
	require.Len(t, actual, 1)
	require.InEpsilon(t, 250*meanSampleInterval, actual[0].ReadRate, 0.01)
	require.InEpsilon(t, meanSampleInterval, actual[0].WriteRate, 0.01)
	require.Empty(t, listHotKeys(end.Add(MaxSampleAge), []*Recorder{&busy, &slow}))
}

func TestPeriodicWorkloadIsSampledEvenlyWithoutAllocation(t *testing.T) {
	const expectedSampleCount = 10_000
	recorder, keys := new(Recorder), [][]byte{[]byte("a"), []byte("b"), []byte("c"), []byte("d")}
	require.Zero(t, testing.AllocsPerRun(expectedSampleCount, func() {
		for index := range meanSampleInterval {
			recorder.RecordKey(Read, keys[index%len(keys)])
		}
	}))
	require.InEpsilon(t, expectedSampleCount, recorder.sampleCount, 0.05)
	require.Len(t, ListHotKeys(recorder), len(keys))
}

func TestLongKeysWithOnePrefixStayDistinct(t *testing.T) {
	var recorder Recorder
	prefix := strings.Repeat("k", MaxNameSize)
	for index := range 2 * minSampleCount {
		recorder.addSample(Read, fmt.Append(nil, prefix, index%2), 0)
	}
	actual := listHotKeys(0, []*Recorder{&recorder})
	require.Len(t, actual, 2)
	require.Equal(t, fmt.Sprintf("%q... (%d bytes)", prefix, MaxNameSize+1), actual[0].FormatName())
}

func TestKeyNameIsPrintableAndSurvivesJSON(t *testing.T) {
	expected := Key{Name: "\x1b[2J\n\xff\u202e\""}
	require.Equal(t, `"\x1b[2J\n\xff\u202e\""`, expected.FormatName())
	data, err := json.Marshal(expected)
	require.NoError(t, err)
	var actual Key
	require.NoError(t, json.Unmarshal(data, &actual))
	require.Equal(t, expected, actual)
}

func TestRecorderWithArbitraryContentIsUsable(t *testing.T) {
	recorder := new(Recorder)
	_, _ = rand.NewChaCha8([32]byte{}).Read(unsafe.Slice((*byte)(unsafe.Pointer(recorder)), unsafe.Sizeof(*recorder)))
	recorder.SampleKey(Read, []byte("key"))
	require.Empty(t, ListHotKeys(recorder))
}

func TestQuantilesOfAnIncrease(t *testing.T) {
	var recorder Recorder
	recorder.RecordLatency(Read, time.Second, 1000)
	previous := recorder.Latencies
	recorder.RecordLatency(Read, time.Millisecond, 98)
	recorder.RecordLatency(Read, 3*time.Millisecond, 1)
	recorder.RecordLatency(Read, time.Hour, 1)
	var increase Latencies
	increase.AddIncrease(previous, recorder.Latencies)
	for quantile, expected := range map[float64]time.Duration{0.5: time.Millisecond, 0.99: 5 * time.Millisecond, 1: Unbounded} {
		require.Equal(t, expected, FindQuantileBound(increase.Reads, quantile))
	}
	require.Zero(t, FindQuantileBound(increase.Writes, 0.99))
}

func BenchmarkRecordKey(b *testing.B) {
	recorder, key := new(Recorder), []byte("limit:{card:123456789}")
	for range b.N {
		recorder.RecordKey(Read, key)
	}
}
