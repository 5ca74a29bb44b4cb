// Package resp encodes and parses the Redis serialization protocol, versions 2 and 3.
// Parsers return slices of their input and accept it in pieces of any size.
package resp

import "strconv"

// Version is the protocol version of a connection.
type Version uint8

// A connection uses Version2 until it sends HELLO 3.
const (
	Version2 Version = 2
	Version3 Version = 3
)

// Text is a string or a byte slice.
type Text interface{ ~string | ~[]byte }

func appendHeader(buffer []byte, prefix byte, number int64) []byte {
	if uint64(number) < 10 {
		return append(buffer, prefix, '0'+byte(number), '\r', '\n')
	}
	buffer = strconv.AppendInt(append(buffer, prefix), number, 10)
	return append(buffer, '\r', '\n')
}

// appendLine replaces control characters with spaces, so that text cannot end the line early.
func appendLine(buffer []byte, prefix byte, text string) []byte {
	buffer = append(buffer, prefix)
	for index := range len(text) {
		character := text[index]
		if character < ' ' || character == 0x7f {
			character = ' '
		}
		buffer = append(buffer, character)
	}
	return append(buffer, '\r', '\n')
}

// AppendSimpleString appends a status reply such as OK.
func AppendSimpleString(buffer []byte, text string) []byte { return appendLine(buffer, '+', text) }

// AppendError appends an error reply. The first word of message is the error code.
func AppendError(buffer []byte, message string) []byte { return appendLine(buffer, '-', message) }

// AppendInteger appends an integer reply.
func AppendInteger(buffer []byte, value int64) []byte { return appendHeader(buffer, ':', value) }

// AppendBulk appends a binary-safe string: a reply, or one argument of a request.
func AppendBulk[T Text](buffer []byte, value T) []byte {
	buffer = appendHeader(buffer, '$', int64(len(value)))
	buffer = append(buffer, value...)
	return append(buffer, '\r', '\n')
}

// AppendNull appends the reply for a missing value.
func AppendNull(buffer []byte, version Version) []byte {
	if version == Version3 {
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

// AppendNullArray appends the reply of a transaction whose watched keys have changed.
func AppendNullArray(buffer []byte, version Version) []byte {
	if version == Version3 {
		return AppendNull(buffer, version)
	}
	return append(buffer, "*-1\r\n"...)
}

// AppendArrayHeader starts an array reply or a request. The caller appends elementCount elements.
func AppendArrayHeader(buffer []byte, elementCount int) []byte {
	return appendHeader(buffer, '*', int64(elementCount))
}

// AppendMapHeader starts a map, which is a flat array in Version2. The caller appends pairCount keys and values.
func AppendMapHeader(buffer []byte, version Version, pairCount int) []byte {
	if version == Version3 {
		return appendHeader(buffer, '%', int64(pairCount))
	}
	return AppendArrayHeader(buffer, 2*pairCount)
}

// AppendCommand appends a whole request. The first argument is the command name.
func AppendCommand[T Text](buffer []byte, arguments ...T) []byte {
	buffer = AppendArrayHeader(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = AppendBulk(buffer, argument)
	}
	return buffer
}
