package resp

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// parseStream feeds stream to a parser in pieces of pieceSize bytes, as the event loop does. It returns one
// line per request or error, and the largest number of bytes that had to be kept.
func parseStream(stream []byte, pieceSize int) (events []string, maxKeptSize int) {
	var parser RequestParser
	var kept []byte
	for piece := range slices.Chunk(stream, pieceSize) {
		kept = append(kept, piece...)
		for {
			arguments, consumed, err := parser.ParseRequest(kept, nil)
			switch {
			case errors.Is(err, ErrProtocol):
				return append(events, "protocol"), maxKeptSize
			case errors.Is(err, ErrLimit):
				events = append(events, "limit")
			case len(arguments) > 0:
				events = append(events, string(bytes.Join(arguments, []byte("|"))))
			}
			if consumed == 0 {
				break
			}
			kept = kept[consumed:]
		}
		maxKeptSize = max(maxKeptSize, len(kept))
	}
	return events, maxKeptSize
}

var requestCases = []struct {
	stream   string
	expected []string
}{
	{"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n*1\r\n$4\r\nPING\r\n", []string{"GET|k", "PING"}},
	{"*2\r\n$4\r\nECHO\r\n$4\r\n\r\n\x00*\r\n", []string{"ECHO|\r\n\x00*"}},
	{"*0\r\n\r\n\n*2\r\n$1\r\na\r\n$0\r\n\r\n", []string{"a|"}},
	{"SET  k\tv\r\nGET k\n", []string{"SET|k|v", "GET|k"}},
	{byteOrderMark + "PING\r\n" + byteOrderMark + "*1\r\n$1\r\na\r\n", []string{"PING", "a"}},
	{`SET "a b\n\x41\"" 'c\'\n' ""` + "\n", []string{"SET|a b\nA\"|c'\\n|"}},
	{"SET \"a\r\n", []string{"protocol"}},
	{"SET \"a\"b\r\n", []string{"protocol"}},
	{"*1\r\n$9223372036854775807\r\nx\r\n", []string{"protocol"}},
	{"*1\r\n$-1\r\n", []string{"protocol"}},
	{"*\r\n", []string{"protocol"}},
	{"*1\r\n:1\r\n", []string{"protocol"}},
	{"*1\r\n$1\r\nab\r\n", []string{"protocol"}},
	{"*1\n$1\na\n", []string{"protocol"}},
	{"POST / HTTP/1.1\r\n\r\nSET k v\r\n", []string{"protocol"}},
	{"Host: localhost\r\nSET k v\r\n", []string{"protocol"}},
	{"*5000\r\n", []string{"limit"}},
	{"*2\r\n$3\r\nGET\r\n$100000000\r\n", []string{"limit"}},
}

func TestParseRequests(t *testing.T) {
	for _, testCase := range requestCases {
		for pieceSize := 1; pieceSize <= len(testCase.stream); pieceSize++ {
			if actual, _ := parseStream([]byte(testCase.stream), pieceSize); !slices.Equal(actual, testCase.expected) {
				t.Fatalf("%q in pieces of %d: expected %q, actual %q", testCase.stream, pieceSize, testCase.expected, actual)
			}
		}
	}
}

func TestOversizedRequestsAreDiscardedUnbuffered(t *testing.T) {
	stream := AppendCommand(nil, "SET", "k", strings.Repeat("PING\r\n", MaxRequestSize), "GET")
	stream = AppendCommand(stream, slices.Repeat([]string{"DEL"}, MaxArgumentCount+1)...)
	stream = AppendCommand(stream, "ECHO", "last")
	stream = append(stream, strings.Repeat("x", MaxInlineSize)...)
	const pieceSize = 1001
	actual, maxKeptSize := parseStream(stream, pieceSize)
	if expected := []string{"limit", "limit", "ECHO|last", "protocol"}; !slices.Equal(actual, expected) || maxKeptSize > MaxInlineSize {
		t.Fatalf("expected %q with at most %d kept bytes, actual %q with %d", expected, MaxInlineSize, actual, maxKeptSize)
	}
}

