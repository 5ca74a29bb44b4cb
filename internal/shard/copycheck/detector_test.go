package copycheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/storage"
)

func TestOnlyABatchThatThisProcessLacksProvesACopy(t *testing.T) {
	initial, current := syncedBatch{processNonce: 2, number: 10, grantIndex: 5}, syncedBatch{processNonce: 2, number: 20}
	for name, test := range map[string]struct {
		reported syncedBatch
		expected bool
	}{
		"nothing known":               {syncedBatch{}, false},
		"restart":                     {syncedBatch{processNonce: 1, number: 10}, false},
		"replayed entries":            {syncedBatch{processNonce: 1, number: 10, grantIndex: 5}, false},
		"entries of an earlier batch": {syncedBatch{processNonce: 1, number: 9, grantIndex: 6}, false},
		"shared log rolled back":      {syncedBatch{processNonce: 1, number: 10, grantIndex: 6}, true},
		"own report":                  {current, false},
		"copy that has overtaken":     {syncedBatch{processNonce: 1, number: 11}, true},
		"memory clone":                {syncedBatch{processNonce: 2, number: 21}, true},
		"directory of another init":   {syncedBatch{directoryID: storage.DirectoryID{1}, processNonce: 1, number: 30}, false},
		"another generation":          {syncedBatch{generation: raft.Generation{Term: 1}, processNonce: 1, number: 30}, false},
	} {
		require.Equal(t, test.expected, test.reported.provesCopy(initial, current), name)
	}
}
