package feedtext

import (
	"encoding/base64"
	"strconv"
	"unicode/utf8"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

// fieldWriter appends the members of a JSON object, or the fields of a stream entry. It runs on a node's event
// loop for each record, where encoding/json would allocate and take several times as long.
type fieldWriter struct {
	output     []byte
	isJSON     bool
	fieldCount int
	// packsHashes selects the stored encoding of hashes.
	packsHashes bool
}

func (w *fieldWriter) writeName(name string) {
	if w.fieldCount++; !w.isJSON {
		w.output = resp.AppendBulk(w.output, name)
		return
	}
	w.writeSeparator()
	w.output = append(append(append(w.output, '"'), name...), '"', ':')
}

func (w *fieldWriter) writeSeparator() {
	if last := w.output[len(w.output)-1]; last != '{' && last != '[' && last != ':' {
		w.output = append(w.output, ',')
	}
}

func (w *fieldWriter) beginObject() {
	w.writeSeparator()
	w.writeByte('{')
}

func (w *fieldWriter) writeByte(character byte) { w.output = append(w.output, character) }

func (w *fieldWriter) writeInteger(name string, value int64) {
	if w.writeName(name); w.isJSON {
		w.output = strconv.AppendInt(w.output, value, 10)
	} else {
		w.output = resp.AppendBulk(w.output, strconv.AppendInt(make([]byte, 0, 20), value, 10))
	}
}

// writeWord writes a value that needs no escaping.
func (w *fieldWriter) writeWord(name, value string) {
	if w.writeName(name); w.isJSON {
		w.output = append(append(append(w.output, '"'), value...), '"')
	} else {
		w.output = resp.AppendBulk(w.output, value)
	}
}

// escapes holds the letter that follows a backslash in place of a character.
var escapes = [256]byte{'"': '"', '\\': '\\', '\n': 'n', '\r': 'r', '\t': 't'}

func isText(value []byte) bool {
	for _, character := range value {
		if character < ' ' && escapes[character] == 0 {
			return false
		}
	}
	return utf8.Valid(value)
}

// writeBytes writes any value exactly. In JSON, one that is no text is in base64, and its name has the suffix _base64.
func (w *fieldWriter) writeBytes(name string, value []byte) {
	switch {
	case !w.isJSON:
		w.writeName(name)
		w.output = resp.AppendBulk(w.output, value)
	case isText(value):
		w.writeName(name)
		output := append(w.output, '"') //nolint:gocritic // The local variable stays in registers.
		for _, character := range value {
			if letter := escapes[character]; letter != 0 {
				output = append(output, '\\', letter)
			} else {
				output = append(output, character)
			}
		}
		w.output = output
		w.writeByte('"')
	default:
		w.writeBase64(name, value)
	}
}

func (w *fieldWriter) writeBase64(name string, value []byte) {
	w.writeName(name + "_base64")
	w.output = append(base64.StdEncoding.AppendEncode(append(w.output, '"'), value), '"')
}
