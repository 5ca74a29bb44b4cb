package csvfile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

type columnRole uint8

const (
	columnKey columnRole = iota
	columnValue
	columnTTL
	columnExpiry
	columnEncoding
	columnChecksum
	columnLimit
	columnHeld
	columnRoleCount
)

// columnNames lists the recognized names, as normalizeName returns them.
var columnNames = [columnRoleCount][]string{
	columnKey:      {"key", "id", "card", "cardid", "cardnumber", "pan", "account", "accountid", "accountnumber"},
	columnValue:    {"value", "amount", "limit", "balance", "remaining", "available"},
	columnTTL:      {"ttl", "ttlseconds"},
	columnExpiry:   {"expiresat"},
	columnEncoding: {"leasekvencoding"},
	columnChecksum: {"leasekvchecksum"},
}

const noColumn = -1

// layout says where the records are in a file.
type layout struct {
	delimiter rune
	// lastSkippedLine is that of the header, or the one before the first record.
	lastSkippedLine int
	// header is nil if there is none. fieldCount excludes empty fields at its end.
	header     []string
	fieldCount int
	indexes    [columnRoleCount]int
}

func (l *layout) getField(fields []string, role columnRole) string {
	if l.indexes[role] == noColumn {
		return ""
	}
	return fields[l.indexes[role]]
}

func (l *layout) describeColumns() string {
	if l.header == nil {
		return fmt.Sprintf("delimiter %q, no header, keys in column %d, values in column %d", l.delimiter, l.indexes[columnKey]+1, l.indexes[columnValue]+1)
	}
	text := fmt.Sprintf("delimiter %q, header on line %d, keys in %q, values in %q", l.delimiter, l.lastSkippedLine, l.header[l.indexes[columnKey]], l.header[l.indexes[columnValue]])
	if index := l.indexes[columnLimit]; index != noColumn {
		text += fmt.Sprintf(", limits in %q", l.header[index])
	}
	for _, role := range []columnRole{columnTTL, columnExpiry} {
		if index := l.indexes[role]; index != noColumn {
			text += fmt.Sprintf(", expiry times in %q", l.header[index])
		}
	}
	var ignored []string
	for index, name := range l.header {
		if name != "" && !slices.Contains(l.indexes[:], index) {
			ignored = append(ignored, name)
		}
	}
	for _, name := range maskFields(ignored) {
		text += fmt.Sprintf(", %.40q ignored", name)
	}
	if len(ignored) > maxListedFieldCount {
		text += fmt.Sprintf(", and %d more", len(ignored)-maxListedFieldCount)
	}
	return text
}

// delimiterLinePattern matches the first line with which Excel is told the delimiter.
var delimiterLinePattern = regexp.MustCompile(`^"?sep=(.)"?[\r\n]`)

// findLayout returns the only layout that fits the beginning of a file.
func findLayout(sample []byte, options Options) (layout, error) {
	delimiters, skippedCount := ",;\t|", 0
	if match := delimiterLinePattern.FindSubmatch(sample); match != nil {
		delimiters, skippedCount = string(match[1]), 1
	}
	if options.Delimiter != "" {
		if delimiters = strings.Replace(options.Delimiter, "tab", "\t", 1); utf8.RuneCountInString(delimiters) != 1 {
			return layout{}, fmt.Errorf("--delimiter %q must be one character, or tab", options.Delimiter)
		}
	}
	// If no delimiter fits, the error is that of the one that splits the earliest row.
	var candidates []layout
	var best firstRow
	var bestErr error
	rows := map[rune]firstRow{}
	for _, delimiter := range delimiters {
		row := findFirstRow(sample, delimiter, skippedCount, options)
		candidate, err := row.resolveColumns(options)
		if rows[delimiter] = row; err == nil {
			candidates = append(candidates, candidate)
		} else if bestErr == nil || row.isBetterThan(best) {
			best, bestErr = row, err
		}
	}
	if len(candidates) == 0 {
		return layout{}, bestErr
	}
	slices.SortStableFunc(candidates, func(left, right layout) int { return rows[left.delimiter].line - rows[right.delimiter].line })
	first, row := candidates[0], rows[candidates[0].delimiter]
	for _, delimiter := range delimiters {
		other := rows[delimiter]
		isCandidate := slices.ContainsFunc(candidates[1:], func(candidate layout) bool { return candidate.delimiter == delimiter })
		// A recognized header is no title. Without one, only the key shows that a delimiter has split a number instead of the row.
		splitsKey := first.header == nil && delimiter != first.delimiter && other.line == row.line && strings.ContainsRune(row.fields[first.indexes[columnKey]], delimiter)
		if splitsKey || isCandidate && (first.header == nil || other.line == row.line) {
			return layout{}, fmt.Errorf("line %d: both %q and %q could be the delimiter; set --delimiter", row.line, first.delimiter, delimiter)
		}
	}
	return first, nil
}

// firstRow is the header, or else the first row with several fields.
type firstRow struct {
	delimiter rune
	fields    []string
	line      int
	// followsTitle is true if another row precedes it.
	followsTitle bool
	// err is why there are no fields.
	err error
}

