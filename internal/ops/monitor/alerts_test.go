package monitor_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// checkAlerts lets promtool evaluate the packaged rules as if samples lasted for 3 minutes. expected says, for
// label matchers such as alertname="LeasekvClusterDown", whether a matching alert must fire.
func checkAlerts(t *testing.T, samples model.Vector, expected map[string]bool) error {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	type object = map[string]any
	rulesPath, err := filepath.Abs("../../../packaging/prometheus/alerts.yml")
	require.NoError(t, err)
	series, checks := []object{{"series": `up{job="leasekv"}`, "values": "1x3"}}, []object{}
	for _, sample := range samples {
		series = append(series, object{"series": sample.Metric.String(), "values": fmt.Sprintf("%v+0x3", sample.Value)})
	}
	for matchers, isFiring := range expected {
		expression := fmt.Sprintf(`ALERTS{alertstate="firing",%s}`, matchers)
		if isFiring {
			expression = "absent(" + expression + ")"
		}
		checks = append(checks, object{"expr": expression, "eval_time": "3m"})
	}
	content, err := json.Marshal(object{"rule_files": []string{rulesPath}, "tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": checks}}})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	if output, err := exec.CommandContext(testcluster.NewContext(t), "promtool", "test", "rules", path).CombinedOutput(); err != nil {
		return fmt.Errorf("promtool: %w: %s", err, output)
	}
	return nil
}
