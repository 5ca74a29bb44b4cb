package archive_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
	"github.com/bellhaven-pay/leasekv/internal/migrate/export"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/ops/backup"
)

// commandGenerator changes accounts in every way that has its own effect in the feed.
type commandGenerator struct {
	*fixture
	random *rand.Rand
	// holds holds the first key and the ID of each authorization.
	holds        []string
	commandCount int
}

func (g *commandGenerator) sendCommands(count int) {
	for range count {
		g.commandCount++
		account, id := g.random.IntN(40), fmt.Sprint("id-", g.commandCount)
		card, company, other := fmt.Sprintf("{%d}card", account), fmt.Sprintf("{%d}company", account), fmt.Sprintf("{%d}other", account)
		commands := []string{
			fmt.Sprint("SET ", card, " 1000"), fmt.Sprint("SET ", company, " 5000 EX 7200"), fmt.Sprint("DEBIT ", company, " 7 ", id), fmt.Sprint("DEL ", company),
			fmt.Sprint("SETLIMIT ", card, " 2000 ", id), fmt.Sprint("HSET ", other, " ", id, " 1"), fmt.Sprint("SET ", other, " ", strings.Repeat("v", 300)),
			fmt.Sprint("EXPIRE ", other, " 7200"), fmt.Sprint("DEL ", other), fmt.Sprint("AUTHORIZE 2 ", card, " ", company, " 10 ", id, " HOLD 7200"),
		}
		if len(g.holds) > 0 {
			key, holdID, _ := strings.Cut(g.holds[g.random.IntN(len(g.holds))], " ")
			commands = append(commands, fmt.Sprint("CAPTURE ", key, " ", holdID, " 4 ", id, " MORE"), fmt.Sprint("VOID ", key, " ", holdID, " ", id))
		}
		command := commands[g.random.IntN(len(commands))]
		if strings.HasPrefix(command, "AUTHORIZE") {
			g.holds = append(g.holds, card+" "+id)
		}
		// Commands are also refused, as for a key that is missing or has holds.
		if _, err := g.store.Execute(g.t.Context(), strings.Fields(command)...); err != nil {
			require.Regexp(g.t, "NOKEY|NOHOLD|HELD|WRONGTYPE|NOVOID", err.Error(), command)
		}
	}
}

// listRows returns the rows of both files in order. It reduces an expiry time to its presence, and so omits the checksums.
func listRows(t *testing.T, path string) (rows []string) {
	const keyExpiryIndex, holdExpiryIndex = 5, 6
	for filePath, expiryIndex := range map[string]int{path: keyExpiryIndex, export.GetHoldPath(path): holdExpiryIndex} {
		for _, row := range readRows(t, filePath) {
			rows = append(rows, fmt.Sprint(row[:expiryIndex], row[expiryIndex] != ""))
		}
	}
	slices.Sort(rows)
	return rows
}

func (f *fixture) exportRows() []string {
	path := filepath.Join(f.t.TempDir(), "keys.csv")
	testcluster.RequireSuccess(f.t, "export", "--output", path, "--data-dir", string(f.Directory))
	return listRows(f.t, path)
}

// The last copy follows the last write, so the cut equals an export of the idle cluster, which needs no record.
func TestReplayedCopiesEqualTheFinalState(t *testing.T) {
	t.Parallel()
	g := &commandGenerator{fixture: startFixture(t, testcluster.Options{ShardCount: 3, ReplicaCount: 1}), random: rand.New(rand.NewPCG(1, 2))}
	g.sendCommands(800)
	// The slots move after the first two copies, to each shard in turn.
	newOptions := func(targets ...int) backup.Options {
		copyCount := 0
		return backup.Options{Client: adminclient.NewClient(g.Topology), Logger: slog.New(slog.DiscardHandler), Concurrency: 1, OnShardCopied: func() {
			if copyCount++; copyCount != 2 {
				return
			}
			g.sendCommands(100)
			for _, target := range targets {
				testcluster.RequireSuccess(t, "shard", "move", "--slots="+movedSlots, fmt.Sprint("--to=", target), "--data-dir", string(g.Directory))
				g.sendCommands(100)
			}
			g.executeCommands("SET {a}last 1") // Its slot is on shard 2.
		}}
	}
	for _, targets := range [][]int{nil, {1, 2, 0}} {
		path := filepath.Join(t.TempDir(), "keys.csv")
		_, err := export.WriteFile(testcluster.NewContext(t), export.Options{Source: export.NewClusterSource(newOptions(targets...)), Concurrency: 1}, path)
		require.NoError(t, err)
		require.Equal(t, g.exportRows(), listRows(t, path), "export with moves to %v", targets)
	}
	directory := t.TempDir()
	_, err := backup.CreateBackup(testcluster.NewContext(t), newOptions(1, 0, 1), directory)
	require.NoError(t, err)
	restored := startFixture(t, testcluster.Options{ShardCount: 2, ReplicaCount: 1}, "--input", directory)
	testcluster.RequireSuccess(t, restored.buildArguments("restore")...)
	require.Equal(t, g.exportRows(), restored.exportRows())
}
