package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestScanKeysCoversEveryPageOrReportsAnError(t *testing.T) {
	const tagCount, keysPerTag = 12, 1500
	client := dialCluster(t, testcluster.Start(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1}))
	var expected, actual []string
	for tag := range tagCount {
		values := map[string][]byte{}
		for index := range keysPerTag {
			values[fmt.Sprintf("{%d}%d", tag, index)] = nil
		}
		require.NoError(t, client.SetMultiple(t.Context(), values))
		expected = slices.AppendSeq(expected, maps.Keys(values))
	}
	for _, err := range client.ScanKeys(t.Context(), "*") {
		require.NoError(t, err)
		break // The abandoned replies must not reach the next iteration.
	}
	for key, err := range client.ScanKeys(t.Context(), "*") {
		require.NoError(t, err)
		actual = append(actual, key)
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(t, expected, slices.Compact(actual))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var lastErr error
	for _, lastErr = range client.ScanKeys(ctx, "*") {
		cancel()
	}
	checkError(t, lastErr, ErrNotExecuted, context.Canceled)
	_, err := client.CountKeys(ctx)
	checkError(t, err, ErrNotExecuted, context.Canceled)
}

func TestExecuteAcceptsTheAliasesOfTypedCommands(t *testing.T) {
	client := dialCluster(t, testcluster.Start(t, testcluster.Options{ReplicaCount: 1}))
	for _, test := range []struct {
		arguments []string
		expected  Reply
	}{
		{[]string{"SETNX", "k", "a"}, Reply{Kind: KindInteger, Integer: 1}},
		{[]string{"SETEX", "k", "900", "ab"}, Reply{Kind: KindSimpleString, Bytes: []byte("OK")}},
		{[]string{"PSETEX", "k", "900000", "abc"}, Reply{Kind: KindSimpleString, Bytes: []byte("OK")}},
		{[]string{"STRLEN", "k"}, Reply{Kind: KindInteger, Integer: 3}},
		{[]string{"TYPE", "k"}, Reply{Kind: KindSimpleString, Bytes: []byte("string")}},
		{[]string{"UNLINK", "k"}, Reply{Kind: KindInteger, Integer: 1}},
	} {
		actual, err := client.Execute(t.Context(), test.arguments...)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, test.arguments)
	}
}
