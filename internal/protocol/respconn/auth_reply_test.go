package respconn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestConnectionLimitIsNoAuthenticationError(t *testing.T) {
	err := CheckAuthReply(resp.Reply{Kind: resp.KindError, Bytes: []byte("ERR max number of clients reached: the connection limit is 100")})
	require.ErrorContains(t, err, "connection limit")
	require.NotErrorIs(t, err, ErrAuthentication)
}

func TestUnconfirmedUsersAreNoAuthenticationError(t *testing.T) {
	err := CheckAuthReply(resp.Reply{Kind: resp.KindError, Bytes: []byte("CLUSTERDOWN this gateway cannot fetch the current users")})
	require.ErrorContains(t, err, "CLUSTERDOWN")
	require.NotErrorIs(t, err, ErrAuthentication)
}
