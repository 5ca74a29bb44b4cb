package csvfile

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// amountPattern matches an amount in any format, with a currency symbol or code, but no date or time.
var amountPattern = regexp.MustCompile(`^([A-Z]{3})?[^\pL\d]*\d[^\pL/:-]*-?([A-Z]{3})?$`)

// checkValueIsUnambiguous returns an error if a column that l ignores holds an amount in one of the first rows.
// The name of a column does not tell whether it is the one that the user means.
func (l *layout) checkValueIsUnambiguous(sample []byte) error {
	const maxLineCount = 1000
	if l.header == nil || l.indexes[columnChecksum] != noColumn {
		return nil
	}
	choices := []string{l.header[l.indexes[columnValue]]}
	// The check of the whole file reports a malformed row.
	_ = forEachRow(bytes.NewReader(sample), l.delimiter, func(fields []string, line int) error {
		if line > l.lastSkippedLine+maxLineCount {
			return io.EOF
		}
		for index, field := range fields[:min(len(fields), l.fieldCount)] {
			if name := l.header[index]; line > l.lastSkippedLine && !slices.Contains(l.indexes[:], index) && !slices.Contains(choices, name) &&
				amountPattern.MatchString(strings.TrimSpace(field)) {
				choices = append(choices, name)
			}
		}
		return nil
	})
	if len(choices) > 1 {
		return fmt.Errorf("line %d: %w", l.lastSkippedLine, describeValueChoices(choices...))
	}
	return nil
}

func describeValueChoices(names ...string) error {
	return fmt.Errorf("each of the columns %.40q could be the value; set --value-column to the one with the available amount, "+
		"and --limit-column to the one with the limit, if there is one", maskFields(names))
}
