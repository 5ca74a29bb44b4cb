package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPercentilesBoundTheExactValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var histogram, unpacked Histogram
	latencies := make([]time.Duration, 10_000)
	for index := range latencies {
		latencies[index] = time.Duration(math.Pow(10, 2+10*random.Float64()))
		histogram.Record(latencies[index])
	}
	slices.Sort(latencies)
	for percent := 1; percent <= 100; percent++ {
		expected, actual := latencies[percent*100-1], histogram.GetPercentile(float64(percent))
		if actual < expected || actual > expected+expected/64+time.Microsecond {
			t.Errorf("p%d: expected %v or up to 1.6%% more, actual %v", percent, expected, actual)
		}
	}
	if unpacked.mergePacked(histogram.packBuckets()); unpacked != histogram {
		t.Error("expected packing to preserve the histogram")
	}
}

func TestTimelineSelectsShardsAndTimes(t *testing.T) {
	timeline := newTimeline(3, time.Second)
	addRead := func(shard int, start, latency time.Duration, failedCount int64) {
		var histogram Histogram
		histogram.Record(latency)
		timeline.addSample(shard, sample{start, opRead, failedCount, histogram.packBuckets()})
	}
	addRead(0, 0, 1, 0)
	addRead(0, 2*time.Second, 2, 1)
	addRead(1, 2*time.Second, 3, 0)
	addRead(2, 2*time.Second, 4, 0)
	addRead(1, 3*time.Second, 5, 0)
	reads, writes := timeline.GetStatistics([]int{0, 1}, time.Second, 3*time.Second)
	expected := Summary{Count: 2, FailedCount: 1, Rate: 0.5, Percentiles: Percentiles{3, 3, 3, 3}}
	if actual := reads.Summarize(2 * time.Second); actual != expected || writes.Latency.count != 0 {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
	var actualCounts []int64
	for _, point := range timeline.GetSeries(nil) {
		actualCounts = append(actualCounts, point.Reads.Count)
	}
	if expectedCounts := []int64{1, 0, 3, 1}; !slices.Equal(actualCounts, expectedCounts) {
		t.Errorf("expected the counts %v, actual %v", expectedCounts, actualCounts)
	}
}

func TestTimelineIsBounded(t *testing.T) {
	timeline := newTimeline(1, time.Second)
	longest := Gap{0, 0, time.Hour}
	timeline.addGap(longest)
	for index := range time.Duration(maxIntervalCount + 100) {
		timeline.addSample(0, sample{start: time.Duration(int(index)) * time.Second, latency: new(Histogram).packBuckets()})
		timeline.addGap(Gap{0, time.Hour + index, time.Hour + 2*index})
	}
	if actual := len(timeline.shards[0].samples); actual != maxIntervalCount {
		t.Errorf("expected %d samples, actual %d", maxIntervalCount, actual)
	}
	if actual := timeline.GetGaps(nil); len(actual) != maxGapCount || actual[0] != longest {
		t.Errorf("expected %d gaps from %+v, actual %d from %+v", maxGapCount, longest, len(actual), actual[0])
	}
}
