package raft

import (
	"math"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
)

// Each growth of the log leaves an array behind, which the messages of an earlier burst refer to.
func TestSentMessagesKeepNoCompactedEntryAlive(t *testing.T) {
	network := &testNetwork{t: t}
	network.runScript("create 3", "advance 1s")
	leader := network.nodes[0]
	proposeEntries := func(count, size int) (first weak.Pointer[byte]) {
		start := leader.core.log.getLastIndex() + 1
		for range count {
			_, err := leader.core.ProposeEntry(network.readClock(leader), make([]byte, size))
			require.NoError(t, err)
		}
		network.runScript("advance 1s")
		return weak.Make(&leader.core.log.getEntry(start).Data[0])
	}
	data := proposeEntries(8, maxAppendSize/2)
	for range cap(leader.core.log.entries) {
		proposeEntries(1, 1)
	}
	leader.core.CompactLog(0, math.MaxInt64)
	leader.entries = nil
	runtime.GC()
	require.Nil(t, data.Value())
	runtime.KeepAlive(leader)
}
