package resp

import (
	"bytes"
	"fmt"
	"strconv"
)

const (
	byteOrderMark    = "\xef\xbb\xbf"
	inlineWhitespace = " \t\r"
)

var (
	errUnbalancedQuotes = fmt.Errorf("%w: unbalanced quotes in inline command", ErrProtocol)
	errHTTPRequest      = fmt.Errorf("%w: received an HTTP request on a RESP port", ErrProtocol)
)

// parseInline parses one line of words separated by spaces, as typed into a terminal.
func (p *RequestParser) parseInline(input []byte, arguments [][]byte) ([][]byte, int, error) {
	if bytes.HasPrefix(input, []byte(byteOrderMark)) {
		p.checkedSize = 0
		return nil, len(byteOrderMark), nil
	}
	input = input[:min(len(input), MaxInlineSize)]
	newlineOffset := bytes.IndexByte(input[p.checkedSize:], '\n')
	if newlineOffset < 0 {
		p.checkedSize = len(input)
		if len(input) == MaxInlineSize {
			return nil, 0, fmt.Errorf("%w: line exceeds the maximum inline command size of %d bytes", ErrProtocol, MaxInlineSize)
		}
		return nil, 0, nil
	}
	lineSize := p.checkedSize + newlineOffset
	p.checkedSize = 0
	arguments, err := splitWords(input[:lineSize], arguments)
	if err != nil {
		return nil, 0, err
	}
	if isHTTPLine(arguments) {
		return nil, 0, errHTTPRequest
	}
	if len(arguments) > MaxArgumentCount {
		return nil, lineSize + 1, newArgumentCountError(len(arguments))
	}
	return arguments, lineSize + 1, nil
}

// isHTTPLine recognizes an HTTP request line or Host header. Without this check, a web page could make
// a browser send a request whose body lines run as commands.
func isHTTPLine(words [][]byte) bool {
	return len(words) >= 3 && bytes.HasPrefix(words[len(words)-1], []byte("HTTP/")) ||
		len(words) > 0 && bytes.EqualFold(words[0], []byte("host:"))
}

func splitWords(line []byte, words [][]byte) ([][]byte, error) {
	for {
		line = bytes.TrimLeft(line, inlineWhitespace)
		if len(line) == 0 {
			return words, nil
		}
		if line[0] == '"' || line[0] == '\'' {
			word, size, err := parseQuotedWord(line)
			if err != nil {
				return nil, err
			}
			words, line = append(words, word), line[size:]
			continue
		}
		size := bytes.IndexAny(line, inlineWhitespace)
		if size < 0 {
			size = len(line)
		}
		words, line = append(words, line[:size:size]), line[size:]
	}
}

// parseQuotedWord decodes the quoted word at the start of line into a new slice.
// Double quotes allow backslash escapes; single quotes allow only \'.
func parseQuotedWord(line []byte) (word []byte, size int, err error) {
	quote := line[0]
	word = []byte{}
	for index := 1; index < len(line); {
		character, width := line[index], 1
		isLast := index+1 == len(line)
		switch {
		case character == quote:
			if !isLast && !bytes.ContainsAny(line[index+1:index+2], inlineWhitespace) {
				return nil, 0, errUnbalancedQuotes
			}
			return word, index + 1, nil
		case character == '\\' && !isLast && (quote == '"' || line[index+1] == quote):
			character, width = decodeEscape(line[index:])
		}
		word = append(word, character)
		index += width
	}
	return nil, 0, errUnbalancedQuotes
}

// decodeEscape decodes the sequence at the start of text, which has at least two bytes.
func decodeEscape(text []byte) (character byte, width int) {
	if text[1] == 'x' && len(text) >= 4 {
		if value, err := strconv.ParseUint(string(text[2:4]), 16, 8); err == nil {
			return byte(value), 4
		}
	}
	if index := bytes.IndexByte([]byte("nrtba"), text[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return text[1], 2
}
