package bench

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// Each power of two of microseconds has 64 buckets, so a percentile is at most 1.6% too high.
const (
	subBucketBits = 6
	bucketCount   = (32 - subBucketBits + 1) << subBucketBits
)

// Histogram counts latencies. The zero value is empty.
type Histogram struct {
	count   int64
	maximum time.Duration
	buckets [bucketCount]int64
}

func findBucket(latency time.Duration) int {
	microseconds := uint32(min(max(latency/time.Microsecond, 0), math.MaxUint32))
	shift := max(bits.Len32(microseconds)-subBucketBits-1, 0)
	return shift<<subBucketBits + int(microseconds>>shift)
}

// CountAtLeast returns the number of latencies from the bucket of latency upward.
func (h *Histogram) CountAtLeast(latency time.Duration) (sum int64) {
	for _, count := range h.buckets[findBucket(latency):] {
		sum += count
	}
	return sum
}

// Record adds one latency.
func (h *Histogram) Record(latency time.Duration) {
	h.buckets[findBucket(latency)]++
	h.count++
	h.maximum = max(h.maximum, latency)
}

// Merge adds the latencies of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range &other.buckets {
		h.buckets[index] += count
	}
	h.count += other.count
	h.maximum = max(h.maximum, other.maximum)
}

// GetPercentile returns an upper bound of the lowest percent of the latencies, or 0 if there are none.
func (h *Histogram) GetPercentile(percent float64) time.Duration {
	remaining := max(int64(math.Ceil(float64(h.count)*percent/100)), 1)
	for index, count := range &h.buckets {
		if remaining -= count; remaining <= 0 && index < bucketCount-1 {
			shift := max(index>>subBucketBits-1, 0)
			return min(time.Duration(index-shift<<subBucketBits+1)<<shift*time.Microsecond, h.maximum)
		}
	}
	return h.maximum
}

// Percentiles summarizes a Histogram.
type Percentiles struct {
	P50  time.Duration `json:"p50_ns"`
	P99  time.Duration `json:"p99_ns"`
	P999 time.Duration `json:"p99_9_ns"`
	Max  time.Duration `json:"max_ns"`
}

// GetPercentiles returns the percentiles that reports show.
func (h *Histogram) GetPercentiles() Percentiles {
	return Percentiles{h.GetPercentile(50), h.GetPercentile(99), h.GetPercentile(99.9), h.maximum}
}

// packedHistogram is the maximum, and then an index difference and a count for each occupied
// bucket, all as varints: a few hundred bytes instead of 14 KB.
type packedHistogram []byte

func (h *Histogram) packBuckets() packedHistogram {
	packed := binary.AppendUvarint(make([]byte, 0, 2*bucketCount), uint64(h.maximum))
	previousIndex := 0
	for index, count := range &h.buckets {
		if count != 0 {
			packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(index-previousIndex)), uint64(count))
			previousIndex = index
		}
	}
	return append(packedHistogram(nil), packed...)
}

func (h *Histogram) mergePacked(packed packedHistogram) {
	reader := wire.NewReader(packed)
	h.maximum = max(h.maximum, time.Duration(reader.ReadUint()))
	for index := int64(0); reader.Len() > 0; {
		index += int64(reader.ReadUint())
		count := int64(reader.ReadUint())
		h.buckets[index] += count
		h.count += count
	}
}
