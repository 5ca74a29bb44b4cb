package csvfile

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"github.com/bellhaven-pay/leasekv/internal/migrate"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
)

const (
	// ExportHeader is the first line of a file whose rows are from FormatRow.
	ExportHeader = "key,value,limit,spent,held,expires_at,leasekv_encoding,leasekv_checksum\n"
	// HoldHeader is the first line of a file whose rows are from WriteHoldRows.
	HoldHeader = "first_key,hold_id,charged_key,unit,held,settled,expires_at,leasekv_encoding\n"

	// exportFieldCount is the number of columns of either header.
	exportFieldCount = 8

	encodingBase64 = "base64"
	// encodingHash marks a value of formatHash. A space and encodingBase64 may follow.
	encodingHash = "hash"

	// A checksum starts with a letter, so that a spreadsheet does not take it for a number. That of release 0.4.0 omits the expiry time.
	checksumPrefix, firstChecksumPrefix = "y", "x"
)

// RowFormatter formats the rows of an export without allocating. Its results are valid until its next call.
type RowFormatter struct {
	fields [exportFieldCount]string
	// text holds the formatted numbers and times.
	text []byte
}

// takeText takes a result of appending to f.text, and returns what was appended.
func (f *RowFormatter) takeText(extended []byte) string {
	added := extended[len(f.text):]
	f.text = extended
	return ViewString(added)
}

// ViewString returns a string that shares the memory of data.
func ViewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (f *RowFormatter) formatInteger(value int64) string {
	return f.takeText(strconv.AppendInt(f.text, value, 10))
}

func (f *RowFormatter) formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	// Only this layout has a fast path. The milliseconds replace its "Z".
	text := instant.UTC().AppendFormat(f.text, time.RFC3339)
	point := len(text) - 1
	text = strconv.AppendInt(text[:point], int64(1000+instant.Nanosecond()/int(time.Millisecond)), 10)
	text[point] = '.'
	return f.takeText(append(text, 'Z'))
}

// FormatRow returns the fields of a record. balance is nil unless the value is an integer. The checksum proves to an
// import that no program has altered the fields.
func (f *RowFormatter) FormatRow(record migrate.Record, balance *kv.Balance) []string {
	f.text = f.text[:0]
	fields := append(f.fields[:0], record.Key, record.Value, "", "", "")
	if record.IsHash {
		fields[1] = formatHash(kv.Hash(record.Value))
	}
	encoding := encodeFields(fields[:2])
	if record.IsHash {
		encoding = strings.TrimSpace(encodingHash + " " + encoding)
	}
	if balance != nil {
		fields[2], fields[4] = f.formatInteger(balance.Limit), f.formatInteger(balance.Held)
		if spent, isValid := balance.ComputeSpent(); isValid {
			fields[3] = f.formatInteger(spent)
		}
	}
	expiry := f.formatTime(record.ExpiryTime)
	return append(fields, expiry, encoding, f.takeText(appendChecksum(f.text, checksumPrefix, fields[0], fields[1], fields[2], fields[4], encoding, expiry)))
}

// CountExportedRows verifies consecutive rows of FormatRow as an import does.
func CountExportedRows(rows []byte) (rowCount int64, err error) {
	file := &File{options: Options{ReleasesHolds: true}, acceptsOverflow: true}
	if file.layout, err = findLayout([]byte(ExportHeader), file.options); err != nil {
		return 0, err
	}
	err = forEachRow(bytes.NewReader(rows), file.layout.delimiter, func(fields []string, line int) error {
		if rowCount++; slices.ContainsFunc(fields, func(field string) bool { return !isDecoded(field) }) {
			return errEncoding
		}
		_, err := file.parseRow(fields, line, nil)
		return err
	})
	return rowCount, err
}

// WriteHoldRows writes a row for each share of hold.
func (f *RowFormatter) WriteHoldRows(rows *csv.Writer, hold *kv.Hold, expiryTime time.Time) error {
	f.text = f.text[:0]
	expiry := f.formatTime(expiryTime)
	for _, share := range hold.Shares {
		fields, unit, settled := append(f.fields[:0], ViewString(hold.Shares[0].Key), ViewString(hold.ID), ViewString(share.Key)), "amount", hold.Settled
		if share.IsCount {
			unit, settled = "count", min(settled, 1)
		}
		encoding := encodeFields(fields)
		if err := rows.Write(append(fields, unit, f.formatInteger(share.Held), f.formatInteger(settled), expiry, encoding)); err != nil {
			return err
		}
	}
	return nil
}

