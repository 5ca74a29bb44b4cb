package raft

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEffectiveLease(t *testing.T) {
	for pause, expected := range map[time.Duration]time.Duration{7 * time.Second: 2935 * time.Millisecond, 3 * time.Second: 6915 * time.Millisecond, 0: 9 * time.Second} {
		timing := NewDefaultTiming()
		timing.MaxClockPause = pause
		if actual := timing.ComputeEffectiveLease().Truncate(time.Millisecond); actual != expected {
			t.Errorf("max_clock_pause %v: expected %v, actual %v", pause, expected, actual)
		}
	}
}

func TestValidateNamesTheValuesThatLeaveNoLease(t *testing.T) {
	timing := NewDefaultTiming()
	require.NoError(t, timing.Validate())
	timing.ElectionTimeout = 3 * time.Second
	err := timing.Validate()
	if !errors.Is(err, ErrInvalidTiming) || !strings.Contains(err.Error(), "election_timeout 3s") || !strings.Contains(err.Error(), "max_clock_pause 7s") {
		t.Errorf("expected an error that names both settings, actual %v", err)
	}
}
