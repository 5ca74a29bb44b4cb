package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// ReadFirstWitnessedEpoch returns the epoch of shard 0 in the file of a shardWitness, or 0.
func ReadFirstWitnessedEpoch(path string) raft.Epoch {
	data, _ := os.ReadFile(path)
	reader := wire.NewReader(data)
	reader.ReadUint() // recordVersion
	return readShardHistory(&reader).epoch
}

func newShardHistory(initRecordHash raft.HistoryID, epoch raft.Epoch) shardHistory {
	return shardHistory{isKnown: true, initRecordHash: initRecordHash, epoch: epoch}
}

func TestWitnessReplacesAHistoryOnlyForALaterEpoch(t *testing.T) {
	for name, test := range map[string]struct{ stored, next, expected shardHistory }{
		"first leader":            {shardHistory{}, newShardHistory(1, 0), newShardHistory(1, 0)},
		"no leader":               {newShardHistory(1, 0), shardHistory{}, newShardHistory(1, 0)},
		"another init":            {newShardHistory(1, 0), newShardHistory(2, 0), newShardHistory(1, 0)},
		"a founder leads":         {newShardHistory(0, 0), newShardHistory(1, 0), newShardHistory(1, 0)},
		"restore":                 {newShardHistory(1, 0), newShardHistory(0, 5), newShardHistory(1, 5)},
		"earlier epoch":           {newShardHistory(0, 5), newShardHistory(1, 0), newShardHistory(0, 5)},
		"recover of another init": {newShardHistory(1, 0), newShardHistory(2, 5), newShardHistory(2, 5)},
	} {
		require.Equal(t, test.expected, test.stored.mergeHistory(test.next), name)
	}
}

func TestWitnessesOfAnotherClusterDoNotSuspendAShard(t *testing.T) {
	own, foreign := newShardHistory(1, 3), newShardHistory(2, 3)
	for name, test := range map[string]struct {
		// reports holds those of the shards 1, 2 and 3, on the machines a, b and c.
		reports     []shardHistory
		isSuspended bool
	}{
		"nothing stored":              {[]shardHistory{{}, {}}, false},
		"one foreign witness":         {[]shardHistory{newShardHistory(2, 9)}, false},
		"one restored witness":        {[]shardHistory{newShardHistory(0, 9)}, false},
		"one witness agrees":          {[]shardHistory{foreign, foreign, own}, false},
		"witnesses missed a recover":  {[]shardHistory{newShardHistory(2, 0), newShardHistory(2, 0)}, false},
		"two witnesses":               {[]shardHistory{foreign, foreign}, true},
		"two witnesses of a restore":  {[]shardHistory{newShardHistory(0, 9), newShardHistory(0, 9)}, true},
		"later epoch of its own init": {[]shardHistory{newShardHistory(1, 9), own}, true},
	} {
		witness := shardWitness{reported: map[raft.NodeID]reportedHistory{}}
		for index, history := range test.reports {
			witness.reported[raft.NodeID(index+4)] = reportedHistory{peerOrigin{shard: index + 1, machine: "abc"[index : index+1]}, history}
		}
		require.Equal(t, test.isSuspended, witness.checkHistory(own, peerOrigin{machine: "a"}, 2) != nil, name)
	}
}
