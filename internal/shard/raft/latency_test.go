package raft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func TestShortStepOfWriteDoesNotHideSlowDisk(t *testing.T) {
	const slowStepEnd, shortStepEnd = clock.Instant(200 * time.Millisecond), clock.Instant(201 * time.Millisecond)
	core := &Core{localNode: localNode{isWriting: true}}
	core.diskLatency.startOperation(0)
	core.ReportDiskProgress(clock.Reading{Raw: slowStepEnd})
	core.ReportDiskProgress(clock.Reading{Raw: shortStepEnd})
	require.Equal(t, slowStepEnd.Sub(0), core.diskLatency.getLatency(shortStepEnd))
}
