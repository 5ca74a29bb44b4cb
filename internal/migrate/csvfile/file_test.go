package csvfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// testHashCount makes a file of some dozen rows take several passes.
const testHashCount = 8

func writeFile(t testing.TB, content string) (path string) {
	path = filepath.Join(t.TempDir(), "input.csv")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// parseContent returns the keys and values alternately.
func parseContent(t *testing.T, content string, options Options) (fields []string, err error) {
	file, err := Open(writeFile(t, content), options)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.checkRecords(t.Context(), func(int) {}, testHashCount); err != nil {
		return nil, err
	}
	err = file.ReadRecords(t.Context(), migrate.Position{}, func(records []migrate.Record, _, _ migrate.Position) error {
		fields = append(fields, records[0].Key, records[0].Value)
		return nil
	})
	return fields, err
}

func encodeUTF16(t *testing.T, order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
	encoded, err := unicode.UTF16(order, mark).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestEverySpellingGivesTheSameRecords(t *testing.T) {
	const plain = "key,value\nzoë,123450\nb,-700\n"
	for content, options := range map[string]Options{
		plain: {}, "\ufeff" + plain: {}, "zoë,123450\nb,-700": {}, "\ufeffzoë|+123450\nb|-0700": {},
		strings.ReplaceAll(plain, "\n", "\r\n"): {}, strings.ReplaceAll(plain, "\n", "\r"): {},
		encodeUTF16(t, unicode.LittleEndian, unicode.UseBOM, strings.ReplaceAll(plain, ",", "\t")): {},
		encodeUTF16(t, unicode.BigEndian, unicode.UseBOM, plain):                                   {},
		encodeUTF16(t, unicode.LittleEndian, unicode.IgnoreBOM, plain):                             {Encoding: "utf-16le"},
		"zo\xeb,123450\nb,-700": {Encoding: "windows-1252"},
		"key,value,expires_at\nzoë,123450.0,2030-01-31 23:00:00+01\nb,\u2212700.00,\n": {DecimalMark: "."},
		"key,value,note\rzoë,123450,\"a\nb\"\rb,-700,c\n":                              {},
		"key,value\nzoë,123450\rb,-700\r\n":                                            {},
		"sep=;\rzoë;123450\rb;-700":                                                    {},
		"key, value, note\n \"zoë\" , \"123450\", \"a, \"\" b\" \nb, -700, c ":         {},
		"key\tnote\tvalue\nzoë\t\t \"123450\"\nb\t\t-700\n":                            {},
		"key value\n\"zoë\" \"123450\"\nb -700\n":                                      {Delimiter: " "},
		"key,value,note\nzoë,123450,x|id|amount|y\nb,-700,\n":                          {},
		"Card,2027\nzoë,123450\nb,-700\n":                                              {KeyColumn: "card", ValueColumn: "2027"},
		"sep=;\r\nzoë;123450\r\nb;-700\r\n":                                            {},
		"Limits, May;;\n;;\n Card Number ;LIMIT;\n zoë ; 123450;\n\nb;-700;\n;;\n":     {},
		"note,balance,id\n\"a, \"\"b\"\"\nc\",\"123450\",\"zoë\"\n,-700,b\n":           {},
		"key,value\nzoë,\"1,234.50\"\nb,-7\n":                                          {DecimalMark: ".", DecimalCount: 2},
		"Karte;Betrag\nzoë;1.234,5\nb;-7,00\n":                                         {DecimalMark: ",", DecimalCount: 2, KeyColumn: "karte", ValueColumn: "Betrag"},
		"1\u202f234,50;x;zoë\n-7;y;b\n":                                                {DecimalMark: ",", DecimalCount: 2, KeyColumn: "3", ValueColumn: "1"},
	} {
		actual, err := parseContent(t, content, options)
		require.NoError(t, err, "%q", content)
		require.Equal(t, []string{"zoë", "123450", "b", "-700"}, actual, "%q", content)
	}
}

func TestAlteredOrAmbiguousRowIsReportedWithItsLine(t *testing.T) {
	for row, expected := range map[string]string{
		"4.11111E+15,1": "scientific", `"4,11111E+15",1`: "scientific", "4111111111111110,1": "check digit", `"4,111,111",1`: "thousands",
		"4111 1111 1111 1111,1": "formatted card", "42.0,1": "decimal number", "1-Feb,1": "date", "2027-01-10,1": "date", "2027/1/10 00:00,1": "date", "01. Feb,1": "date", `"a" "b",1`: `"`,
		"8123456789017,1": "leading zeros", "####,1": "error value", "'0042,1": "quote",
		"42,1": "leading zeros", "a\u200b,1": "invisible", "Total,1": "total", ",1": "empty", "key,value": "header", "5555555555554444,1": "also on line 2",
		"a,1.234": "not an integer", "a,1,234": "3 fields", "a": "1 fields", "a,": "value is empty", "a,1.2E+11": "scientific", "a,(5)": "not an integer",
		"a,9223372036854775808": "64-bit", "a,1234567890123450": "rounded", "\xeb,1": "--encoding", `a"b,1`: `"`, `"a,1`: `"`,
		strings.Repeat("k", 4097) + ",1": "4096", "４２,1": "other than 0 to 9", "zoe\u0308,1": "decomposed",
	} {
		for _, mark := range []string{"", "\ufeff"} {
			_, err := parseContent(t, mark+"key,value\n5555555555554444,1\n"+row, Options{})
			require.ErrorContains(t, err, expected, row)
			require.ErrorContains(t, err, "line 3", row)
			require.NotRegexp(t, `5555555|1111111|1111 1111|1234567890`, err.Error(), row)
		}
	}
}

func TestRowsBetweenStrayQuotesAreNotOmitted(t *testing.T) {
	for _, content := range []string{
		"key\tvalue\tnote\na\t1\t\"\nb\t2\tx\nc\t3\t\"\nd\t4\ty\n", "note;key;value\r\n\";a;1\r\n\";b;2\r\n", "key,note,value\ra,\"Big,1\rb,5\",2\r",
	} {
		_, err := parseContent(t, content, Options{})
		require.ErrorContains(t, err, "line 2: a quoted field spans lines", content)
	}
	for _, content := range []string{"key,value,note\na,1,\"Main St, 5\nParis, France, Europe\"\n", "note,key,value\n\"two\nlines\",a,1\n"} {
		_, err := parseContent(t, content, Options{})
		require.NoError(t, err, content)
	}
}

func TestTextValuesBetweenStrayQuotesAreNotOmitted(t *testing.T) {
	for _, content := range []string{
		"key,value,note\na,gold,\"\nb,silver,x\nc,gold,\"\nd,bronze,y\n", "key,value\r\na,\"\r\nb,silver\r\nc,\"\r\n",
		"note;key;value\n\";a;gold\n\";b;silver\n", "key,value\na,\"Big\nb,5\"\n",
	} {
		_, err := parseContent(t, content, Options{HasVerbatimValues: true})
		require.ErrorContains(t, err, "line 2: a quoted field spans lines", content)
		require.ErrorContains(t, err, "--multiline-fields", content)
		_, err = parseContent(t, content, Options{HasVerbatimValues: true, HasMultilineFields: true})
		require.NoError(t, err, content)
	}
	for _, value := range []string{"two\nlines", "line\n", "Main St, 5\nParis, France", "{\n  \"a\": 1,\n  \"b\": 2\n}", "Ann\n1 Main St, Paris, France"} {
		content := "key,value\na,\"" + strings.ReplaceAll(value, `"`, `""`) + "\"\nb,x\n"
		fields, err := parseContent(t, content, Options{HasVerbatimValues: true})
		require.NoError(t, err, content)
		require.Equal(t, []string{"a", value, "b", "x"}, fields)
	}
}

func TestUnusableFileIsRefused(t *testing.T) {
	for content, expected := range map[string]string{
		"": "no row", "key,value\n": "no row", "PK\x03\x04": "workbook", "a;1,50\n": "--delimiter", "Karte,Betrag\na,1\n": "--key-column",
		"a;Standard;1500,50\n": "--delimiter", "a;EUR 100,50\n": "--delimiter", "a\tb\t1,5\n": "--delimiter", "Card,2027\na,1\n": "--key-column",
		"4222222222222,1\n18123456789023,1\n": "leading zeros",
		"a\nb,1\n":                            "--key-column", "a,N/A\nb,1\n": "--key-column", "card,limit,balance\na,1,2\n": `["limit" "balance"]`,
		"key,value,ttl\na,1,0\n": "TTL", "key,value,ttl\na,1,4000000000\n": "TTL", "key,value,expires_at\na,1,01/02/2030\n": "zone",
		"key,value\n\"" + strings.Repeat("a,1\n", maxRowSize/2): "unclosed quote", ExportHeader + "a,1,,,,,,x0\n": "changed since the export",
	} {
		_, err := parseContent(t, content, Options{})
		require.ErrorContains(t, err, expected, "%.80q", content)
	}
}

func TestSecondColumnOfAmountsNeedsAChoice(t *testing.T) {
	for content, expected := range map[string]string{
		"card,limit,available\na,100,40\n":                                     `["limit" "available"]`,
		"card,name,opened,limit,Open to buy\na,Zoë,2027-01-08,100,\nb,,,5,4\n": `["limit" "Open to buy"]`,
		"card;Rest;limit;Ausgaben\na;40,00 EUR;100;€60\n":                      `["limit" "Rest" "Ausgaben"]`,
	} {
		_, err := parseContent(t, content, Options{})
		require.ErrorContains(t, err, "line 1: each of the columns "+expected)
		actual, err := parseContent(t, content, Options{ValueColumn: "limit"})
		require.NoError(t, err)
		require.Equal(t, []string{"a", "100"}, actual[:2])
	}
	_, err := parseContent(t, "5555555555554444,100,40\n", Options{})
	require.ErrorContains(t, err, `["************4444" "100" "40"]`)
	_, err = parseContent(t, "card,available\na,1\n", Options{LimitColumn: "limit"})
	require.ErrorContains(t, err, "--limit-column")
	_, err = parseContent(t, "card,limit,available\na,,1\n", Options{LimitColumn: "limit"})
	require.ErrorContains(t, err, "line 2: column of limits")
}

func TestAmountIsNeverRoundedOrReadWithTheOtherDecimalMark(t *testing.T) {
	for _, text := range []string{"1.234", "1.000", "1.500", "12,50", "1.234,50", "0,500", "1,23,4", "1,234 567", "$5", "5-", "1.2.3", "-", ".", "-.", ",50", ".505"} {
		_, err := Options{DecimalMark: ".", DecimalCount: 2}.parseAmount(text)
		require.Error(t, err, text)
	}
}

func TestAmountBelowOneNeedsNoLeadingZero(t *testing.T) {
	for _, mark := range []string{".", ","} {
		options := Options{DecimalMark: mark, DecimalCount: 2}
		for text, expected := range map[string]string{".00": "0", "-.50": "-50", "+.5": "50", "-.0000": "0"} {
			actual, err := options.parseAmount(strings.ReplaceAll(text, ".", mark))
			require.NoError(t, err, text)
			require.Equal(t, expected, actual, text)
		}
		for _, text := range []string{"(12.50)", "12.50-", "-"} {
			_, err := options.parseAmount(strings.ReplaceAll(text, ".", mark))
			require.ErrorContains(t, err, "accounting format")
		}
	}
}

func TestIntactNumericKeysAreAccepted(t *testing.T) {
	for content, options := range map[string]Options{
		"5105105105105100,1\n378282246310005,1\n": {}, "4222222222222,1\n30569309025904,1\n4111111111111111,1\n4111111111111112,1\n": {}, "0042,1\n12345,1\n": {}, "1000000000000010,1\n1000000000000011,1\n": {},
		"1,1\n10,1\n4E+15,1\n": {HasVerbatimKeys: true},
	} {
		_, err := parseContent(t, content, options)
		require.NoError(t, err, content)
	}
}

func TestDuplicateIsFoundInAnyPass(t *testing.T) {
	const rowCount = 8 * testHashCount
	var content strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&content, "k%d,1\n", index)
	}
	_, err := parseContent(t, content.String(), Options{})
	require.NoError(t, err)
	for index := range rowCount {
		_, err := parseContent(t, fmt.Sprintf("%sk%d,2\n", &content, index), Options{})
		require.ErrorContains(t, err, fmt.Sprintf(`line %d: the key is also on line %d`, rowCount+1, index+1))
	}
}

