package readlink

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestFramesSurviveEncodingAndAnySplit(t *testing.T) {
	expectedRequest := Request{Tag: Tag{1, 2}, Token: 1<<63 + 3, Operation: OperationMGet, Window: time.Second, Command: []byte("command")}
	expectedReply := Reply{Tag: Tag{4, 5}, Status: StatusDeclined, Payload: []byte("payload")}
	var actualRequest Request
	var actualReply Reply
	for frame, parseFrame := range map[string]func([]byte) (int, error){
		string(AppendRequest(nil, &expectedRequest)): func(input []byte) (int, error) { return ParseRequest(input, &actualRequest) },
		string(AppendReply(nil, &expectedReply)):     func(input []byte) (int, error) { return ParseReply(input, &actualReply) },
	} {
		for length := range len(frame) + 2 {
			size, err := parseFrame([]byte(frame + "x")[:length])
			require.NoError(t, err)
			require.Equal(t, length/len(frame)*len(frame), size)
		}
		_, err := parseFrame(bytes.Repeat([]byte{255}, requestHeaderSize))
		require.ErrorIs(t, err, resp.ErrProtocol)
	}
	require.Equal(t, expectedRequest, actualRequest)
	require.Equal(t, expectedReply, actualReply)
}
