package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/protocol/routing"
)

// FetchIncarnation asks the node at address, of a cluster without TLS. The Topology of a Cluster precedes its init, and has none.
func FetchIncarnation(t testing.TB, address string) string {
	t.Helper()
	node := respconn.Conn{Address: address}
	defer node.Close()
	reply, err := node.Execute(NewContext(t), routing.ListIdentityArguments()...)
	require.NoError(t, err)
	return routing.ParseInfoFields(reply.Bytes)["origin_id"]
}
