package resp

import (
	"bytes"
	"fmt"
)

// Limits on one reply.
const (
	// MaxReplySize exceeds the text of any feed record: 10,000 settlements on 4 KiB of escaped keys take about 130 MB, and copied values about 70 MB.
	MaxReplySize = 256 << 20
	// maxExtrapolatedSize bounds the memory that is allocated for elements that have not begun.
	maxExtrapolatedSize = 64 << 20
	maxLineSize         = 64 << 10
)

// Kind is the type of a reply.
type Kind byte

// RESP3 types without a Kind of their own map to the nearest one: sets and pushes to KindArray,
// verbatim strings to KindBulk, and doubles, booleans and big numbers to KindSimpleString.
const (
	KindSimpleString Kind = '+'
	KindError        Kind = '-'
	KindInteger      Kind = ':'
	KindBulk         Kind = '$'
	KindNull         Kind = '_' // also the null bulk string and null array of RESP2
	KindArray        Kind = '*'
	KindMap          Kind = '%'
)

// Reply is one parsed reply. Bytes refers to the parser's input.
type Reply struct {
	Kind    Kind
	Integer int64  // KindInteger
	Bytes   []byte // the text of a string or error; the encoded elements of an array or map
	Count   int    // elements of an array, or keys plus values of a map
}

// ParseReply parses the reply at the start of input, with all nested elements, without allocating.
// If consumed is 0 and err is nil, the reply is incomplete. Errors wrap ErrProtocol.
func ParseReply(input []byte) (reply Reply, consumed int, err error) {
	var parser ReplyParser
	return parser.ParseReply(input)
}

// ReplyParser parses the replies of one stream, in a time that does not grow with the number of reads.
// The zero value is ready for use.
type ReplyParser struct {
	// missingCount elements of an incomplete reply follow its first parsedSize bytes.
	parsedSize, missingCount int
}

// ParseReply is like the function of that name. After an incomplete reply, input must begin with the previous input.
func (p *ReplyParser) ParseReply(input []byte) (reply Reply, consumed int, err error) {
	reply, headerSize, err := parseElement(input)
	if headerSize == 0 || reply.Count == 0 {
		return reply, headerSize, err
	}
	consumed, missingCount := headerSize, reply.Count
	if p.missingCount > 0 {
		consumed, missingCount, *p = p.parsedSize, p.missingCount, ReplyParser{}
	}
	for ; missingCount > 0; missingCount-- {
		element, size, err := parseElement(input[consumed:])
		if size == 0 {
			p.parsedSize, p.missingCount = consumed, missingCount
			return Reply{}, 0, err
		}
		consumed += size
		missingCount += element.Count
		if consumed > MaxReplySize {
			return Reply{}, 0, fmt.Errorf("%w: reply exceeds the maximum reply size of %d bytes", ErrProtocol, MaxReplySize)
		}
	}
	reply.Bytes = input[headerSize:consumed]
	return reply, consumed, nil
}

// EstimateReplySize predicts the size of the incomplete reply in input. It is exact for a string, and
// assumes that the elements of an array have the mean size of those whose size is known.
func EstimateReplySize(input []byte) int {
	// maxExtrapolation bounds the memory that one large element among many small ones wastes.
	const maxExtrapolation = 16
	header, knownSize, _ := parseElement(input)
	knownCount := 0
	for ; knownCount < header.Count; knownCount++ {
		_, size, _ := ParseReply(input[knownSize:])
		if size == 0 {
			break
		}
		knownSize += size
	}
	if line, _, isFound := bytes.Cut(input[knownSize:], []byte("\r\n")); isFound && bytes.HasPrefix(line, []byte("$")) {
		if length, isValid := ParseInteger(line[1:]); isValid && length >= 0 && length <= MaxReplySize {
			knownSize, knownCount = knownSize+len(line)+int(length)+2*len("\r\n"), knownCount+1
		}
	}
	factor := min(float64(max(header.Count, 1))/float64(max(knownCount, 1)), maxExtrapolation)
	return min(int(factor*float64(knownSize)), max(knownSize, maxExtrapolatedSize))
}

// PopElement removes and returns the first element of an array or map.
// It returns the zero Reply if no element remains.
func (r *Reply) PopElement() Reply {
	if r.Count == 0 {
		return Reply{}
	}
	element, size, _ := ParseReply(r.Bytes) // validated together with the enclosing reply
	r.Bytes, r.Count = r.Bytes[size:], r.Count-1
	return element
}

// parseElement parses one scalar, or the header of one aggregate.
func parseElement(input []byte) (Reply, int, error) {
	newlineOffset := bytes.IndexByte(input[:min(len(input), maxLineSize)], '\n')
	if newlineOffset < 0 && len(input) < maxLineSize {
		return Reply{}, 0, nil
	}
	if newlineOffset < 2 || input[newlineOffset-1] != '\r' {
		return Reply{}, 0, fmt.Errorf("%w: expected a reply type and CRLF within %d bytes", ErrProtocol, maxLineSize)
	}
	prefix, line, size := input[0], input[1:newlineOffset-1], newlineOffset+1
	switch prefix {
	case '+', ',', '#', '(':
		return Reply{Kind: KindSimpleString, Bytes: line}, size, nil
	case '-':
		return Reply{Kind: KindError, Bytes: line}, size, nil
	case '_':
		return Reply{Kind: KindNull}, size, nil
	case ':', '$', '=', '!', '*', '~', '>', '%':
		number, isValid := ParseInteger(line)
		if !isValid {
			return Reply{}, 0, fmt.Errorf("%w: invalid integer after %q in a reply", ErrProtocol, prefix)
		}
		if prefix == ':' {
			return Reply{Kind: KindInteger, Integer: number}, size, nil
		}
		return parseSizedElement(input, size, number)
	}
	return Reply{}, 0, fmt.Errorf("%w: unknown reply type %+q", ErrProtocol, prefix)
}

// parseSizedElement parses an element whose header, of headerSize bytes, declared length.
func parseSizedElement(input []byte, headerSize int, length int64) (Reply, int, error) {
	if length == -1 {
		return Reply{Kind: KindNull}, headerSize, nil
	}
	if length < 0 || length > MaxReplySize {
		return Reply{}, 0, fmt.Errorf("%w: reply length %d is outside the range from -1 to %d", ErrProtocol, length, MaxReplySize)
	}
	kind := KindBulk
	switch input[0] {
	case '*', '~', '>':
		return Reply{Kind: KindArray, Count: int(length)}, headerSize, nil
	case '%':
		return Reply{Kind: KindMap, Count: 2 * int(length)}, headerSize, nil
	case '!':
		kind = KindError
	}
	end := headerSize + int(length)
	if end+2 > len(input) {
		return Reply{}, 0, nil
	}
	if input[end] != '\r' || input[end+1] != '\n' {
		return Reply{}, 0, fmt.Errorf("%w: expected CRLF after a string of %d bytes", ErrProtocol, length)
	}
	return Reply{Kind: kind, Bytes: input[headerSize:end:end]}, end + 2, nil
}
