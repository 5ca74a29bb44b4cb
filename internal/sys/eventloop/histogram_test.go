package eventloop

import (
	"testing"
	"time"
)

func TestHistogramBoundsAreInclusive(t *testing.T) {
	var actual Histogram
	for _, duration := range []time.Duration{0, HistogramBounds[0], HistogramBounds[0] + 1, time.Hour} {
		actual.AddSample(duration)
	}
	expected := Histogram{Sum: time.Hour + 2*HistogramBounds[0] + 1}
	expected.Counts[0], expected.Counts[1], expected.Counts[len(HistogramBounds)] = 2, 1, 1
	if actual != expected {
		t.Errorf("expected %v, actual %v", expected, actual)
	}
}
