package script

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownIssueCompilationExceedsTheTimeBudget(t *testing.T) {
	var source strings.Builder
	source.WriteString("return {")
	for constant := range 12_000 {
		fmt.Fprint(&source, constant, ",")
	}
	source.WriteString("}")
	script, engine := NewScript([]byte(source.String())), NewEngine()
	engine.ResetBudget(BackgroundLimits)
	startTime := time.Now()
	require.NoError(t, script.Compile())
	if elapsed := time.Since(startTime); elapsed <= BackgroundLimits.Duration {
		t.Skipf("the compilation took %v, within the budget of %v", elapsed, BackgroundLimits.Duration)
	}
	require.NoError(t, engine.ChargeBudget(0), "if the bug is fixed, remove it from docs/known-issues.md")
}
