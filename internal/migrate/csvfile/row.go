package csvfile

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
)

// ExportHeader is the first line of a file whose rows are from FormatRow.
const ExportHeader = "key,value,expires_at,leasekv_encoding,leasekv_checksum\n"

const encodingBase64 = "base64"

// FormatRow returns the fields of a record. Its checksum proves to an import that no program has altered them.
func FormatRow(record migrate.Record) []string {
	key, value, expiry, encoding := record.Key, record.Value, "", ""
	if !isPlainText(key) || !isPlainText(value) {
		key, value, encoding = base64.URLEncoding.EncodeToString([]byte(key)), base64.URLEncoding.EncodeToString([]byte(value)), encodingBase64
	}
	if !record.ExpiryTime.IsZero() {
		expiry = record.ExpiryTime.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return []string{key, value, expiry, encoding, computeChecksum(key, value, encoding)}
}

// isPlainText is false for text that CSV does not preserve, or that a spreadsheet would evaluate as a formula.
func isPlainText(text string) bool {
	isFormula := text != "" && strings.IndexByte("=+-@", text[0]) >= 0 && (text[0] != '-' || !isDigits(text[1:]))
	return !isFormula && !strings.ContainsFunc(text, isInvisible)
}

// computeChecksum starts with a letter, so that a spreadsheet does not take it for a number.
func computeChecksum(key, value, encoding string) string {
	return "x" + strconv.FormatUint(xxhash.Sum64String(key+"\n"+value+"\n"+encoding)>>32, 16)
}

// parseRow also adds the key to keys, unless that is nil.
func (f *File) parseRow(fields []string, line int, keys *keyStatistics) (record migrate.Record, err error) {
	l := &f.layout
	if len(fields) < l.fieldCount || countFilledFields(fields[l.fieldCount:]) > 0 {
		return record, fmt.Errorf("the row has %d fields, expected %d; a field that contains %q needs quotes", len(fields), l.fieldCount, l.delimiter)
	}
	record = migrate.Record{Key: l.getField(fields, columnKey), Value: l.getField(fields, columnValue), Line: line}
	if checksum, encoding := l.getField(fields, columnChecksum), l.getField(fields, columnEncoding); checksum != "" || encoding != "" {
		err = decodeExported(&record, encoding, checksum)
	} else {
		err = f.interpretFields(&record, keys)
	}
	if err == nil {
		err = parseExpiry(&record, strings.TrimSpace(l.getField(fields, columnTTL)), strings.TrimSpace(l.getField(fields, columnExpiry)))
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

func decodeExported(record *migrate.Record, encoding, checksum string) error {
	switch {
	case checksum != "" && checksum != computeChecksum(record.Key, record.Value, encoding):
		return fmt.Errorf("key %.64q or value %.64q has changed since the export; if that is intended, clear the row's leasekv_checksum", record.Key, record.Value)
	case encoding == "":
		return nil
	case encoding != encodingBase64:
		return fmt.Errorf("leasekv_encoding %.64q must be empty or %s", encoding, encodingBase64)
	}
	for _, field := range []*string{&record.Key, &record.Value} {
		decoded, err := base64.URLEncoding.DecodeString(*field)
		if err != nil {
			return fmt.Errorf("field %.64q is not URL-safe base64: %w", *field, err)
		}
		*field = string(decoded)
	}
	return nil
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
	return err
}

func parseExpiry(record *migrate.Record, ttl, expiry string) (err error) {
	// Redis reports a TTL of -1 for a key that does not expire.
	switch hasTTL := ttl != "" && ttl != "-1"; {
	case hasTTL && expiry != "":
		return errors.New("the row has both a TTL and expires_at")
	case hasTTL:
		seconds, err := strconv.ParseUint(ttl, 10, 32)
		if err != nil || seconds == 0 {
			return fmt.Errorf("TTL %.64q must be a positive number of seconds, or empty or -1 for none", ttl)
		}
		record.TTL = time.Duration(seconds) * time.Second
	case expiry != "":
		for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
			if record.ExpiryTime, err = time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(expiry, " ", "T", 1)); err == nil {
				return nil
			}
		}
		return fmt.Errorf("expires_at %.64q must have a date, a time and a zone, as in 2030-01-31T23:00:00Z", expiry)
	}
	return nil
}
