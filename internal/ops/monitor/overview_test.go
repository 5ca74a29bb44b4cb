package monitor

import (
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func newSample(second int64, processID int, readCount uint64) Sample {
	status := &adminapi.NodeStatus{ProcessID: processID, Counters: map[string]uint64{"lease_reads": readCount, "quorum_reads": readCount, "applied_writes": readCount / 10}}
	shard := adminclient.ShardStatus{Leader: 1, Members: []adminclient.MemberStatus{{ID: 1, Machine: "m10", Status: status}, {ID: 2, Machine: "m2"}}}
	return Sample{Time: time.Unix(second, 0), Status: adminclient.ClusterStatus{Shards: []adminclient.ShardStatus{shard}}}
}

func TestLoadIsComputedWithinOneProcess(t *testing.T) {
	for name, testCase := range map[string]struct {
		previous Sample
		expected Load
	}{
		"same process":      {newSample(10, 7, 100), Load{ReadRate: 200, WriteRate: 10}},
		"restarted process": {newSample(10, 6, 100), Load{}},
		"first sample":      {Sample{}, Load{}},
	} {
		overview := NewOverview(testCase.previous, newSample(12, 7, 300))
		for _, actual := range []Load{overview.Load, overview.Shards[0].Load, overview.Machines[1].Load} {
			if actual != testCase.expected {
				t.Errorf("%s: expected %+v, actual %+v", name, testCase.expected, actual)
			}
		}
	}
}

func TestFormatQuantity(t *testing.T) {
	for value, expected := range map[float64]string{0: "0", 999: "999", 999.6: "1.0k", 12345: "12.3k", 999999: "1.0M", 5e14: "500.0T"} {
		if actual := formatQuantity(value); actual != expected {
			t.Errorf("%v: expected %s, actual %s", value, expected, actual)
		}
	}
}

func TestCacheSharesOneQuery(t *testing.T) {
	queryCount := 0
	shared := cache[int]{query: func() int { queryCount++; return queryCount }}
	shared.getValue()
	shared.expiryTime = time.Now().Add(time.Hour)
	if actual := shared.getValue(); actual != 1 {
		t.Errorf("before expiry: expected the result of query 1, actual %d", actual)
	}
	shared.expiryTime = time.Time{}
	if actual := shared.getValue(); actual != 2 {
		t.Errorf("after expiry: expected the result of query 2, actual %d", actual)
	}
}
