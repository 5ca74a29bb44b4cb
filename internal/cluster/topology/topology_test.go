package topology

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/stretchr/testify/require"
)

func generateCluster(t testing.TB, plan Plan) *Cluster {
	t.Helper()
	cluster, err := GenerateCluster(plan)
	require.NoError(t, err)
	return cluster
}

func TestParseReversesFormat(t *testing.T) {
	expected := generateCluster(t, Plan{
		ShardCount: 4, ReplicaCount: 2, Profile: ProfileFast, ReadMode: ReadModeQuorum, AllowInsecure: true,
		Machines: []Machine{{Name: "a", Host: "db1.example.com", ListenHost: "0.0.0.0"}, {Name: "b", Host: "2001:db8::1"}},
	})
	clean := expected.Format()
	for name, data := range map[string][]byte{
		"clean": clean,
		"CRLF":  bytes.ReplaceAll(clean, []byte("\n"), []byte("\r\n")),
		"BOM":   append([]byte("\ufeff"), clean...),
	} {
		actual, err := ParseCluster(data)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", name, difference)
		}
	}
}

func TestAddedMachineMovesNoNode(t *testing.T) {
	expected := generateCluster(t, Plan{ShardCount: 8, ReplicaCount: 3})
	actual, err := ParseCluster(append(expected.Format(), "[[machine]]\nname = \"m4\"\nhost = \"127.0.0.1\"\n"...))
	require.NoError(t, err)
	if difference := cmp.Diff(expected.Nodes, actual.Nodes); difference != "" {
		t.Errorf("nodes (-expected +actual):\n%s", difference)
	}
}

func TestParseNamesLineKeyAndValue(t *testing.T) {
	clean := string(generateCluster(t, Plan{ShardCount: 2, ReplicaCount: 3}).Format())
	for _, test := range []struct{ original, replacement, expected string }{
		{`read_mode = "lease"`, `read_mod = "lease"`, `unknown key "read_mod"`},
		{`peer_port = 7010`, `pear_port = 7010`, `pear_port = 7010`},
		{`read_mode = "lease"`, `read_mode = "fast"`, `read_mode = "fast"`},
		{`format_version = 1`, `format_version = 2`, `format_version = 2`},
		{`shard_count = 2`, `shard_count = 3`, `shard_count = 3: the file has 2`},
		{`shard_count = 2`, `shard_count = "2"`, `must be an integer, without quotes`},
		{`lease_duration = "9s"`, `lease_duration = 9`, "lease_duration = 9`: the value must be a string in quotes"},
		{`lease_duration = "9s"`, `lease_duration = "9"`, `timing.lease_duration = "9": must be a duration`},
		{`max_clock_drift = 0.005`, `max_clock_drift = nan`, `max_clock_drift = NaN`},
		{`election_timeout = "10s"`, `election_timeout = "3s"`, `leave an effective lease`},
		{`name = "m2"`, `name = "m1"`, `machine[1].name = "m1"`},
		{`host = "127.0.0.1"`, `host = "10.0.0.1"`, `needs allow_insecure = true`},
		{`host = "127.0.0.1"`, `host = "127.0.0.1:7000"`, `without a port`},
		{`host = "127.0.0.1"`, `host = "0.0.0.0"`, `listen_host`},
		{`id = 5,`, `id = 1,`, `shard[1].nodes[1].id = 1`},
		{`id = 6, machine = "m3"`, `id = 6, machine = "m9"`, `shard[1].nodes[2].machine = "m9"`},
		{`id = 6, machine = "m3"`, `id = 6, machine = "m1"`, `another replica of the shard`},
		{`peer_port = 7010`, `peer_port = 7000`, `node 1 already uses this port`},
		{`peer_port = 7010`, `peer_port = 70100`, `peer_port = 70100`},
		{`peer_port = 7010, `, ``, `required key shard[1].nodes[1].peer_port is missing`},
		{`preferred_leader = 5`, `preferred_leader = 1`, `must be the id of a node of shard 1`},
		{`index = 1`, `index = 0`, `shard[1].index = 0`},
	} {
		before, after, _ := strings.Cut(clean, test.original)
		expectedLine := fmt.Sprintf("line %d: ", 1+strings.Count(before, "\n"))
		_, err := ParseCluster([]byte(before + test.replacement + after))
		if actual := fmt.Sprint(err); !strings.HasPrefix(actual, expectedLine) || !strings.Contains(actual, test.expected) {
			t.Errorf("%s: expected %q and %q, actual %q", test.replacement, expectedLine, test.expected, actual)
		}
	}
}

func TestGenerateBalancesNodesAndLeaders(t *testing.T) {
	for _, shardCount := range []int{16, 64, 256} {
		for machineCount := 5; machineCount <= 20; machineCount++ {
			cluster := generateCluster(t, Plan{ShardCount: shardCount, ReplicaCount: 5, Machines: NewLocalMachines(machineCount)})
			nodeCounts, leaderCounts := map[string]int{}, map[string]int{}
			for _, node := range cluster.Nodes {
				nodeCounts[node.Machine]++
				leaderCounts[node.Machine] += 0
				if cluster.GetPreferredLeader(node.Shard) == node.ID {
					leaderCounts[node.Machine]++
				}
			}
			for _, counts := range []map[string]int{nodeCounts, leaderCounts} {
				if actual := slices.Sorted(maps.Values(counts)); actual[len(actual)-1]-actual[0] > 1 {
					t.Errorf("%d shards on %d machines: expected counts within 1, actual %v", shardCount, machineCount, actual)
				}
			}
		}
	}
}

func TestGeneratePrefersLeaderMachine(t *testing.T) {
	cluster := generateCluster(t, Plan{ShardCount: 64, ReplicaCount: 5, LeaderMachine: "m3"})
	for shard, id := range cluster.PreferredLeaders {
		if actual, _ := cluster.FindNode(id); actual.Machine != "m3" {
			t.Errorf("shard %d: expected a leader on m3, actual %s", shard, actual.Machine)
		}
	}
}

func TestGenerateRejectsInvalidPlans(t *testing.T) {
	for expected, plan := range map[string]Plan{
		"shard count -1":   {ShardCount: -1},
		"replica count 10": {ShardCount: 1, ReplicaCount: 10},
		"machine count 2":  {ShardCount: 1, ReplicaCount: 3, Machines: NewLocalMachines(2)},
		"base port 65000":  {ShardCount: 64, ReplicaCount: 5, BasePort: 65000},
		`profile "slow"`:   {ShardCount: 1, ReplicaCount: 1, Profile: "slow"},
		`machine "m2"`:     {ShardCount: 1, ReplicaCount: 1, LeaderMachine: "m2"},
	} {
		if _, actual := GenerateCluster(plan); !strings.Contains(fmt.Sprint(actual), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, actual)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(generateCluster(f, Plan{ShardCount: 2, ReplicaCount: 2}).Format())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := ParseCluster(data)
		if err != nil {
			return
		}
		actual, err := ParseCluster(expected.Format())
		require.NoError(t, err)
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("cluster (-expected +actual):\n%s", difference)
		}
	})
}
