package writepolicy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	stepDuration = 100 * time.Microsecond
	peakInterval = 2500 * time.Microsecond
)

// queueModel is a shard whose payments wait behind the bulk writes, for one resource of limited capacity.
type queueModel struct {
	pacer    Pacer
	now      clock.Instant
	capacity float64 // in bytes a second
	freeTime clock.Instant
	// getNoise, unless nil, returns the delay of a payment that bulk writes have not caused.
	getNoise func() time.Duration
}

// runLoad offers bulk writes whenever the queue is below 100 ms, as the leader's window would admit them.
func (m *queueModel) runLoad(duration, paymentInterval time.Duration, writeSize int) (bulkRate, lateFraction float64) {
	var bulkSize, paymentCount, lateCount int
	for elapsed := time.Duration(0); elapsed < duration; elapsed += stepDuration {
		m.now = m.now.Add(stepDuration)
		m.freeTime = max(m.freeTime, m.now)
		m.pacer.AdvanceTime(m.now)
		for writeSize > 0 && m.pacer.IsOpen() && m.freeTime.Sub(m.now) < 100*time.Millisecond {
			m.pacer.RecordBulkWork(m.now, writeSize)
			m.freeTime = m.freeTime.Add(time.Duration(float64(writeSize) / m.capacity * float64(time.Second)))
			bulkSize += writeSize
		}
		if paymentInterval > 0 && elapsed%paymentInterval == 0 {
			latency := time.Millisecond + m.freeTime.Sub(m.now)
			m.recordPayment(latency)
			if paymentCount++; latency > 7500*time.Microsecond+min(paymentInterval, maxMargin) {
				lateCount++
			}
		}
	}
	return float64(bulkSize) / duration.Seconds(), float64(lateCount) / float64(max(paymentCount, 1))
}

func (m *queueModel) recordPayment(latency time.Duration) {
	if m.getNoise != nil {
		latency += m.getNoise()
	}
	m.pacer.RecordLatency(m.now, latency)
	m.pacer.CountPayments(1)
}

func TestPaymentsThatAreLateAnywayDoNotStarveBulkWrites(t *testing.T) {
	for _, noiseFraction := range []float64{0.01, 0.1, 0.4} {
		for _, paymentInterval := range []time.Duration{peakInterval, 10 * time.Millisecond, 50 * time.Millisecond} {
			random := rand.New(rand.NewPCG(1, 2))
			model := queueModel{capacity: 32 << 20, getNoise: func() time.Duration {
				if random.Float64() < noiseFraction {
					return 40 * time.Millisecond
				}
				return 0
			}}
			bulkRate, lateFraction := model.runLoad(2*time.Minute, paymentInterval, 16<<10)
			require.Greater(t, bulkRate, model.capacity/4, "noiseFraction %v, paymentInterval %v", noiseFraction, paymentInterval)
			require.Less(t, lateFraction, maxAllowedFraction+noiseFraction, "noiseFraction %v, paymentInterval %v", noiseFraction, paymentInterval)
		}
	}
}

func TestLatenessThatOutlastsAPauseDoesNotReleaseLargeWrites(t *testing.T) {
	model := queueModel{capacity: 32 << 20}
	model.runLoad(5*time.Second, peakInterval, 0)
	random := rand.New(rand.NewPCG(1, 2))
	model.getNoise = func() time.Duration { return time.Duration(random.Int64N(int64(10 * time.Millisecond))) }
	bulkRate, _ := model.runLoad(time.Minute, peakInterval, 512<<10)
	require.Less(t, bulkRate, 1.5*(512<<10)/maxDelay.Seconds())
}

func TestShardsPauseAtTheSameWallTime(t *testing.T) {
	const wallTime = 1_800_000_000*time.Second + 900*time.Millisecond
	for _, uptime := range []time.Duration{time.Hour, 7*time.Hour + 333*time.Millisecond} {
		var pacer Pacer
		now := clock.Instant(uptime)
		pacer.RecordLatency(now, time.Millisecond)
		pacer.CountPayments(fullPaymentCount)
		pacer.AlignPauses(now, wallTime)
		pacer.RecordBulkWork(now, quantumSize)
		require.Equal(t, 100*time.Millisecond, pacer.AdvanceTime(now).Sub(now))
	}
}

// A stall lets few payments commit, which must not pass for a low rate of payments.
func TestStalledPaymentsStopLargeWrites(t *testing.T) {
	model := queueModel{capacity: 32 << 20}
	model.runLoad(time.Second, time.Second, 0)
	model.runLoad(5*time.Second, 0, 512<<10)
	model.getNoise = func() time.Duration { return time.Second }
	model.runLoad(time.Second, 50*time.Millisecond, 512<<10)
	bulkRate, _ := model.runLoad(5*time.Second, 50*time.Millisecond, 512<<10)
	require.Zero(t, bulkRate)
	bulkRate, _ = model.runLoad(2*countPeriod, 0, 512<<10)
	require.Greater(t, bulkRate, model.capacity/3, "the stall outlasts the payments")
}

func TestBulkWritesFillTheCapacityThatPaymentsLeave(t *testing.T) {
	for _, capacity := range []float64{4 << 20, 32 << 20} {
		model := queueModel{capacity: capacity}
		model.runLoad(5*time.Second, peakInterval, 0)
		bulkRate, lateFraction := model.runLoad(time.Minute, peakInterval, 128)
		require.Less(t, lateFraction, 0.01)
		require.Greater(t, bulkRate, capacity/3)
	}
}

func TestBulkWritesAreNotPacedWithoutPayments(t *testing.T) {
	model := queueModel{capacity: 64 << 20}
	for range 2 {
		bulkRate, _ := model.runLoad(time.Second, 0, 1024)
		require.GreaterOrEqual(t, bulkRate, model.capacity)
		model.runLoad(10*time.Second, peakInterval, 1024)
		model.runLoad(countPeriod, 0, 0)
	}
}

func TestRarePaymentsCostBulkWritesLess(t *testing.T) {
	rare, frequent := queueModel{capacity: 32 << 20}, queueModel{capacity: 32 << 20}
	rareRate, _ := rare.runLoad(time.Minute, time.Second, 512<<10)
	frequent.runLoad(5*time.Second, peakInterval, 0)
	frequentRate, lateFraction := frequent.runLoad(time.Minute, peakInterval, 512<<10)
	require.Greater(t, rareRate, rare.capacity/2)
	require.Less(t, lateFraction, 0.01)
	require.GreaterOrEqual(t, frequentRate, 0.8*(512<<10)/maxDelay.Seconds())
}

func TestBackwardClockStepEndsTheDelay(t *testing.T) {
	model := queueModel{capacity: 32 << 20}
	model.runLoad(5*time.Second, peakInterval, 0)
	model.pacer.RecordBulkWork(model.now, 1<<20)
	require.InDelta(t, maxDelay, model.pacer.AdvanceTime(model.now).Sub(model.now), float64(maxDelay/2))
	model.pacer.AdvanceTime(model.now.Add(-time.Hour))
	require.True(t, model.pacer.IsOpen())
}
