package resp

import (
	"errors"
	"fmt"
)

// Limits on one request.
const (
	MaxArgumentCount = 4096           // including the command name
	MaxRequestSize   = 1<<20 + 64<<10 // encoded bytes
	MaxInlineSize    = 64 << 10       // bytes of one inline command line
)

// maxLength is the largest count or size that a well-formed header may declare.
const (
	maxLength           = 512 << 20
	maxLengthDigitCount = 9
)

var (
	// ErrProtocol reports malformed input. The rest of the stream cannot be parsed.
	ErrProtocol = errors.New("Protocol error") //nolint:staticcheck // Clients match the text of Redis.
	// ErrLimit reports a well-formed request that exceeds a limit. The stream remains usable.
	ErrLimit = errors.New("limit exceeded")
)

// RequestParser parses the requests of one connection. The zero value is ready for use.
// It examines each byte at most twice, however the input is split.
type RequestParser struct {
	checkedSize      int // prefix of the incomplete request that is already validated
	missingArguments int // arguments that follow checkedSize, or that remain to be discarded
	isDiscarding     bool
	discardSize      int // bytes of the current argument that remain to be discarded
}

// ParseRequest parses the request at the start of input and appends its arguments to scratch[:0].
//
// If consumed is 0 and err is nil, the request is incomplete: call again with the same bytes and more.
// If consumed is positive and there are no arguments, those bytes held nothing to execute.
// ErrLimit is returned once, as soon as a header shows the excess, with the bytes consumed so far;
// later calls discard the rest of that request without buffering it.
func (p *RequestParser) ParseRequest(input []byte, scratch [][]byte) (arguments [][]byte, consumed int, err error) {
	switch {
	case len(input) == 0:
		return nil, 0, nil
	case p.isDiscarding:
		consumed, err = p.discardRequest(input)
		return nil, consumed, err
	case input[0] != '*':
		return p.parseInline(input, scratch[:0])
	case p.checkedSize > 0:
		_, consumed, err = p.parseArguments(input, p.checkedSize, p.missingArguments, scratch[:0])
		if consumed == 0 || err != nil {
			return nil, consumed, err
		}
	}
	argumentCount, offset, err := parseLength(input, 0, '*')
	if offset == 0 {
		return nil, 0, err
	}
	if argumentCount > MaxArgumentCount {
		*p = RequestParser{isDiscarding: true, missingArguments: argumentCount}
		return nil, offset, newArgumentCountError(argumentCount)
	}
	return p.parseArguments(input, offset, argumentCount, scratch[:0])
}

// IsDiscarding reports whether the next input continues a request that exceeded a limit.
func (p *RequestParser) IsDiscarding() bool { return p.isDiscarding }

func newArgumentCountError(argumentCount int) error {
	return fmt.Errorf("%w: request has %d arguments, the maximum argument count is %d", ErrLimit, argumentCount, MaxArgumentCount)
}

// parseArguments parses the last argumentCount arguments of a request, which start at offset.
func (p *RequestParser) parseArguments(input []byte, offset, argumentCount int, arguments [][]byte) ([][]byte, int, error) {
	for ; argumentCount > 0; argumentCount-- {
		size, start, err := parseLength(input, offset, '$')
		if err != nil {
			return nil, 0, err
		}
		end := start + size
		if end+2 > MaxRequestSize {
			*p = RequestParser{isDiscarding: true, missingArguments: argumentCount - 1, discardSize: size + 2}
			return nil, start, fmt.Errorf("%w: request has at least %d bytes, the maximum request size is %d", ErrLimit, end+2, MaxRequestSize)
		}
		if start == 0 || end+2 > len(input) {
			p.checkedSize, p.missingArguments = offset, argumentCount
			return nil, 0, nil
		}
		if input[end] != '\r' || input[end+1] != '\n' {
			return nil, 0, fmt.Errorf("%w: expected CRLF after an argument of %d bytes", ErrProtocol, size)
		}
		arguments = append(arguments, input[start:end:end])
		offset = end + 2
	}
	p.checkedSize = 0
	return arguments, offset, nil
}

// discardRequest consumes as much of an oversized request as input holds.
func (p *RequestParser) discardRequest(input []byte) (consumed int, err error) {
	for {
		size := min(p.discardSize, len(input)-consumed)
		consumed += size
		p.discardSize -= size
		if p.discardSize > 0 {
			return consumed, nil
		}
		if p.missingArguments == 0 {
			p.isDiscarding = false
			return consumed, nil
		}
		size, start, err := parseLength(input, consumed, '$')
		if start == 0 {
			return consumed, err
		}
		consumed, p.discardSize = start, size+2
		p.missingArguments--
	}
}

// parseLength parses the header "<prefix><digits>\r\n" at offset and returns the offset after it,
// or 0 if the header is incomplete or malformed.
func parseLength(input []byte, offset int, prefix byte) (length, nextOffset int, err error) {
	if offset >= len(input) {
		return 0, 0, nil
	}
	if input[offset] != prefix {
		return 0, 0, fmt.Errorf("%w: expected %q, got %+q", ErrProtocol, prefix, input[offset])
	}
	start := offset + 1
	index := start
	for ; index < len(input) && index-start < maxLengthDigitCount && input[index]-'0' <= 9; index++ {
		length = length*10 + int(input[index]-'0')
	}
	if index == len(input) || input[index] == '\r' && index+1 == len(input) {
		return 0, 0, nil
	}
	if index == start || input[index] != '\r' || input[index+1] != '\n' || length > maxLength {
		return 0, 0, newLengthError(prefix)
	}
	return length, index + 2, nil
}

func newLengthError(prefix byte) error {
	kind := "bulk"
	if prefix == '*' {
		kind = "multibulk"
	}
	return fmt.Errorf("%w: invalid %s length, expected an integer from 0 to %d and CRLF", ErrProtocol, kind, maxLength)
}
