package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/leadership"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestHandoverDiscardsBacklogAfterTimeForItsLastEntries(t *testing.T) {
	for _, kind := range []raft.EventKind{raft.EventReleaseForTransfer, leadership.EventReleaseOnCommitStall} {
		timeout, isRelease := getBacklogTimeout(kind, 10*time.Second)
		require.True(t, isRelease, kind)
		require.Equal(t, time.Second, timeout, kind)
	}
	_, isRelease := getBacklogTimeout(raft.EventTransferAbandoned, 10*time.Second)
	require.False(t, isRelease)
}
