package csvfile

import (
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// FuzzFile requires that an accepted file gives the same records with a byte-order mark, with CRLF and in UTF-16.
func FuzzFile(f *testing.F) {
	for _, content := range []string{
		"key,value\nzoë,123450\nb,-700\n", "sep=;\na;\"1.234,50\"\n", "key\tvalue\tttl\tlimit\na\t1\t60\t9\n", "key,value,expires_at\na,1,2030-01-31 23:00:00+01\n",
		ExportHeader + strings.Join(new(RowFormatter).FormatRow(migrate.Record{Key: "a", Value: "1"}, nil), ",") + "\n",
	} {
		f.Add(content, uint8(0))
		f.Add(content, uint8(2))
	}
	f.Fuzz(func(t *testing.T, content string, optionIndex uint8) {
		allOptions := []Options{{}, {HasVerbatimKeys: true, HasVerbatimValues: true}, {DecimalMark: ",", DecimalCount: 2}, {LimitColumn: "limit"}}
		options := allOptions[int(optionIndex)%len(allOptions)]
		expected, err := parseContent(t, content, options)
		if err != nil || strings.ContainsAny(content, "\r\x00\ufeff\ufffd") {
			return
		}
		for _, variant := range []string{"\ufeff" + content, strings.ReplaceAll(content, "\n", "\r\n"), encodeUTF16(t, unicode.LittleEndian, unicode.UseBOM, content)} {
			actual, err := parseContent(t, variant, options)
			require.NoError(t, err, "%q", variant)
			require.Equal(t, expected, actual, "%q", variant)
		}
	})
}

// FuzzAmount compares each accepted amount with exact arithmetic on its digits.
func FuzzAmount(f *testing.F) {
	for _, text := range []string{"7", "-1,234.50", "+1 234.5", "12,34,567.00", "\u2212007"} {
		f.Add(text, uint8(2))
	}
	f.Fuzz(func(t *testing.T, text string, decimalCount uint8) {
		options := Options{DecimalMark: ".", DecimalCount: int(decimalCount % 19)}
		actual, err := options.parseAmount(text)
		if err != nil {
			return
		}
		expected, isValid := new(big.Rat).SetString(strings.Map(func(character rune) rune {
			if isNotDigit(character) && character != '.' && character != '-' {
				return -1
			}
			return character
		}, strings.ReplaceAll(text, "\u2212", "-")) + "e" + big.NewInt(int64(options.DecimalCount)).String())
		require.True(t, isValid)
		require.Equal(t, expected.RatString(), actual)
	})
}
