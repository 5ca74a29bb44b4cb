package main_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

// authorizationFixture is a backup of 2 shards with snapshot records of version 2, and is never regenerated.
// It holds the result of authorizationSample, and a hold of 1 on @account with the ID "due" that has 2 s left.
const authorizationFixture = fixtureRoot + "/authorizations-v2"

var writesAuthorizationFixture = flag.Bool("write-authorization-fixture", false, "create "+authorizationFixture)

// Each line of these scripts runs once for each of fixtureTags, which replaces @.
const (
	authorizationSample = `SET @card 100 ID set => OK
		SET @account 500 GET ID set => redis: nil
		DEBIT @card 1 debit => [1 99]
		DEBIT @card 2 voided => [1 97]
		VOID @card voided => [voided 2]
		VOID @card early => [unknown 0]
		DEBIT @card 4 forced FORCE => [1 95]
		AUTHORIZE 3 @card @account @count 20 open HOLD 86400 COUNT 3 INIT 3 5 86400 => [1 20 approved <nil> [75 480 4]]
		AUTHORIZE 3 @card @account @count 5 raise RAISE open COUNT 3 => [1 5 approved <nil> [70 475 4]]
		AUTHORIZE 2 @card @account 80 declined => [0 0 insufficient @card [70 475]]
		AUTHORIZE 2 @card @account 80 captured HOLD 60 PARTIAL => [1 70 partial @card [0 405]]
		CAPTURE @card 10 captured => [captured 10]`
	authorizationSettlement = `OUTCOME @card open => [held 25]
		DEBIT @card 1 early => [0 60]
		VOID @card raise => [voided 5]
		CAPTURE @card 0 open => [captured 0]
		VOID @card captured => [voided 10]
		VOID @card forced => [voided 4]
		VOID @card debit => [voided 1]
		MGET @card @account @count => [100 500 5]`
)

var fixtureTags = []string{"{a}", "{b}", "{c}", "{d}"}

func dialStockClient(t *testing.T, cluster *testcluster.Cluster) *redis.ClusterClient {
	stockClient := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{cluster.Topology.Nodes[0].GetClientAddress()}})
	t.Cleanup(func() { stockClient.Close() })
	return stockClient
}

func sendRequest(t *testing.T, stockClient *redis.ClusterClient, request string) (reply string) {
	var arguments []any
	for argument := range strings.FieldsSeq(request) {
		arguments = append(arguments, argument)
	}
	result, err := stockClient.Do(t.Context(), arguments...).Result()
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(result)
}

func runTaggedScript(t *testing.T, stockClient *redis.ClusterClient, script string) {
	for _, tag := range fixtureTags {
		for line := range strings.SplitSeq(strings.ReplaceAll(script, "@", tag), "\n") {
			request, expected, _ := strings.Cut(line, " => ")
			require.Equal(t, expected, sendRequest(t, stockClient, request), request)
		}
	}
}

func TestBackupWithAuthorizationsRestoresIntoAnyShardCount(t *testing.T) {
	for _, shardCount := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, ReplicaCount: 3})
			testcluster.RequireSuccess(t, "restore", "--data-dir", string(cluster.Directory), "--input", authorizationFixture)
			stockClient := dialStockClient(t, cluster)
			for _, tag := range fixtureTags {
				require.Eventually(t, func() bool { return sendRequest(t, stockClient, "OUTCOME "+tag+"account due") == "[expired 1]" }, time.Minute, 50*time.Millisecond)
			}
			runTaggedScript(t, stockClient, authorizationSample)
			runTaggedScript(t, stockClient, authorizationSettlement)
		})
	}
}

func TestWriteAuthorizationFixture(t *testing.T) {
	if !*writesAuthorizationFixture {
		t.Skip("needs -write-authorization-fixture")
	}
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1})
	stockClient := dialStockClient(t, cluster)
	runTaggedScript(t, stockClient, authorizationSample)
	runTaggedScript(t, stockClient, "AUTHORIZE 1 @account 1 due HOLD 2 => [1 1 approved <nil> [464]]")
	testcluster.RequireSuccess(t, "backup", "--data-dir", string(cluster.Directory), "--output", authorizationFixture)
}
