package sim

import (
	"fmt"
	"strings"
)

// resumeBucketWidth is in election timeouts.
const resumeBucketWidth = 0.1

// ResumeHistogram counts runs by Result.ResumeTime, up to the two election timeouts of P5.
type ResumeHistogram [20]int

func (h *ResumeHistogram) addSample(resumeTime float64) {
	h[min(int(resumeTime/resumeBucketWidth), len(h)-1)]++
}

func (h *ResumeHistogram) mergeCounts(other *ResumeHistogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// String lists the lower bound and the count of each bucket that is not empty.
func (h *ResumeHistogram) String() string {
	var buckets []string
	for bucket, count := range h {
		if count > 0 {
			buckets = append(buckets, fmt.Sprintf("%.1f=%d", float64(bucket)*resumeBucketWidth, count))
		}
	}
	return strings.Join(buckets, " ")
}
