package configuration

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func generateDocument(t *testing.T, plan topology.Plan) (*Document, *topology.Cluster) {
	t.Helper()
	cluster, err := topology.GenerateCluster(plan)
	require.NoError(t, err)
	cluster.Incarnation = 7
	document, err := NewDocument(cluster, "")
	require.NoError(t, err)
	return document, cluster
}

func listSeparateMachines(count int) (machines []topology.Machine) {
	for index := range count {
		name := fmt.Sprint("database-", index)
		machines = append(machines, topology.Machine{Name: name, Host: name + ".payments.example.invalid", ListenHost: "0.0.0.0", Zone: fmt.Sprint("zone-", index%3)})
	}
	return machines
}

// fillValue sets every field to a value other than zero, and gives every list two elements.
func fillValue(value reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for _, field := range value.Fields() {
			fillValue(field)
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		fillValue(value.Index(0))
		fillValue(value.Index(1))
	case reflect.String:
		value.SetString("text")
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(3).Convert(value.Type()))
	}
}

func TestEncodingKeepsEveryField(t *testing.T) {
	var expected Document
	fillValue(reflect.ValueOf(&expected).Elem())
	expected.Plans[0].Changes[0].Shard, expected.Plans[0].Changes[1].Shard = GroupShard, 0
	assert.Equal(t, &expected, expected.Clone())
}

func TestDecodingRefusesEveryDamagedByte(t *testing.T) {
	expected, _ := generateDocument(t, topology.Plan{})
	encoded := EncodeDocument(expected)
	for index := range encoded {
		damaged := bytes.Clone(encoded)
		damaged[index] ^= 0x10
		if actual, err := DecodeDocument(damaged); err == nil {
			assert.Equal(t, expected, actual, "byte %d", index)
		}
		_, err := DecodeDocument(encoded[:index])
		assert.ErrorIs(t, err, ErrInvalidDocument)
	}
}

func TestEachSlotNeedsOneOwner(t *testing.T) {
	document, cluster := generateDocument(t, topology.Plan{ShardCount: 2})
	document.Shards[0].Slots[0].Last--
	assert.ErrorContains(t, document.Validate(), "slot 8191 does not have exactly one owner")
	document.Shards[1].Slots[0].First--
	require.NoError(t, document.Validate())
	applied, err := document.ApplyToCluster(cluster)
	require.NoError(t, err)
	assert.Equal(t, 1, applied.BuildSlotMap().FindShard(8191))
	document.Shards[1].Slots[0].First--
	assert.ErrorContains(t, document.Validate(), "slot 8190 does not have exactly one owner")
}

func TestLargeClusterWithAPlanForEveryShardFits(t *testing.T) {
	document, _ := generateDocument(t, topology.Plan{ShardCount: 1024, Machines: listSeparateMachines(15), UsesTLS: true})
	var plan Plan
	for _, shard := range document.Shards {
		plan.Changes = append(plan.Changes, Change{Shard: shard.Layout.Shard, Targets: slices.Repeat([]topology.Layout{shard.Layout}, 4)})
	}
	document.AddPlan(plan)
	assert.Less(t, len(EncodeDocument(document)), MaxEncodedSize*2/3)
}

func TestGroupSurvivesAZoneAndUsesTheGeneratedPorts(t *testing.T) {
	for _, plan := range []topology.Plan{
		{ShardCount: 64, Machines: listSeparateMachines(15), UsesTLS: true},
		{ShardCount: 1, ReplicaCount: 3, Machines: listSeparateMachines(3), UsesTLS: true},
		{ShardCount: 1, ReplicaCount: 9},
		{ShardCount: 64},
	} {
		document, cluster := generateDocument(t, plan)
		assert.Len(t, document.Group.Nodes, cluster.ReplicaCount)
		assert.NoError(t, topology.CountZoneVoters(document.Group.Nodes).CheckZoneLoss())
		for _, node := range document.Group.Nodes {
			monitorPort, _ := cluster.FindMonitorPort(node.Machine)
			assert.Greater(t, node.AdminPort, monitorPort)
			assert.Less(t, node.PeerPort, cluster.GatewayPort)
			assert.True(t, topology.IsLoopback(node.Host) || node.PeerPort < topology.DefaultBasePort+topology.PortsPerNode*len(cluster.Nodes))
			assert.False(t, slices.ContainsFunc(document.ListPossibleNodes(), node.SharesPort))
		}
	}
}

func TestOnlySharedSettingsOverrideAClusterFile(t *testing.T) {
	document, cluster := generateDocument(t, topology.Plan{})
	require.NoError(t, document.SetSettings(topology.Settings{"memory_limit_mib": "100", "timing.lease_duration": "8s"}))
	cluster.RequestTimeout, cluster.Timing = 7*time.Second, topology.NewFastTiming()
	actual, err := document.ApplyToCluster(cluster)
	require.NoError(t, err)
	assert.EqualValues(t, 100<<20, actual.MemoryLimit)
	assert.Equal(t, 7*time.Second, actual.RequestTimeout)
	assert.Equal(t, []time.Duration{10 * time.Second, 8 * time.Second}, []time.Duration{actual.Timing.ElectionTimeout, actual.Timing.LeaseDuration})
}

func TestInvalidSettingsAreRefusedByName(t *testing.T) {
	document, _ := generateDocument(t, topology.Plan{})
	for _, test := range []struct{ key, value, expected string }{
		{"memory_limit_mib", "9000", "must be between 1 and 8192"},
		{"memory_limit_mib", "much", "must be a value of type int64"},
		{"request_timeout", "5", "must be a duration with a unit"},
		{"timing.election_timeout", "1s", "timing.election_timeout"},
		{"gateway_port", "7001", "7001"},
		{"shard_count", "8", "fixed by init"},
		{"colour", "red", "no setting has this name"},
	} {
		edited := document.Clone()
		err := edited.SetSettings(topology.Settings{test.key: test.value})
		assert.ErrorContains(t, err, test.expected)
		assert.ErrorContains(t, err, test.key)
		assert.Equal(t, document, edited)
	}
}

func TestNodesGetNoDocumentForEachStepOfADrain(t *testing.T) {
	delivered, _ := generateDocument(t, topology.Plan{})
	document := delivered.Clone()
	plan := document.AddPlan(Plan{Kind: KindAttributes, Changes: []Change{{Shard: 0}}})
	layout := document.FindLayout(0).GetNextRevision()
	layout.Nodes[1].IsDrained = true
	document.RecordLayout(0, layout)
	assert.False(t, document.ConcernsNodes(delivered))

	removal := document.Clone()
	layout = layout.GetNextRevision()
	layout.Nodes = layout.Nodes[:4]
	removal.RecordLayout(0, layout)
	assert.True(t, removal.ConcernsNodes(delivered))

	plan.RemoveChange(0)
	document.EndPlan(plan)
	assert.True(t, document.ConcernsNodes(delivered))
}
