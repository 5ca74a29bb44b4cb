package console

import (
	"strings"
	"testing"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

func TestReportStatesTheVerdict(t *testing.T) {
	violation := bench.Violation{Kind: bench.StaleRead, Time: time.Second, Shard: 3, Key: "key", Detail: "detail"}
	for expected, result := range map[string]bench.Result{
		"verdict:   no violation":                   {IsComplete: true, CheckedAnswerCount: 1},
		"verdict:   none, the check is incomplete":  {CheckedAnswerCount: 1},
		"no request was answered":                   {IsComplete: true},
		"the generator was late":                    {Lag: bench.Percentiles{P99: time.Second}},
		"failures:  timeout: 1,234,567":             {FailureCounts: map[bench.FailureCause]int64{bench.FailureTimeout: 1234567}},
		`stale read at 1.000 s, shard 3, key "key"`: {ViolationCounts: map[bench.ViolationKind]int64{bench.StaleRead: 1}, Violations: []bench.Violation{violation}},
	} {
		var actual strings.Builder
		if WriteReport(&actual, &result); !strings.Contains(actual.String(), expected) {
			t.Errorf("expected %q, actual:\n%s", expected, &actual)
		}
	}
}
