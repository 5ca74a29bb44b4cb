package client

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/discovery"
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

func TestDialAcceptsSilentAddressesOnOtherMachinesOfTheCluster(t *testing.T) {
	for silent, isAccepted := range map[[2]string]bool{
		{"db2:7001", "db3:7002"}: true, {"db2:6998", "db3:7007"}: true,
		{"db:7001", "b3:7002"}: false, {"db20:7001", "db30:7002"}: false,
		// Another cluster on the same machines has its own range of ports.
		{"db2:6997", "db3:7008"}: false, {"db2:8001", "db3:8002"}: false,
	} {
		checkDialWithSilentAddresses(t, "1 db1:7000@1 master\n2 db2:7004@1 slave\n3 db3:7005@1 slave\n", silent, isAccepted)
	}
}

func TestDialRefusesNearbyPortsOfAClusterThatIsAsGenerated(t *testing.T) {
	const firstMembers = "1 db1:7000@7004 master\n2 db2:7001@7005 slave\n3 db3:7002@7006 slave\n"
	for lastMember, isAccepted := range map[string]bool{"4 db4:7003@7007 slave\n": false, "5 db5:7000@7001 slave\n": true, "": true} {
		checkDialWithSilentAddresses(t, firstMembers+lastMember, [2]string{"db2:6998", "db3:6999"}, isAccepted)
	}
}

// checkDialWithSilentAddresses dials db1:7000, whose reply to CLUSTER NODES is members, and silent.
func checkDialWithSilentAddresses(t *testing.T, members string, silent [2]string, isAccepted bool) {
	t.Helper()
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("CLUSTER", string(resp.AppendBulk(nil, members))))
	client, err := Dial(t.Context(), Options{
		Addresses: []string{"db1:7000", silent[0], silent[1]},
		DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
			if address != "db1:7000" {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, "tcp", node.address)
		},
	})
	if !isAccepted {
		require.ErrorIs(t, err, ErrWrongNode, "silent addresses %v, members %q", silent, members)
		return
	}
	require.NoError(t, err, "silent addresses %v, members %q", silent, members)
	client.Close()
}

func TestDialStopsWaitingForSilentAddressesBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	nodes := startMockCluster(t, 1, 3)[0]
	ctx, cancel := context.WithTimeout(t.Context(), discovery.SeedComparisonTimeout)
	defer cancel()
	client, err := Dial(ctx, Options{
		Addresses:    []string{nodes[0].address, nodes[1].address, nodes[2].address},
		RetryTimeout: time.Minute,
		DialConnection: func(ctx context.Context, address string) (net.Conn, error) {
			if address != nodes[0].address {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	})
	require.NoError(t, err)
	client.Close()
}
