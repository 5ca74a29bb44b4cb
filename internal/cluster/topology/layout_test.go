package topology

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// newChangedLayout returns a cluster, and a layout of its shard 1 with a drained node and a learner.
func newChangedLayout(t testing.TB) (*Cluster, Layout) {
	cluster, err := GenerateCluster(Plan{ShardCount: 3, ReplicaCount: 3})
	require.NoError(t, err)
	layout := cluster.GetLayout(1).GetNextRevision()
	layout.Nodes[0].IsDrained = true
	layout.Nodes = append(layout.Nodes, Node{
		ID: 11, Shard: 1, Replica: 3, Machine: "new", Host: "localhost", ListenHost: "127.0.0.1",
		ClientPort: 9000, PeerPort: 9001, AdminPort: 9002, IsLearner: true, Replaces: 4,
	})
	return cluster, layout
}

func TestLayoutSurvivesTheLogAndBothFiles(t *testing.T) {
	first, layout := newChangedLayout(t)
	if actual, err := DecodeLayout(1, layout.GetMembership()); err != nil || !reflect.DeepEqual(actual, layout) {
		t.Errorf("expected %+v, actual %+v and error %v", layout, actual, err)
	}
	expected, directory := first.MergeLayouts(layout), t.TempDir()
	clusterFile, membersFile := filepath.Join(directory, "cluster.toml"), writeMembersFile(t, expected.NewLayoutSet(expected.ListChangedLayouts()))
	for _, err := range []error{os.WriteFile(clusterFile, first.Format(), 0o600), expected.UpdateClusterFile(clusterFile)} {
		require.NoError(t, err)
	}
	if actual, err := LoadCluster(clusterFile); !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v and error %v", expected, actual, err)
	}
	if actual, err := first.MergeMembersFile(membersFile); !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v and error %v", expected, actual, err)
	}
	if actual := expected.MergeLayouts(first.GetLayout(1)); actual != expected {
		t.Errorf("expected an older layout to change nothing, actual %+v", actual)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	for expected, change := range map[string]func(layout *Layout){
		"IDs are never reused":    func(layout *Layout) { layout.Nodes[3].ID = 2 },
		"share a port":            func(layout *Layout) { layout.Nodes[3].PeerPort = 7000 },
		"is on this machine":      func(layout *Layout) { layout.Nodes[3].Machine = "m1" },
		"is not a voter":          func(layout *Layout) { layout.PreferredLeader = 11 },
		"majority on one machine": func(layout *Layout) { layout.Nodes, layout.PreferredLeader = layout.Nodes[:1], 4 },
		"must be between 0 and 2": func(layout *Layout) { layout.Shard = 3 },
	} {
		cluster, layout := newChangedLayout(t)
		change(&layout)
		if actual := cluster.ValidateChange(layout); actual == nil || !strings.Contains(actual.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func FuzzDecodeLayout(f *testing.F) {
	cluster, layout := newChangedLayout(f)
	f.Add(raft.EncodeMembership(layout.GetMembership()))
	f.Fuzz(func(t *testing.T, data []byte) {
		membership, _ := raft.DecodeMembership(data)
		expected, err := DecodeLayout(1, membership)
		if err != nil {
			return
		}
		if actual, err := DecodeLayout(1, expected.GetMembership()); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("expected %+v, actual %+v and error %v", expected, actual, err)
		}
		cluster.MergeLayouts(expected).Format()
	})
}
