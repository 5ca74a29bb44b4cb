package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newTickingSource returns a source with the given resolution, of which a reading takes 15 ns.
func newTickingSource(resolution time.Duration) func() Instant {
	var now time.Duration
	return func() Instant {
		now += 15
		return Instant(now.Truncate(resolution))
	}
}

func TestProbeSeesEveryHardwareCounterTick(t *testing.T) {
	// TSC, ARM generic timer, Hyper-V, ACPI PM timer and a 1 MHz counter.
	for _, resolution := range []time.Duration{1, 42, 100, 280, 1000} {
		read := newTickingSource(resolution)
		require.True(t, isFineGrained(read))
		for range 10_000 {
			require.True(t, isAdvancing(read), "resolution %v", resolution)
		}
	}
	require.False(t, isFineGrained(newTickingSource(time.Millisecond)))
}

func TestProbeSeesInjectedStops(t *testing.T) {
	if !(System{}).IsFineGrained() {
		t.Skip("the clock source is coarse")
	}
	for distortion, expected := range map[Distortion]bool{
		{}: true, {Skew: -0.5}: true, {Step: time.Hour}: true, {IsFrozen: true, IsUnobservable: true}: true,
		{IsFrozen: true}: false, {Pause: time.Hour}: false, {Skew: -1}: false,
	} {
		for _, sources := range [][2]Distortion{{distortion, distortion}, {distortion, {}}, {{}, distortion}} {
			faulty := NewFaulty(System{}, Distortion{}, Distortion{})
			faulty.SetDistortions(sources[0], sources[1])
			require.Equal(t, expected, faulty.IsRunning(), "%+v", sources)
		}
	}
}

func BenchmarkSystemIsRunning(b *testing.B) {
	for b.Loop() {
		System{}.IsRunning()
	}
}
