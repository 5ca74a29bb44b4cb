package csvfile

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

func formatRows(rowCount int) string {
	var text strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&text, "{%d}card,%d\n", index, index%500_000)
	}
	return text.String()
}

func TestPrefetchingKeepsTheRowsAndTheEarliestError(t *testing.T) {
	const rowCount = 60_000 // These fill more chunks than the channel holds.
	text := formatRows(rowCount) + "a,b,c\n\"unclosed,1\n"
	for _, refusedLine := range []int{1, rowCount / 2, rowCount + 1, -1} {
		var visited [2]strings.Builder
		var errs [2]error
		for index, forEach := range []func(io.Reader, rune, func([]string, int) error) error{forEachRow, forEachPrefetchedRow} {
			errs[index] = forEach(strings.NewReader(text), ',', func(fields []string, line int) error {
				if fmt.Fprintln(&visited[index], line, strings.Join(fields, ",")); line == refusedLine {
					return errEncoding
				}
				return nil
			})
		}
		require.Error(t, errs[0])
		require.EqualError(t, errs[1], errs[0].Error())
		require.True(t, visited[0].String() == visited[1].String(), "the rows differ with refusedLine %d", refusedLine)
	}
}

func BenchmarkReadRecords(b *testing.B) {
	const rowCount = 1_000_000
	file, err := Open(writeFile(b, formatRows(rowCount)), Options{})
	require.NoError(b, err)
	defer file.Close()
	for b.Loop() {
		require.NoError(b, file.ReadRecords(b.Context(), migrate.Position{}, func([]migrate.Record, migrate.Position, migrate.Position) error { return nil }))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/rowCount, "ns/row")
}
