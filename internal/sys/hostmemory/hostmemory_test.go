package hostmemory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	mountV1 = "39 36 0:35 / /cpu rw - cgroup cgroup rw,cpu\n40 36 0:36 / /v1 rw - cgroup cgroup rw,memory\n"
	mountV2 = "46 36 0:42 / /v2 rw - cgroup2 cgroup2 rw\n"
)

var hostLimit = Limit{Name: "host", TotalSize: 8 << 10, AvailableSize: 5 << 10}

func readFixture(t *testing.T, files map[string]string) ([]Limit, error) {
	rootDirectory := t.TempDir()
	files["proc/meminfo"], files["proc/7/comm"] = "MemTotal: 8 kB\nMemFree: 1 kB\nMemAvailable: 5 kB\n", "leasekv\n"
	for name, content := range files {
		path := filepath.Join(rootDirectory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	require.NoError(t, os.Symlink("7", filepath.Join(rootDirectory, "proc/self")))
	limits, err := NewReader(rootDirectory).ReadLimits()
	for index := range limits {
		limits[index].Name = strings.TrimPrefix(limits[index].Name, rootDirectory)
	}
	return limits, err
}

func TestReadLimits(t *testing.T) {
	for name, test := range map[string]struct {
		files    map[string]string
		expected []Limit
	}{
		"no cgroups":  {map[string]string{}, nil},
		"not mounted": {map[string]string{"proc/7/cgroup": "0::/a\n", "proc/7/mountinfo": mountV1}, nil},
		"v2 with a limit on an ancestor": {map[string]string{
			"proc/7/cgroup": "0::/a/b\n", "proc/7/mountinfo": mountV2, "v2/a/b/memory.max": "max\n",
			"v2/a/memory.max": "1000\n", "v2/a/memory.high": "max\n", "v2/a/memory.current": "900\n",
			"v2/a/memory.stat": "anon 500\nfile 370\nshmem 50\ninactive_file 300\nactive_file 20\nslab_reclaimable 1\n",
		}, []Limit{{"/v2/a", 1000, 421}}},
		"v2 namespace beyond memory.high": {map[string]string{
			"proc/7/cgroup": "0::/\n", "proc/7/mountinfo": mountV2,
			"v2/memory.max": "1000\n", "v2/memory.high": "800\n", "v2/memory.current": "900\n", "v2/memory.stat": "",
		}, []Limit{{"/v2", 800, 0}}},
		"v1 beside v2": {map[string]string{
			"proc/7/cgroup": "4:memory:/a\n1:cpu:/\n0::/\n", "proc/7/mountinfo": mountV2 + mountV1, "v1/memory.limit_in_bytes": "9223372036854771712\n",
			"v1/a/memory.limit_in_bytes": "1000\n", "v1/a/memory.usage_in_bytes": "900\n",
			"v1/a/memory.stat": "inactive_file 7\ntotal_inactive_file 30\ntotal_active_file 2\n",
		}, []Limit{{"/v1/a", 1000, 132}}},
		"escaped root and mount point": {map[string]string{
			"proc/7/cgroup": `0::/a\x2db.scope` + "\n", "proc/7/mountinfo": `46 36 0:42 /a\134x2db.scope /v\0402 rw - cgroup2 cgroup2 rw` + "\n",
			"v 2/memory.max": "1000\n", "v 2/memory.current": "900\n", "v 2/memory.stat": "",
		}, []Limit{{"/v 2", 1000, 100}}},
		"v1 container without a namespace": {map[string]string{
			"proc/7/cgroup": "4:memory:/docker/x\n", "proc/7/mountinfo": "40 36 0:36 /docker/x /v1 ro - cgroup cgroup rw,memory\n",
			"v1/memory.limit_in_bytes": "1000\n", "v1/memory.usage_in_bytes": "900\n", "v1/memory.stat": "",
		}, []Limit{{"/v1", 1000, 100}}},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := readFixture(t, test.files)
			require.NoError(t, err)
			require.Equal(t, append([]Limit{hostLimit}, test.expected...), actual)
		})
	}
}

func TestMalformedCgroupLeavesTheHostLimit(t *testing.T) {
	actual, err := readFixture(t, map[string]string{"proc/7/cgroup": "0::/\n", "proc/7/mountinfo": mountV2, "v2/memory.max": "1G\n"})
	require.ErrorContains(t, err, `memory.max holds "1G"`)
	require.Equal(t, []Limit{hostLimit}, actual)
}

func BenchmarkReadLimits(b *testing.B) {
	reader := NewReader("/")
	b.ReportAllocs()
	for b.Loop() {
		_, err := reader.ReadLimits()
		require.NoError(b, err)
	}
}
