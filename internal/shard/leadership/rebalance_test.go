package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// listReturns checks once a second for secondCount seconds, and returns the seconds of the returns.
func listReturns(secondCount int, isReady func(second int) bool) []int {
	timer, start := newReturnTimer(10*time.Second), clock.Instant(0)
	var seconds []int
	for second := range secondCount {
		if timer.recordCheck(start.Add(time.Duration(second)*time.Second), isReady(second)) {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func TestReturnTimer(t *testing.T) {
	for _, test := range []struct {
		name     string
		isReady  func(second int) bool
		expected []int
	}{
		{"an unstable node never leads", func(second int) bool { return second%9 != 0 }, nil},
		{"repeated returns back off to a limit", func(int) bool { return true }, []int{10, 31, 72, 153, 314, 475}},
		{"the back-off ends after a quiet period", func(second int) bool { return second < 32 || second >= 480 }, []int{10, 31, 490}},
	} {
		if actual := listReturns(500, test.isReady); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected returns at %v, actual %v", test.name, test.expected, actual)
		}
	}
}
