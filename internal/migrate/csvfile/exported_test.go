package csvfile

import (
	"bytes"
	"encoding/csv"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

func formatExport(t *testing.T, row []string) string {
	content := bytes.NewBufferString(ExportHeader)
	require.NoError(t, csv.NewWriter(content).WriteAll([][]string{row}))
	return content.String()
}

func TestChecksumCoversEveryImportedField(t *testing.T) {
	row := new(RowFormatter).FormatRow(migrate.Record{Key: "a", Value: "1", ExpiryTime: time.Now().Add(time.Hour)}, &kv.Balance{Limit: 5, Available: 1, Held: 2})
	for index, name := range strings.Split(ExportHeader, ",")[:len(row)-1] {
		altered := slices.Clone(row)
		if altered[index] = ""; row[index] == "" {
			altered[index] = encodingBase64
		}
		if _, err := parseContent(t, formatExport(t, altered), Options{ReleasesHolds: true}); name == "spent" {
			require.NoError(t, err, "an import derives that column")
		} else {
			require.ErrorContains(t, err, "changed since the export", name)
		}
	}
}

func TestExportOfTheFirstFormatIsRead(t *testing.T) {
	actual, err := parseContent(t, ExportHeader+"a,1,,,,2027-01-01T00:00:00.000Z,,x928b6ad1\n", Options{})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "1"}, actual)
}

func TestExtremeRowsAreReadBack(t *testing.T) {
	for _, row := range [][]string{
		new(RowFormatter).FormatRow(migrate.Record{Key: "card|limit|4711", Value: "5"}, &kv.Balance{Limit: 5, Available: 5}),
		new(RowFormatter).FormatRow(migrate.Record{Key: "a", Value: "date;id;amount;currency"}, nil),
		new(RowFormatter).FormatRow(migrate.Record{Key: "a", Value: "-9223372036854775807"}, &kv.Balance{Limit: 1, Available: -math.MaxInt64}),
	} {
		rowCount, err := CountExportedRows([]byte(strings.TrimPrefix(formatExport(t, row), ExportHeader)))
		require.NoError(t, err, row)
		require.EqualValues(t, 1, rowCount)
	}
}

func TestFormulaInAnyCellIsEncoded(t *testing.T) {
	for text, expected := range map[string]bool{
		"=2+3": true, " =2+3": true, "order;=2+3;": true, "a; @b": true, "a|+1": true, `a;"=1"`: true, "-a": true,
		"-5": false, "a-b": false, "a;b": false, "name=Ann+Lee": false,
	} {
		require.Equal(t, expected, needsEncoding(text), text)
	}
}
