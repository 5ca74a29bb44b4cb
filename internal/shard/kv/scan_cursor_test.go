package kv

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanCursorSurvivesConversionToFloat64(t *testing.T) {
	// With this keyCount, about 150 pairs of keys share a cursor position.
	const keyCount = 50_000
	state := newTestState(t, 1)
	for index := range keyCount {
		key := []byte(strconv.Itoa(index))
		lookup := state.keys.findKey(key)
		state.keys.putRecord(&lookup, key, &keyContents{expiry: noExpiry})
	}
	isVisited := map[string]bool{}
	visitKey := func(key []byte) {
		require.False(t, isVisited[string(key)], "key %s was visited twice", key)
		isVisited[string(key)] = true
	}
	for cursor := state.ScanKeys(0, 1, visitKey); cursor != 0; cursor = state.ScanKeys(cursor, 1, visitKey) {
		require.Less(t, cursor, uint64(1<<53))
	}
	require.Len(t, isVisited, keyCount)
}