// encodeFields encodes all fields if one of them needs it, and returns the name of the encoding.
func encodeFields(fields []string) (encoding string) {
	if !slices.ContainsFunc(fields, needsEncoding) {
		return ""
	}
	for index, field := range fields {
		fields[index] = base64.URLEncoding.EncodeToString([]byte(field))
	}
	return encodingBase64
}

// formulaPattern matches the start of a formula in a cell. A spreadsheet may also start a cell at another delimiter.
var formulaPattern = regexp.MustCompile(`^ *[-=+@]|[;|] *[-=+@"]`)

// needsEncoding is true for text that CSV does not preserve, or that a spreadsheet would evaluate as a formula.
func needsEncoding(text string) bool {
	// The pattern is slow, and every UUID has a hyphen.
	mayMatch := text != "" && strings.IndexByte(" -=+@", text[0]) >= 0 || strings.IndexByte(text, ';') >= 0 || strings.IndexByte(text, '|') >= 0
	isFormula := mayMatch && !isDigits(strings.TrimPrefix(text, "-")) && formulaPattern.MatchString(text)
	return isFormula || hasInvisibleCharacter(text)
}

func appendChecksum(buffer []byte, prefix string, fields ...string) []byte {
	text := make([]byte, 0, 256)
	for _, field := range fields {
		text = append(append(text, field...), '\n')
	}
	return strconv.AppendUint(append(buffer, prefix...), xxhash.Sum64(text[:len(text)-1])>>32, 16)
}

// decodeExported completes record, whose Key, Value and Limit are the fields of a row of FormatRow. expiry joins the row's TTL and expiry time.
func decodeExported(record *migrate.Record, held, expiry, encoding, checksum string) error {
	fields := []string{record.Key, record.Value, record.Limit, held, encoding, expiry}
	var buffer [16]byte
	if checksum != "" && checksum != string(appendChecksum(buffer[:0], checksumPrefix, fields...)) && checksum != string(appendChecksum(buffer[:0], firstChecksumPrefix, fields[:5]...)) {
		return errors.New("the row has changed since the export; if that is intended, clear its leasekv_checksum")
	}
	encoding, record.IsHash = strings.CutPrefix(encoding, encodingHash)
	if err := decodeFields(record, strings.TrimSpace(encoding)); err != nil || !record.IsHash {
		return err
	}
	if record.Limit != "" || held != "" {
		return errors.New("a hash has no limit or held amount")
	}
	hash, err := parseHash(record.Value)
	record.Value = string(hash)
	return err
}

func decodeFields(record *migrate.Record, encoding string) error {
	switch {
	case encoding == "":
		return nil
	case encoding != encodingBase64:
		return fmt.Errorf("leasekv_encoding must be empty or %s, after an optional %s", encodingBase64, encodingHash)
	}
	for _, field := range []*string{&record.Key, &record.Value} {
		decoded, err := base64.URLEncoding.DecodeString(*field)
		if err != nil {
			return fmt.Errorf("the key or the value is not URL-safe base64: %w", err)
		}
		*field = string(decoded)
	}
	return nil
}

// releaseHolds adds the held amount of an exported row to its value.
func (o Options) releaseHolds(record *migrate.Record, heldText string) error {
	if heldText == "" || heldText == "0" {
		return nil
	}
	held, isHeldValid := resp.ParseInteger([]byte(heldText))
	available, isInteger := resp.ParseInteger([]byte(record.Value))
	switch {
	case !isHeldValid || !isInteger || held < 0 || available+held < available:
		return errors.New("held must not be negative, and its sum with the value must be a 64-bit integer")
	case !o.ReleasesHolds:
		return errors.New("the key has open holds, which an import does not recreate; move them with leasekv backup and restore, or make their amounts available with --release-holds")
	}
	record.Value = strconv.FormatInt(available+held, 10)
	return nil
}