// Overwriting the validated prefix shows that the parser does not read it again until the request is complete.
func TestIncompleteRequestIsNotRescanned(t *testing.T) {
	stream := AppendCommand(nil, slices.Repeat([]string{"argument"}, MaxArgumentCount)...)
	var parser RequestParser
	if _, consumed, err := parser.ParseRequest(stream[:len(stream)/2], nil); consumed != 0 || err != nil {
		t.Fatalf("expected an incomplete request, actual %d bytes and error %v", consumed, err)
	}
	clear(stream[1 : len(stream)/2-32])
	if _, consumed, err := parser.ParseRequest(stream[:len(stream)-1], nil); consumed != 0 || err != nil {
		t.Fatalf("expected an incomplete request, actual %d bytes and error %v", consumed, err)
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, testCase := range requestCases {
		f.Add([]byte(testCase.stream), uint8(2))
	}
	f.Fuzz(func(t *testing.T, stream []byte, pieceSize uint8) {
		expected, _ := parseStream(stream, len(stream)+1)
		if actual, _ := parseStream(stream, int(pieceSize)+1); !slices.Equal(actual, expected) {
			t.Fatalf("expected %q, actual %q", expected, actual)
		}
		var parser RequestParser
		if key, size := parser.ParseGet(stream); size > 0 {
			arguments, consumed, err := parser.ParseRequest(stream, nil)
			if err != nil || consumed != size || !bytes.EqualFold(arguments[0], []byte("get")) || !bytes.Equal(arguments[1], key) {
				t.Fatalf("ParseGet returned %q and %d, Parse returned %q, %d and %v", key, size, arguments, consumed, err)
			}
		}
	})
}

func TestParseGet(t *testing.T) {
	var parser RequestParser
	for name, isExpected := range map[string]bool{"GET": true, "get": true, "gEt": true, "SET": false, "TTL": false} {
		stream := AppendCommand(nil, name, "key")
		if key, size := parser.ParseGet(stream); (size == len(stream) && string(key) == "key") != isExpected {
			t.Errorf("%s: expected a match: %t, actual key %q and size %d", name, isExpected, key, size)
		}
		for prefixSize := range stream {
			if _, size := parser.ParseGet(stream[:prefixSize]); size != 0 {
				t.Errorf("%q: expected size 0, actual %d", stream[:prefixSize], size)
			}
		}
	}
}

func formatReply(reply Reply) string {
	if reply.Kind == KindInteger {
		return fmt.Sprint(":", reply.Integer)
	}
	if reply.Kind != KindArray && reply.Kind != KindMap {
		return string(reply.Kind) + string(reply.Bytes)
	}
	var elements []string
	for reply.Count > 0 {
		elements = append(elements, formatReply(reply.PopElement()))
	}
	return fmt.Sprint(string(reply.Kind), elements)
}

var replyCases = []struct {
	encoding []byte
	expected string
}{
	{AppendSimpleString(nil, "OK"), "+OK"},
	{AppendError(nil, "ERR a\r\n+OK"), "-ERR a  +OK"},
	{AppendInteger(nil, math.MinInt64), ":-9223372036854775808"},
	{AppendBulk(nil, "a\r\nb"), "$a\r\nb"},
	{AppendNull(nil, Version2), "_"},
	{AppendNull(nil, Version3), "_"},
	{AppendCommand(AppendCommand(AppendArrayHeader(nil, 2), "a", ""), "b"), "*[*[$a $] *[$b]]"},
	{AppendInteger(AppendBulk(AppendMapHeader(nil, Version3, 1), "k"), 7), "%[$k :7]"},
	{AppendInteger(AppendBulk(AppendMapHeader(nil, Version2, 1), "k"), 7), "*[$k :7]"},
}

func TestParseReply(t *testing.T) {
	for _, testCase := range replyCases {
		reply, consumed, err := ParseReply(append(slices.Clone(testCase.encoding), "+next\r\n"...))
		if actual := formatReply(reply); err != nil || consumed != len(testCase.encoding) || actual != testCase.expected {
			t.Errorf("%q: expected %q, actual %q, size %d, error %v", testCase.encoding, testCase.expected, actual, consumed, err)
		}
	}
	for _, encoding := range []string{"?\r\n", "\r\n", "+a\n", ":x\r\n", "$-2\r\n", "$1\r\nab\r\n", "*99999999999\r\n", "*1\r\n?\r\n"} {
		if _, _, err := ParseReply([]byte(encoding)); !errors.Is(err, ErrProtocol) {
			t.Errorf("%q: expected %v, actual %v", encoding, ErrProtocol, err)
		}
	}
}

func FuzzParseReply(f *testing.F) {
	for _, testCase := range replyCases {
		f.Add(testCase.encoding)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, consumed, _ := ParseReply(input)
		for size := range min(consumed, 256) {
			if _, actual, err := ParseReply(input[:size]); actual != 0 || err != nil {
				t.Fatalf("prefix %q: expected an incomplete reply, actual size %d and error %v", input[:size], actual, err)
			}
		}
	})
}

func FuzzParseInteger(f *testing.F) {
	for _, text := range []string{"", "0", "-0", "+1", "01", "-", "1 ", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		isCanonical := err == nil && strconv.FormatInt(expected, 10) == text
		if actual, isValid := ParseInteger([]byte(text)); isValid != isCanonical || isValid && actual != expected {
			t.Fatalf("%q: expected %d and %t, actual %d and %t", text, expected, isCanonical, actual, isValid)
		}
	})
}

func TestCodecDoesNotAllocate(t *testing.T) {
	var parser RequestParser
	buffer, scratch := make([]byte, 0, 256), make([][]byte, 0, 8)
	actual := testing.AllocsPerRun(100, func() {
		encoding := AppendBulk(AppendBulk(AppendArrayHeader(buffer, 2), "a longer argument"), "123456")
		_, requestSize, _ := parser.ParseRequest(encoding, scratch)
		_, replySize, _ := ParseReply(encoding)
		if requestSize != len(encoding) || replySize != len(encoding) {
			t.Fatalf("expected size %d, actual %d and %d", len(encoding), requestSize, replySize)
		}
	})
	if actual != 0 {
		t.Fatalf("expected 0 allocations, actual %v", actual)
	}
}

func TestEstimateReplySize(t *testing.T) {
	for input, expected := range map[string]int{
		"":                             0,
		"$100":                         0,
		"$100\r\nab":                   108,
		"$-7\r\n":                      0,
		"*4\r\n$100\r\nab":             4 * 112,
		"*4\r\n:1\r\n$100\r\nab":       2 * 116,
		"*4\r\n:1\r\n:2":               4 * 8,
		"*999\r\n$100\r\nab":           16 * 114,
		"*999\r\n$60000000\r\n":        64 << 20,
		"$100000000\r\n":               100000014,
		"$9223372036854775807\r\nabcd": 0,
	} {
		if actual := EstimateReplySize([]byte(input)); actual != expected {
			t.Errorf("%q: expected %d, actual %d", input, expected, actual)
		}
	}
}
