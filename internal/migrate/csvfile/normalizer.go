package csvfile

import (
	"bytes"
	"io"
)

// rowNormalizer rewrites the spellings that encoding/csv refuses. Outside quotes, every line ending becomes LF, and
// spaces beside a quoted field are removed.
type rowNormalizer struct {
	source io.Reader
	// keepsSpaces is true if the space is the delimiter.
	keepsSpaces bool
	output      bytes.Buffer
	err         error
	isQuoted    bool
	// previous is the last byte other than the spaceCount withheld spaces.
	previous   byte
	spaceCount int
}

// Read implements io.Reader.
func (n *rowNormalizer) Read(buffer []byte) (int, error) {
	for n.output.Len() == 0 && n.err == nil {
		var size int
		size, n.err = n.source.Read(buffer)
		n.addBytes(buffer[:size])
		if n.err != nil {
			n.releaseSpaces(0)
		}
	}
	if n.output.Len() == 0 {
		return 0, n.err
	}
	return n.output.Read(buffer)
}

func (n *rowNormalizer) addBytes(text []byte) {
	// Most files have no byte that needs a decision.
	hasByte := func(character byte) bool { return bytes.IndexByte(text, character) >= 0 }
	if len(text) > 1 && !hasByte('"') && !hasByte(' ') && !hasByte('\r') {
		n.addByte(text[0])
		n.output.Write(text[1:])
		n.previous = text[len(text)-1]
		return
	}
	for _, character := range text {
		n.addByte(character)
	}
}

func (n *rowNormalizer) addByte(character byte) {
	switch {
	case n.isQuoted:
		n.output.WriteByte(character)
	case character == ' ' && !n.keepsSpaces && n.spaceCount < maxRowSize:
		n.spaceCount++
		return
	case character == '\n' && n.previous == '\r' && n.spaceCount == 0:
	case character == '\r':
		n.releaseSpaces(character)
		n.output.WriteByte('\n')
	default:
		n.releaseSpaces(character)
		n.output.WriteByte(character)
	}
	n.isQuoted, n.previous = n.isQuoted != (character == '"'), character
}

// releaseSpaces keeps the spaces between two quotes, which would otherwise read as one escaped quote.
func (n *rowNormalizer) releaseSpaces(next byte) {
	if n.spaceCount > 0 && (n.previous == '"') == (next == '"') {
		n.output.Write(bytes.Repeat([]byte{' '}, n.spaceCount))
	}
	n.spaceCount = 0
}
