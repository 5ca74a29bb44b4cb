package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestIncarnationIsForeignOnlyInAMinority(t *testing.T) {
	type peers = map[raft.NodeID]Peer
	const own, other = 1, 2
	for name, test := range map[string]struct {
		peers     peers
		isForeign bool
	}{
		"no peer":                    {peers{}, false},
		"two other shards":           {peers{2: {0, "b", own, false}, 3: {0, "c", own, false}, 4: {1, "a", other, false}, 8: {2, "b", other, false}}, true},
		"most nodes":                 {peers{2: {0, "b", own, false}, 3: {0, "c", other, false}, 4: {1, "a", other, false}, 5: {1, "b", other, false}}, true},
		"one shard against one":      {peers{2: {0, "b", own, false}, 3: {0, "c", own, false}, 4: {1, "a", other, false}, 5: {1, "b", other, false}}, false},
		"one foreign machine":        {peers{3: {0, "c", other, false}, 6: {1, "c", other, false}, 9: {2, "c", other, false}}, false},
		"two foreign machines":       {peers{2: {0, "b", other, false}, 3: {0, "c", other, false}, 7: {1, "b", other, false}, 13: {2, "c", other, false}}, false},
		"separately restored shards": {peers{2: {0, "b", own, false}, 4: {1, "a", other, true}, 8: {2, "b", other, true}}, false},
		"restored with a member":     {peers{3: {0, "c", other, true}, 4: {1, "a", other, true}, 8: {2, "b", other, true}}, true},
		"most machines":              {peers{2: {0, "b", own, false}, 3: {0, "c", other, false}, 7: {1, "d", other, false}, 13: {2, "e", other, false}}, true},
		"another shard confirms":     {peers{4: {1, "a", other, false}, 8: {2, "b", other, false}, 10: {3, "a", own, false}}, false},
	} {
		require.Equal(t, test.isForeign, PeerEvidence{Peers: test.peers}.CheckHistory(History{Incarnation: own}, Peer{0, "a", own, false}, 3) != nil, name)
	}
}

func newHistory(initRecordHash raft.HistoryID, epoch raft.Epoch) History {
	return History{IsKnown: true, InitRecordHash: initRecordHash, Epoch: epoch}
}

func TestStoredHistoryIsReplacedOnlyForALaterEpoch(t *testing.T) {
	for name, test := range map[string]struct{ stored, next, expected History }{
		"first leader":            {History{}, newHistory(1, 0), newHistory(1, 0)},
		"no leader":               {newHistory(1, 0), History{}, newHistory(1, 0)},
		"another init":            {newHistory(1, 0), newHistory(2, 0), newHistory(1, 0)},
		"an initial member leads": {newHistory(0, 0), newHistory(1, 0), newHistory(1, 0)},
		"restore":                 {newHistory(1, 0), newHistory(0, 5), newHistory(1, 5)},
		"earlier epoch":           {newHistory(0, 5), newHistory(1, 0), newHistory(0, 5)},
		"recover of another init": {newHistory(1, 0), newHistory(2, 5), newHistory(2, 5)},
	} {
		require.Equal(t, test.expected, test.stored.MergeHistory(test.next), name)
	}
}

func TestReportsOfAnotherClusterDoNotSuspendAShard(t *testing.T) {
	own, foreign := newHistory(1, 3), newHistory(2, 3)
	for name, test := range map[string]struct {
		// reports holds those of the shards 1, 2 and 3, on the machines a, b and c.
		reports     []History
		isSuspended bool
	}{
		"nothing stored":              {[]History{{}, {}}, false},
		"one foreign report":          {[]History{newHistory(2, 9)}, false},
		"one restored report":         {[]History{newHistory(0, 9)}, false},
		"one report agrees":           {[]History{foreign, foreign, own}, false},
		"reports missed a recover":    {[]History{newHistory(2, 0), newHistory(2, 0)}, false},
		"two reports":                 {[]History{foreign, foreign}, true},
		"two reports of a restore":    {[]History{newHistory(0, 9), newHistory(0, 9)}, true},
		"later epoch of its own init": {[]History{newHistory(1, 9), own}, true},
	} {
		evidence := NewPeerEvidence()
		for index, history := range test.reports {
			id := raft.NodeID(index + 4)
			evidence.Peers[id], evidence.Reports[id] = Peer{Shard: index + 1, Machine: "abc"[index : index+1]}, history
		}
		require.Equal(t, test.isSuspended, evidence.CheckHistory(own, Peer{Machine: "a"}, 2) != nil, name)
	}
}
