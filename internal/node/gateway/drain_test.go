package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplacedGatewayOutlastsEveryRequestThatItHolds(t *testing.T) {
	t.Parallel()
	for retryTimeout := time.Second; retryTimeout <= MaxRetryTimeout; retryTimeout += time.Second {
		schedule := newReplacementSchedule(retryTimeout)
		require.Greater(t, schedule.exitTimeout, schedule.busyTimeout+retryTimeout)
		require.GreaterOrEqual(t, schedule.exitTimeout, 29*time.Second, "a pipeline can take longer than the retry timeout %v", retryTimeout)
	}
}