func TestFileThatChangesAfterItsCheckIsNotRead(t *testing.T) {
	path := writeFile(t, "a,1\n")
	file, err := Open(path, Options{})
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.WriteFile(path, []byte("a,20\n"), 0o600))
	require.ErrorContains(t, file.ReadRecords(t.Context(), migrate.Position{}, nil), "modified")
}

func TestModificationWithTheSameSizeAndTimeIsDetected(t *testing.T) {
	path := writeFile(t, "a,10\n")
	file, err := Open(path, Options{})
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, os.WriteFile(path, []byte("a,20\n"), 0o600))
	require.NoError(t, os.Chtimes(path, file.info.ModTime(), file.info.ModTime()))
	_, err = file.CheckRecords(t.Context(), func(int) {})
	require.ErrorContains(t, err, "modified")
}

func FuzzExportedRowIsReadBackExactly(f *testing.F) {
	for _, text := range []string{"", " a ", "key", "a\r\nb", "\x00\xff", "\ufeff", "\ufffd", `"a";b,`, "=1+1", "-5", "4E+15", "007", "zoë", `\.`} {
		f.Add(text, text)
	}
	f.Fuzz(func(t *testing.T, key, value string) {
		if migrate.CheckLimits(len(key), len(value), 0) != nil {
			return
		}
		content := bytes.NewBufferString(ExportHeader)
		require.NoError(t, csv.NewWriter(content).WriteAll([][]string{new(RowFormatter).FormatRow(migrate.Record{Key: key, Value: value}, nil)}))
		actual, err := parseContent(t, content.String(), Options{})
		require.NoError(t, err)
		require.Equal(t, []string{key, value}, actual)
		_, _ = parseContent(t, key+","+value, Options{DecimalMark: ".", DecimalCount: 2}) // It must not panic.
	})
}

func TestDescriptionNamesEveryColumn(t *testing.T) {
	for _, name := range []string{"ttl_seconds", "expires_at"} {
		file, err := Open(writeFile(t, "key,value,note,"+name+"\na,1,text,\n"), Options{})
		require.NoError(t, err)
		require.Contains(t, file.Describe(), `keys in "key", values in "value", expiry times in "`+name+`", "note" ignored`)
		file.Close()
	}
}

func TestDescriptionIsMaskedAndBounded(t *testing.T) {
	file, err := Open(writeFile(t, "key,value"+strings.Repeat(",4111111111111111", 1000)+"\n"), Options{})
	require.NoError(t, err)
	defer file.Close()
	require.NotContains(t, file.Describe(), "11111")
	require.Contains(t, file.Describe(), "and 980 more")
}
