package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginIsForeignOnlyIfOtherShardsOutweighIt(t *testing.T) {
	const own, other = 1, 2
	for name, test := range map[string]struct {
		peers     peerOrigins
		isForeign bool
	}{
		"no peer":                    {peerOrigins{}, false},
		"two other shards":           {peerOrigins{2: {0, "b", own, false}, 3: {0, "c", own, false}, 4: {1, "a", other, false}, 8: {2, "b", other, false}}, true},
		"most nodes":                 {peerOrigins{2: {0, "b", own, false}, 3: {0, "c", other, false}, 4: {1, "a", other, false}, 5: {1, "b", other, false}}, true},
		"one shard against one":      {peerOrigins{2: {0, "b", own, false}, 3: {0, "c", own, false}, 4: {1, "a", other, false}, 5: {1, "b", other, false}}, false},
		"one foreign machine":        {peerOrigins{3: {0, "c", other, false}, 6: {1, "c", other, false}, 9: {2, "c", other, false}}, false},
		"two foreign machines":       {peerOrigins{2: {0, "b", other, false}, 3: {0, "c", other, false}, 7: {1, "b", other, false}, 13: {2, "c", other, false}}, false},
		"separately restored shards": {peerOrigins{2: {0, "b", own, false}, 4: {1, "a", other, true}, 8: {2, "b", other, true}}, false},
		"restored with a member":     {peerOrigins{3: {0, "c", other, true}, 4: {1, "a", other, true}, 8: {2, "b", other, true}}, true},
		"most machines":              {peerOrigins{2: {0, "b", own, false}, 3: {0, "c", other, false}, 7: {1, "d", other, false}, 13: {2, "e", other, false}}, true},
		"another shard confirms":     {peerOrigins{4: {1, "a", other, false}, 8: {2, "b", other, false}, 10: {3, "a", own, false}}, false},
	} {
		require.Equal(t, test.isForeign, test.peers.checkOrigin(peerOrigin{0, "a", own, false}, 3) != nil, name)
	}
}
