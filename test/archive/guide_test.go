package archive_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestGuideRepairsABadBatch(t *testing.T) {
	t.Parallel()
	python := os.Getenv("LEASEKV_TEST_PYTHON")
	if python == "" {
		t.Skip("LEASEKV_TEST_PYTHON does not name a Python with redis-py")
	}
	guide, err := os.ReadFile("../../docs/archive.md")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)## Repairing a bad batch.*?```sh\n(.*?)```.*?```sh\npython (.*?)```").FindStringSubmatch(string(guide))
	location, workDirectory := t.TempDir(), t.TempDir()
	f := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, "--archive", location)
	f.startArchiver()
	f.executeCommands("SETLIMIT a 1000 s", "SETLIMIT b 1000 s", "SETLIMIT c 1000 s", "SETLIMIT d 1000 s", "DEBIT a 100 d1")
	// Each of these cards must end with 1000.
	cards := []string{"voided", "partly", "{r}enamed", "{r}source", "copied{r}", "appended", "scripted", "\xff\x1f", "long"}
	for _, key := range cards {
		f.executeCommands("SETLIMIT " + key + " 1000 s")
	}
	startTime, _ := f.waitUntilArchived()
	f.executeCommands("SETLIMIT a 500 batch7-1", "SETLIMIT a 400 batch7-2", "DEBIT a 50 batch7-3", "DEBIT a 5000 batch7-4",
		"CREDIT b 70 batch7-5", "SETLIMIT c 9 batch7-6", "DEBIT c 4 batch7-7", "DEBIT d 4 batch7-8",
		"DEBIT a 10 d2", "AUTHORIZE 1 a 5 h HOLD 600", "DEBIT b 1050 d3", "SETLIMIT c 2000 s2", "VOID c batch7-7 v", "SET d 30")
	f.executeCommands("DEBIT voided 300 batch7-1", "VOID voided batch7-1 batch7-1-void", "DEBIT partly 300 batch7-1", "VOID partly batch7-1 v AMOUNT 100",
		"DEBIT copied{r} 300 batch7-1", "COPY {r}source copied{r} REPLACE", "DEBIT {r}enamed 300 batch7-1", "COPY {r}source {r}new", "RENAME {r}new {r}enamed",
		"DEBIT appended 900 batch7-1", "APPEND appended 0", "DEBIT scripted 300 batch7-1", "EVAL redis.call('SET',KEYS[1],'1000') 1 scripted",
		"DEBIT \xff\x1f 300 batch7-\xfe", "DEBIT long 300 batch7-"+strings.Repeat("x", 121), "AUTHORIZE 1 c 1 batch7-9")
	f.waitUntilArchived()

	gateway, _ := f.Topology.FindGatewayAddress(f.Topology.Machines[0].Name)
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	repair := []string{"sh", "-ec", python + " " + repository + "/" + strings.Replace(blocks[2], "127.0.0.1:6379", gateway, 1)}
	var output []byte
	for _, arguments := range [][]string{{"sh", "-ec", blocks[1]}, repair, repair} {
		command := exec.CommandContext(testcluster.NewContext(t), arguments[0], arguments[1:]...)
		command.Dir = workDirectory
		command.Env = append(os.Environ(), "ARCHIVE="+location, "START="+startTime, "PATH="+filepath.Dir(testcluster.GetBinary(t))+":"+os.Getenv("PATH"))
		output, err = command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	testcluster.RequireSubstrings(t, string(output), "review: b'scripted' b'undo-batch7-1'", "review: b'c' b'undo-batch7-9'")
	for _, key := range cards {
		require.Equal(t, "1000", string(f.executeCommands("GET "+key).Bytes), key)
	}
	for key, expected := range map[string]string{"a": "885", "b": "-50", "c": "1999", "d": "30"} {
		require.Equal(t, expected, string(f.executeCommands("GET "+key).Bytes), key)
	}
	exported, _ := os.ReadFile(filepath.Join(workDirectory, "before.csv"))
	require.Contains(t, string(exported), "\na,900,1000,100,0,")
}
