package resp

import "testing"

func TestParseReplyDecodesDeferredReplies(t *testing.T) {
	input := AppendInteger(AppendDeferredHeader(AppendPlaceholder(nil, 345), 345), 6)
	for _, expected := range []Reply{{Kind: KindPlaceholder, Integer: 345}, {Kind: KindDeferredHeader, Integer: 345}, {Kind: KindInteger, Integer: 6}} {
		reply, size, err := ParseReply(input)
		if err != nil || reply.Kind != expected.Kind || reply.Integer != expected.Integer {
			t.Fatalf("ParseReply(%q) = %+v, %v, expected %+v", input, reply, err, expected)
		}
		input = input[size:]
	}
}
