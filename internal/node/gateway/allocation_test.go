package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func TestReadsAndDebitsDoNotAllocate(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{ReplicaCount: 1, Profile: topology.ProfileDefault})
	ctx, cancel := context.WithCancel(testcluster.NewContext(t))
	addresses, result := make(chan string, 1), make(chan error)
	options := Options{
		ListenAddress: "127.0.0.1:0", ThreadCount: 1, OnReady: func(address string) { addresses <- address },
		ListSeeds: func() ([]string, error) { return cluster.GetAddresses(), nil },
	}
	options.Logger = slog.New(slog.DiscardHandler)
	go func() { result <- Run(ctx, options) }()
	socket, err := net.Dial("tcp", <-addresses)
	require.NoError(t, err)

	const pairCount, roundCount = 100, 200
	pipeline := append([]byte("SET a 5\r\n"), bytes.Repeat([]byte("DEBIT a 1 id\r\nGET b\r\n"), pairCount)...)
	expected := append([]byte("+OK\r\n"), bytes.Repeat([]byte("*2\r\n:1\r\n:4\r\n$-1\r\n"), pairCount)...)
	actual := make([]byte, len(expected))
	var before, after runtime.MemStats
	for _, statistics := range []*runtime.MemStats{&before, &after} {
		for range roundCount {
			_, _ = socket.Write(pipeline) // The read fails too.
			_, err = io.ReadFull(socket, actual)
			require.NoError(t, err)
		}
		runtime.ReadMemStats(statistics)
	}
	require.Equal(t, expected, actual)
	// Probes and statistics allocate at intervals.
	require.Less(t, after.Mallocs-before.Mallocs, uint64(pairCount*roundCount/4))
	cancel()
	require.NoError(t, <-result)
}
