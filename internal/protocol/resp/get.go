package resp

import "encoding/binary"

// ParseGet returns the key and the size of the request at the start of input if that request is a
// complete GET, in any letter case. Otherwise consumed is 0 and the caller uses ParseRequest.
// It does not change the parser, so the caller may parse the same bytes again.
func (p *RequestParser) ParseGet(input []byte) (key []byte, consumed int) {
	const (
		header       = "*2\r\n$3\r\n"
		keyOffset    = len(header + "get\r\n")
		lowerCaseGet = 'g' | 'e'<<8 | 't'<<16 | '\r'<<24
		caseBits     = 0x202020
	)
	if len(input) <= keyOffset || p.checkedSize > 0 || p.isDiscarding || string(input[:len(header)]) != header ||
		binary.LittleEndian.Uint32(input[len(header):])|caseBits != lowerCaseGet || input[keyOffset-1] != '\n' {
		return nil, 0
	}
	size, start, _ := parseLength(input, keyOffset, '$') // ParseRequest reports the error
	end := start + size
	if start == 0 || end+2 > min(len(input), MaxRequestSize) || input[end] != '\r' || input[end+1] != '\n' {
		return nil, 0
	}
	return input[start:end:end], end + 2
}
