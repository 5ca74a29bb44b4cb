package topology

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

func TestRetentionOutlastsTheRetriesOfAFailover(t *testing.T) {
	for _, test := range []struct{ configured, electionTimeout, expected time.Duration }{
		{time.Hour, 10 * time.Second, time.Hour},
		{time.Minute, 10 * time.Second, 2 * time.Minute},
		{time.Second, time.Second, 2 * time.Minute},
		{time.Minute, 45 * time.Second, 3 * time.Minute},
	} {
		cluster := Cluster{RequestIDRetention: test.configured, Timing: raft.Timing{ElectionTimeout: test.electionTimeout}}
		if actual := cluster.ComputeEffectiveRetention(); actual != test.expected {
			t.Errorf("%+v: actual %v", test, actual)
		}
	}
}
