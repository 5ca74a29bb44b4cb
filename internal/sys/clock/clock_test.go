package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

type manualClock struct{ reading Reading }

func (c *manualClock) Now() Reading { return c.reading }

func (c *manualClock) advanceTime(duration time.Duration) {
	c.reading = Reading{Raw: c.reading.Raw.Add(duration), Boot: c.reading.Boot.Add(duration)}
}

func TestSystemAdvancesWithRealTime(t *testing.T) {
	const sleep, minimum = 20 * time.Millisecond, 15 * time.Millisecond
	before := System{}.Now()
	time.Sleep(sleep)
	if after := (System{}).Now(); after.Raw.Sub(before.Raw) < minimum || after.Boot.Sub(before.Boot) < minimum {
		t.Errorf("expected both sources to advance by %v, actual %+v to %+v", sleep, before, after)
	}
}

func TestFaultyAccumulatesOffsets(t *testing.T) {
	host := &manualClock{Reading{Raw: 1000, Boot: 5000}}
	faulty := NewFaulty(host, Distortion{}, Distortion{})
	for index, step := range []struct {
		raw, boot                 Distortion
		expectedRaw, expectedBoot time.Duration // after a further 2 s of host time
	}{
		{Distortion{}, Distortion{}, 0, 0},
		{Distortion{Skew: -0.25}, Distortion{Skew: 0.5}, -500 * time.Millisecond, time.Second},
		{Distortion{IsFrozen: true}, Distortion{}, -2500 * time.Millisecond, time.Second},
		{Distortion{}, Distortion{Step: 3 * time.Second}, -2500 * time.Millisecond, 4 * time.Second},
		{Distortion{}, Distortion{Step: 3 * time.Second}, -2500 * time.Millisecond, 4 * time.Second},
		{Distortion{}, Distortion{}, -2500 * time.Millisecond, 4 * time.Second},
		{Distortion{Pause: 3 * time.Second}, Distortion{Pause: time.Second}, -4500 * time.Millisecond, 3 * time.Second},
		{Distortion{}, Distortion{Pause: time.Second}, -5500 * time.Millisecond, 3 * time.Second},
	} {
		faulty.SetDistortions(step.raw, step.boot)
		host.advanceTime(2 * time.Second)
		expected := Reading{Raw: host.reading.Raw.Add(step.expectedRaw), Boot: host.reading.Boot.Add(step.expectedBoot)}
		if actual := faulty.Now(); actual != expected || faulty.GetLastHostReading() != host.reading {
			t.Errorf("step %d: expected %+v, actual %+v from host reading %+v", index, expected, actual, faulty.GetLastHostReading())
		}
		if raw, boot := faulty.GetOffsets(); raw != step.expectedRaw || boot != step.expectedBoot {
			t.Errorf("step %d: expected offsets %v and %v, actual %v and %v", index, step.expectedRaw, step.expectedBoot, raw, boot)
		}
	}
}

func TestFaultyDoesNotReplayInitialStepAndPause(t *testing.T) {
	host, distortion := &manualClock{}, Distortion{Step: time.Hour, Pause: time.Minute}
	faulty := NewFaulty(host, distortion, distortion)
	faulty.SetDistortions(distortion, distortion)
	host.advanceTime(time.Second)
	if expected, actual := host.reading, faulty.Now(); expected != actual {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestFaultyNeverMovesBackwards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawDistortion := func() Distortion {
		return Distortion{Skew: 2*random.Float64() - 1, Step: time.Duration(random.IntN(1000)), Pause: time.Duration(random.IntN(1000)), IsFrozen: random.IntN(3) == 0}
	}
	host := &manualClock{}
	faulty := NewFaulty(host, Distortion{}, Distortion{})
	previous := faulty.Now()
	for range 100_000 {
		if random.IntN(2) == 0 {
			faulty.SetDistortions(drawDistortion(), drawDistortion())
		} else {
			host.advanceTime(time.Duration(random.Int64N(1 << random.IntN(40))))
		}
		actual := faulty.Now()
		if actual.Raw < previous.Raw || actual.Boot < previous.Boot {
			t.Fatalf("expected at least %+v, actual %+v", previous, actual)
		}
		previous = actual
	}
}

func BenchmarkSystemNow(b *testing.B) {
	for b.Loop() {
		System{}.Now()
	}
}

func TestSkewDoesNotApplyToEarlierReadings(t *testing.T) {
	host := &manualClock{Reading{Raw: Instant(time.Hour), Boot: Instant(time.Hour)}}
	faulty, slow := NewFaulty(host, Distortion{}, Distortion{}), Distortion{Skew: -0.75}
	before := faulty.Now()
	host.advanceTime(time.Second)
	faulty.SetDistortions(slow, slow)
	host.advanceTime(time.Second)
	for reading, expected := range map[Reading]Reading{before: before, faulty.Now(): host.reading} {
		if actual, isFound := faulty.FindHostReading(reading); actual != expected || !isFound {
			t.Errorf("reading %+v: expected host reading %+v, actual %+v (found: %v)", reading, expected, actual, isFound)
		}
	}
}
