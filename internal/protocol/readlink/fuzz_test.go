package readlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzFrames requires that an accepted frame has one encoding, and that no prefix of it is a frame or an error.
func FuzzFrames(f *testing.F) {
	f.Add(AppendRequest(nil, &Request{Tag: Tag{1, 2}, Token: 3, Operation: OperationWrite, Window: time.Second, Command: AppendWrite(nil, time.Second, "user", []byte("*1\r\n"))}))
	f.Add(AppendReply(nil, &Reply{Tag: Tag{1, 2}, Status: StatusDeclined, Payload: []byte(":1\r\n")}))
	f.Fuzz(func(t *testing.T, input []byte) {
		var request Request
		if size, _ := ParseRequest(input, &request); size > 0 {
			require.Equal(t, input[:size], AppendRequest(nil, &request))
			prefixSize, err := ParseRequest(input[:size-1], &request)
			require.NoError(t, err)
			require.Zero(t, prefixSize)
		}
		var reply Reply
		if size, _ := ParseReply(input, &reply); size > 0 {
			require.Equal(t, input[:size], AppendReply(nil, &reply))
		}
		if expected, err := ParseWrite(input); err == nil {
			actual, err := ParseWrite(AppendWrite(nil, expected.Deadline, string(expected.User), expected.Command))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
