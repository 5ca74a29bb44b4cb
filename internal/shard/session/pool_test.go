package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestGroupsShareNoRequest(t *testing.T) {
	first, second := newHarness(t).session, newHarness(t).session
	for range 100 {
		released := first.newRequest(nil, resp.Version2, 0)
		released.releaseRequest()
		require.NotSame(t, released, second.newRequest(nil, resp.Version2, 0))
	}
}
