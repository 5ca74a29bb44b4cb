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
		"no peer":                {peerOrigins{}, false},
		"two other shards":       {peerOrigins{2: {0, "b", own}, 3: {0, "c", own}, 4: {1, "a", other}, 8: {2, "b", other}}, true},
		"most nodes":             {peerOrigins{2: {0, "b", own}, 3: {0, "c", other}, 4: {1, "a", other}, 5: {1, "b", other}}, true},
		"one shard against one":  {peerOrigins{2: {0, "b", own}, 3: {0, "c", own}, 4: {1, "a", other}, 5: {1, "b", other}}, false},
		"one foreign machine":    {peerOrigins{3: {0, "c", other}, 6: {1, "c", other}, 9: {2, "c", other}}, false},
		"two foreign machines":   {peerOrigins{2: {0, "b", other}, 3: {0, "c", other}, 7: {1, "b", other}, 13: {2, "c", other}}, false},
		"most machines":          {peerOrigins{2: {0, "b", own}, 3: {0, "c", other}, 7: {1, "d", other}, 13: {2, "e", other}}, true},
		"another shard confirms": {peerOrigins{4: {1, "a", other}, 8: {2, "b", other}, 10: {3, "a", own}}, false},
	} {
		require.Equal(t, test.isForeign, test.peers.checkOrigin(peerOrigin{0, "a", own}, 3) != nil, name)
	}
}
