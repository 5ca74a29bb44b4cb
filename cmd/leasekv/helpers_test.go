package main_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

func getStatus(t *testing.T, client *adminclient.Client, node topology.Node) adminapi.NodeStatus {
	t.Helper()
	statuses, err := client.WaitForNodes(testcluster.NewContext(t), []topology.Node{node})
	require.NoError(t, err)
	return statuses[0]
}

// sendCommand sends a command to the leader of shard 0, on a new connection and without retries.
func sendCommand(t *testing.T, client *adminclient.Client, arguments ...any) (string, error) {
	leader, err := client.FindLeader(t.Context(), 0)
	if err != nil {
		return "", err
	}
	return sendCommandTo(t, leader, arguments...)
}

func sendCommandTo(t *testing.T, node topology.Node, arguments ...any) (string, error) {
	connection := redis.NewClient(&redis.Options{Addr: node.GetClientAddress(), MaxRetries: -1})
	defer connection.Close()
	return connection.Do(t.Context(), arguments...).Text()
}

// formatKey returns a key in slot 3300, which belongs to shard 0 of up to 4 shards.
func formatKey(index int) string { return "{b}" + strconv.Itoa(index) }

func writeKey(t *testing.T, client *adminclient.Client, index int, value string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		_, err := sendCommand(t, client, "SET", formatKey(index), value)
		return err
	})
}

func requireKey(t *testing.T, client *adminclient.Client, index int, expected string) {
	t.Helper()
	var actual string
	testcluster.WaitUntil(t, func() (err error) {
		if actual, err = sendCommand(t, client, "GET", formatKey(index)); errors.Is(err, redis.Nil) {
			t.Fatalf("key %d: expected %.20q, actual no value", index, expected)
		}
		return err
	})
	if actual != expected {
		t.Fatalf("key %d: expected %.20q, actual %.20q", index, expected, actual)
	}
}

// findProcesses returns the IDs of the live processes whose command line contains directory.
func findProcesses(t *testing.T, directory string) []string {
	t.Helper()
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	var ids []string
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); strings.Contains(string(commandLine), directory) {
			ids = append(ids, filepath.Base(filepath.Dir(path)))
		}
	}
	return ids
}

func requireProcessCount(t *testing.T, directory string, expected int) {
	t.Helper()
	if actual := findProcesses(t, directory); len(actual) != expected {
		t.Fatalf("expected %d processes, actual %v", expected, actual)
	}
}
