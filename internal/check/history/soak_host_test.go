package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSoakNamesTheCauseOfAGrownP99AndStillFails(t *testing.T) {
	steady := HostSample{0.01, 100 * time.Microsecond, time.Millisecond}
	for last, expected := range map[HostSample]string{
		{0.05, steady.WakeUpP99, steady.SyncP99}:                    "leasekv slowed down",
		{2, steady.WakeUpP99, steady.SyncP99}:                       "the host slowed down (stolen CPUs from 0.01 to 2.00",
		{steady.StolenCPUs, time.Millisecond, steady.SyncP99}:       "the host slowed down",
		{steady.StolenCPUs, steady.WakeUpP99, 5 * time.Millisecond}: "the disk slowed down",
	} {
		s := newValidSample()
		s.Soak = newLevelSoak(60)
		s.Soak.Host = slices.Repeat([]HostSample{steady}, 60)
		for index := 40; index < 60; index++ {
			s.Soak.Host[index], s.Soak.Groups[0].ReadP99[index] = last, 2*time.Millisecond
		}
		report := s.checkHistory(t, DefaultTimeout)
		require.Equal(t, Violated, report.GetVerdict(SteadyState).Status)
		require.Contains(t, fmt.Sprint(report.GetVerdict(SteadyState)), expected)

		s.Soak.Host = s.Soak.Host[1:]
		_, err := Check(t.Context(), s.saveHistory(t), DefaultTimeout)
		require.ErrorIs(t, err, ErrInvalidHistory)
	}
}