func (r firstRow) isBetterThan(other firstRow) bool {
	return r.fields != nil && (other.fields == nil || r.line < other.line || r.line == other.line && len(r.fields) > len(other.fields))
}

// findFirstRow skips the title rows of a spreadsheet, in which one cell is filled.
func findFirstRow(sample []byte, delimiter rune, skippedCount int, options Options) firstRow {
	row := firstRow{delimiter: delimiter}
	_, isNumbered := options.parseColumnNumbers()
	row.err = forEachRow(bytes.NewReader(sample), delimiter, func(fields []string, line int) error {
		if line <= skippedCount || countFilledFields(fields) < 2 && (!isNumbered || len(fields) < 2) {
			row.followsTitle = line > skippedCount
			return nil
		}
		row.fields, row.line = slices.Clone(fields), line
		return errors.New("the row is found")
	})
	if row.err == nil {
		row.err = errors.New("no row has both a key and a value; if the file has such rows, set --delimiter")
	}
	return row
}

func (o Options) parseColumnNumbers() (indexes [2]int, isNumbered bool) {
	key, keyErr := strconv.Atoi(o.KeyColumn)
	value, valueErr := strconv.Atoi(o.ValueColumn)
	return [2]int{key - 1, value - 1}, keyErr == nil && valueErr == nil && min(key, value) > 0
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || character == '_' || character == '-' {
			return -1
		}
		return unicode.ToLower(character)
	}, name)
}

func (r firstRow) resolveColumns(options Options) (layout, error) {
	if r.fields == nil {
		return layout{}, r.err
	}
	l := layout{delimiter: r.delimiter, lastSkippedLine: r.line, header: r.fields, fieldCount: len(r.fields)}
	for strings.TrimSpace(r.fields[l.fieldCount-1]) == "" {
		l.fieldCount--
	}
	if err := l.matchNames(options); err != nil {
		return l, fmt.Errorf("line %d: %w", r.line, err)
	}
	numbers, isNumbered := options.parseColumnNumbers()
	if !isNumbered && options.KeyColumn+options.ValueColumn == "" && l.fieldCount == 2 && numberPattern.MatchString(strings.TrimSpace(r.fields[1])) {
		numbers, isNumbered = [2]int{0, 1}, true
	}
	// The name of the other column may be a number, such as a year.
	namesKey := isNumbered && numbers[0] == l.indexes[columnKey] && !options.HasVerbatimKeys
	if isNumbered && !namesKey && !r.followsTitle && max(numbers[0], numbers[1]) < len(r.fields) && min(l.indexes[columnKey], l.indexes[columnValue]) == noColumn {
		l.indexes = [...]int{numbers[0], numbers[1], noColumn, noColumn, noColumn, noColumn, noColumn, noColumn}
		l.header, l.lastSkippedLine, l.fieldCount = nil, r.line-1, max(l.fieldCount, numbers[0]+1, numbers[1]+1)
	}
	if key, value := l.indexes[columnKey], l.indexes[columnValue]; key == value || min(key, value) == noColumn {
		return l, fmt.Errorf("line %d: cannot tell the key and the value among %.40q; set --key-column and --value-column to their names, "+
			"or to their numbers if the file has no header and no title", r.line, maskFields(r.fields))
	}
	if limit := l.indexes[columnLimit]; options.LimitColumn != "" && (limit == noColumn || limit == l.indexes[columnKey]) {
		return l, fmt.Errorf("line %d: --limit-column %q must be one of %.40q, other than the key", r.line, options.LimitColumn, maskFields(r.fields))
	}
	return l, nil
}

func (l *layout) matchNames(options Options) error {
	names := columnNames
	if slices.ContainsFunc(l.header, func(name string) bool { return normalizeName(name) == columnNames[columnChecksum][0] }) {
		names[columnValue], names[columnLimit], names[columnHeld] = []string{"value"}, []string{"limit"}, []string{"held"}
	} else if limit := normalizeName(options.LimitColumn); limit != "" {
		names[columnValue] = slices.DeleteFunc(slices.Clone(names[columnValue]), func(name string) bool { return name == limit })
		names[columnLimit] = []string{limit}
	}
	for role, name := range [...]string{columnKey: options.KeyColumn, columnValue: options.ValueColumn} {
		if _, isNumbered := options.parseColumnNumbers(); name != "" && !isNumbered {
			names[role] = []string{normalizeName(name)}
		}
	}
	for role := range columnRoleCount {
		l.indexes[role] = noColumn
		for index, name := range l.header {
			if !slices.Contains(names[role], normalizeName(name)) {
				continue
			}
			if l.indexes[role] != noColumn && role == columnValue {
				return describeValueChoices(l.header[l.indexes[role]], name)
			} else if l.indexes[role] != noColumn {
				return fmt.Errorf("the columns %q and %q could have the same purpose; rename one, or set --key-column to one if they are keys", l.header[l.indexes[role]], name)
			}
			l.indexes[role] = index
		}
	}
	return nil
}

const maxListedFieldCount = 20

// maskFields returns the first fields of a row for a message.
func maskFields(fields []string) (masked []string) {
	for _, field := range fields[:min(len(fields), maxListedFieldCount)] {
		masked = append(masked, migrate.MaskDigits(field))
	}
	return masked
}
