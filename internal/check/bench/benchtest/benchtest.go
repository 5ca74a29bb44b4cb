// Package benchtest runs a checked load in the background of a test.
package benchtest

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/bench"
)

// StartLoad starts a load with options, on one thread, with a fixed seed and without a warm-up or a duration.
// finish ends it, and requires correct answers and no failed request.
func StartLoad(ctx context.Context, t testing.TB, options bench.Options) (finish func()) {
	t.Helper()
	options.Seed, options.ThreadCount, options.WarmUp, options.Duration = 1, 1, 0, 0
	load, err := bench.PrepareLoad(ctx, options)
	require.NoError(t, err)
	var result *bench.Result
	var runner sync.WaitGroup
	runner.Go(func() {
		defer load.Close()
		result, err = load.Run(ctx)
	})
	load.WaitForStart()
	return func() {
		t.Helper()
		load.Stop()
		runner.Wait()
		require.NoError(t, err)
		require.NoError(t, result.Check(false), "the first error: %s", result.FirstError)
	}
}
