package security_test

import (
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
)

func TestTransactionGrantsNoRightsAndOneGuess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	reader := c.openSession(c.WaitForLeader(0), "reader")
	reader.expectReplies("MULTI\r\nSET key 1\r\nEXEC", "OK", "NOPERM", "EXECABORT")
	reader.expectReplies(string(resp.AppendCommand(nil, []byte("EXECBATCH"), resp.AppendCommand(nil, "SET", "key", "1"))), "NOPERM")
	reader.expectReplies("MULTI\r\nEXISTS key\r\nEXEC", "OK", "QUEUED", ":0")
	const wrongSecret = "-WRONGPASS invalid username-password pair or user is disabled.\r\n"
	reader.expectReplies("MULTI\r\nAUTH admin guess\r\nAUTH admin "+c.readCredentials("admin").Secret+"\r\nEXEC",
		"OK", "QUEUED", "QUEUED", wrongSecret+wrongSecret, closedReply)
}
