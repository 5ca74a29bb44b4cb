package client

import (
	"context"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestDialRefusesAClusterThatLacksASilentMajorityOfTheAddresses(t *testing.T) {
	for name, test := range map[string]struct {
		// The first memberCount of seedCount addresses are members, and only the first answers.
		memberCount, seedCount int
		clusterID, origin      string
		isAccepted             bool
	}{
		"foreign cluster":         {1, 3, "", originalOrigin, false},
		"restored copy":           {1, 3, "blue", restoredOrigin, false},
		"expected cluster":        {1, 3, "blue", originalOrigin, true},
		"two members are down":    {3, 3, "", restoredOrigin, true},
		"one down, one retired":   {2, 3, "", restoredOrigin, true},
		"one of two is retired":   {1, 2, "", originalOrigin, true},
		"addresses are not hosts": {0, 3, "", originalOrigin, true},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startMockCluster(t, 1, test.seedCount)[0]
			assignOrigin(test.origin, nodes[0])
			options, members := Options{ClusterID: test.clusterID}, ""
			for index, node := range nodes {
				if options.Addresses = append(options.Addresses, node.address); index < test.memberCount {
					members += "1 " + node.address + "@1 slave\n"
				}
			}
			options.DialConnection = func(ctx context.Context, address string) (net.Conn, error) {
				if address != nodes[0].address {
					return nil, syscall.EHOSTUNREACH
				}
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
			nodes[0].setScript(scriptCommand("CLUSTER", string(resp.AppendBulk(nil, members))))
			client, err := Dial(t.Context(), options)
			if !test.isAccepted {
				require.ErrorIs(t, err, ErrWrongNode)
				return
			}
			require.NoError(t, err)
			client.Close()
		})
	}
}
