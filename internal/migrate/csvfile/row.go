package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

// hasMergedRows reports whether fields span several lines, of which the first and the last are each a whole row with a valid value.
// That happens in a file without quoting, if two fields of one column have a quote. An export's checksum would show it.
func (f *File) hasMergedRows(fields []string) bool {
	const lineEndings = "\r\n"
	l := &f.layout
	if f.options.HasMultilineFields || l.getField(fields, columnChecksum) != "" || !slices.ContainsFunc(fields, func(field string) bool { return strings.ContainsAny(field, lineEndings) }) {
		return false
	}
	isRow := func(line string) bool {
		cells := strings.Split(line, string(l.delimiter))
		return len(cells) == len(fields) && (f.options.HasVerbatimValues || numberPattern.MatchString(strings.TrimSpace(l.getField(cells, columnValue))))
	}
	text := strings.Join(fields, string(l.delimiter))
	return isRow(text[:strings.IndexAny(text, lineEndings)]) && isRow(text[strings.LastIndexAny(text, lineEndings)+1:])
}

// parseRow also adds the key to keys, unless that is nil.
func (f *File) parseRow(fields []string, line int, keys *keyStatistics) (record migrate.Record, err error) {
	l := &f.layout
	if len(fields) < l.fieldCount || countFilledFields(fields[l.fieldCount:]) > 0 {
		return record, fmt.Errorf("the row has %d fields, expected %d; a field that contains %q needs quotes", len(fields), l.fieldCount, l.delimiter)
	}
	if f.hasMergedRows(fields) {
		return record, errors.New("a quoted field spans lines that look like rows; remove the stray quotes, such as ditto marks, " +
			"or set --multiline-fields if it is one field")
	}
	record = migrate.Record{Key: l.getField(fields, columnKey), Value: l.getField(fields, columnValue), Limit: l.getField(fields, columnLimit), Line: line}
	held, ttlText, expiryText := l.getField(fields, columnHeld), strings.TrimSpace(l.getField(fields, columnTTL)), strings.TrimSpace(l.getField(fields, columnExpiry))
	if checksum, encoding := l.getField(fields, columnChecksum), l.getField(fields, columnEncoding); checksum != "" || encoding != "" {
		err = decodeExported(&record, held, ttlText+expiryText, encoding, checksum)
	} else {
		err = f.interpretFields(&record, keys)
	}
	if err == nil {
		err = cmp.Or(f.options.releaseHolds(&record, held), f.checkLimit(&record))
	}
	if err == nil {
		err = parseExpiry(&record, ttlText, expiryText)
	}
	if err != nil {
		return record, err
	}
	record.Key = f.options.KeyPrefix + record.Key + f.options.KeySuffix
	ttl := record.TTL
	if !record.ExpiryTime.IsZero() {
		ttl = time.Until(record.ExpiryTime)
	}
	return record, migrate.CheckLimits(len(record.Key), len(record.Value), ttl)
}

// interpretFields handles a row that a person or another program has written.
func (f *File) interpretFields(record *migrate.Record, keys *keyStatistics) (err error) {
	if l := &f.layout; l.header != nil && record.Key == l.getField(l.header, columnKey) && record.Value == l.getField(l.header, columnValue) {
		return errors.New("the row repeats the header; delete it")
	}
	if strings.TrimSpace(record.Key) == "" {
		return errors.New("the key is empty")
	}
	if !f.options.HasVerbatimKeys {
		if record.Key = strings.TrimSpace(record.Key); keys != nil {
			err = keys.checkKey(record.Key, record.Line)
		}
	}
	if err == nil && !f.options.HasVerbatimValues {
		record.Value, err = f.options.parseAmount(strings.TrimSpace(record.Value))
	}
	if err == nil && (record.Limit != "" || f.options.LimitColumn != "") {
		if record.Limit, err = f.options.parseAmount(strings.TrimSpace(record.Limit)); err != nil {
			return fmt.Errorf("column of limits: %w", err)
		}
	}
	return err
}

func (f *File) checkLimit(record *migrate.Record) error {
	if record.Limit == "" {
		return nil
	}
	limit, isLimitValid := resp.ParseInteger([]byte(record.Limit))
	available, isInteger := resp.ParseInteger([]byte(record.Value))
	if _, isValid := (&kv.Balance{Limit: limit, Available: available}).ComputeSpent(); !isLimitValid || !isInteger || !isValid && !f.acceptsOverflow {
		return errors.New("the limit, the value and their difference must be 64-bit integers")
	}
	return nil
}

func parseExpiry(record *migrate.Record, ttl, expiry string) (err error) {
	// Redis reports a TTL of -1 for a key that does not expire.
	switch hasTTL := ttl != "" && ttl != "-1"; {
	case hasTTL && expiry != "":
		return errors.New("the row has both a TTL and expires_at")
	case hasTTL:
		seconds, err := strconv.ParseUint(ttl, 10, 32)
		if err != nil || seconds == 0 {
			return fmt.Errorf("TTL %.64q must be a positive number of seconds, or empty or -1 for none", migrate.MaskDigits(ttl))
		}
		record.TTL = time.Duration(seconds) * time.Second
	case expiry != "":
		for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
			if record.ExpiryTime, err = time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(expiry, " ", "T", 1)); err == nil {
				return nil
			}
		}
		return fmt.Errorf("expires_at %.64q must have a date, a time and a zone, as in 2030-01-31T23:00:00Z", migrate.MaskDigits(expiry))
	}
	return nil
}
