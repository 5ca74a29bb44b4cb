package stockclients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestClientSideCachingIsRefused(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}), testcluster.NewContext(t)
	caching, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: cluster.GetAddresses()})
	require.NoError(t, err)
	defer caching.Close()
	for form, build := range map[string]func() rueidis.Cacheable{
		"transaction": func() rueidis.Cacheable { return caching.B().Get().Key("limit").Cache() },
		"static TTL":  func() rueidis.Cacheable { return caching.B().Get().Key("limit").Cache().ToStaticTTL() },
	} {
		// The second round would be a cache hit.
		for _, expected := range []string{"100", "40"} {
			require.NoError(t, caching.Do(ctx, caching.B().Set().Key("limit").Value(expected).Build()).Error())
			result := caching.DoCache(ctx, build(), time.Hour)
			if value, err := result.ToString(); result.IsCacheHit() || !strings.Contains(fmt.Sprint(err), "not supported") {
				t.Errorf("%s: expected a refusal, actual value %q, error %v and cache hit %t", form, value, err, result.IsCacheHit())
			}
			if actual, err := caching.Do(ctx, caching.B().Get().Key("limit").Build()).ToString(); actual != expected {
				t.Errorf("%s: GET: expected %s, actual %q and error %v", form, expected, actual, err)
			}
		}
	}
}
