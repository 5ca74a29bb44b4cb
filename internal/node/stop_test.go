package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopLeavesTimeToReconnectForTheRelease(t *testing.T) {
	// TCP, TLS and the peer handshake take one round trip each, and the release a fourth.
	const linkRoundTrip, reconnectRoundTripCount, queueDelay = 150 * time.Millisecond, 4, time.Second
	handoverDuration, releaseDuration := divideStopTimeout(linkRoundTrip + queueDelay)
	require.GreaterOrEqual(t, releaseDuration, reconnectRoundTripCount*linkRoundTrip)
	require.Equal(t, maxStopTimeout, handoverDuration+releaseDuration+exitDuration)

	handoverDuration, releaseDuration = divideStopTimeout(0)
	require.Equal(t, stopTimeout, handoverDuration+releaseDuration+exitDuration)
}
