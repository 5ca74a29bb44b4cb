package kv

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPendingFilterMatchesWrittenKeysAndFewOthers(t *testing.T) {
	const pendingCount, otherCount, maxMatchCount = 50, 100_000, 100
	var pending PendingKeys
	for index := range pendingCount {
		pending.addCommand(&Command{Op: OpMSet, Keys: [][]byte{fmt.Append(nil, "written", index)}}, 2)
	}
	filter, matchCount := pending.buildFilter(1), 0
	for index := range pendingCount {
		require.True(t, filter.mayContainKey(fmt.Append(nil, "written", index)))
	}
	for index := range otherCount {
		if filter.mayContainKey(fmt.Append(nil, "other", index)) {
			matchCount++
		}
	}
	require.Less(t, matchCount, maxMatchCount)
}

func TestPendingFilterMatchesEveryKeyOfWrittenSlot(t *testing.T) {
	var pending PendingKeys
	pending.addCommand(&Command{Op: OpCapture, Keys: [][]byte{[]byte("{account}card")}}, 2)
	filter := pending.buildFilter(1)
	require.True(t, filter.mayContainKey([]byte("{account}daily")))
	require.False(t, filter.mayContainKey([]byte("{other}daily")))
}
