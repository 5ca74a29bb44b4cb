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
	for _, code := range []string{"CLUSTERDOWN", "TRYAGAIN"} {
		err := CheckAuthReply(resp.Reply{Kind: resp.KindError, Bytes: []byte(code + " this server cannot fetch the current users")})
		require.ErrorContains(t, err, code)
		require.NotErrorIs(t, err, ErrAuthentication)
	}
}
