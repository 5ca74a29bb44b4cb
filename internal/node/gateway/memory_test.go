package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A router keeps the obsolete copy of a hedged read until its node answers.
func TestReleasedRequestKeepsNoLargeBuffer(t *testing.T) {
	b := newSimulation(t, 1).backend
	for _, r := range []*request{{reply: make([]byte, maxPooledSize+1)}, {data: make([]byte, maxPooledSize+1)}} {
		b.releaseRequest(r)
		require.Zero(t, cap(r.data)+cap(r.reply))
	}
}
