package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommandWithRequestIDIsRoutedAndResent(t *testing.T) {
	for command, isResent := range map[string]bool{
		"AUTHORIZE 2 KEY other 5 swipe HOLD 60": true,
		"CAPTURE KEY order 5 swipe MORE":        true,
		"VOID KEY order swipe AMOUNT 5":         true,
		"SETLIMIT KEY 5 swipe":                  true,
		"SET KEY 5 id swipe GET":                true,
		"SET KEY 5 IFEQ IFEQ ID swipe":          true,
		"SET KEY 5 IFEQ ID GET":                 false,
		"SET KEY ID GET":                        false,
	} {
		t.Run(command, func(t *testing.T) {
			shards := startMockCluster(t, 2, 1)
			client := dialMock(t, shards[0][0], Options{})
			arguments := strings.Fields(strings.Replace(command, "KEY", findKeyOfShard(client, 1), 1))
			shards[1][0].setScript(scriptCommand(arguments[0], closeConnection, "-OOM x\r\n"))
			_, err := client.Execute(t.Context(), arguments...)
			actual, isUnknown := errors.AsType[*UnknownOutcomeError](err)
			require.True(t, isUnknown, "error %v", err)
			require.Equal(t, isResent, actual.RequestID == "swipe", "request ID %q", actual.RequestID)
			require.Equal(t, isResent, len(shards[1][0].getCommands(arguments[0])) == 2)
		})
	}
}

func TestNoHoldSettlesAnUncertainCapture(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("CAPTURE", "-UNCERTAIN x\r\n", "-NOHOLD voided x\r\n"))
	actual, err := dialMock(t, node, Options{}).Capture(t.Context(), Capture{Key: "key", HoldID: "order", RequestID: "shipment"})
	checkError(t, err, ErrNotExecuted, ErrNoHold)
	require.Equal(t, Settlement{Status: StatusVoided}, actual)
}

func TestMalformedSettlementHasAnUnknownOutcome(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	node.setScript(scriptCommand("VOID", "*2\r\n$6\r\nvoided\r\n:5\r\n"))
	_, err := dialMock(t, node, Options{}).Void(t.Context(), Void{Key: "key", TargetID: "order", RequestID: "reversal"})
	checkError(t, err, ErrUnknownOutcome, errMalformedReply)
}

func TestMalformedAuthorizationIsNotSent(t *testing.T) {
	node := startMockCluster(t, 1, 1)[0][0]
	client := dialMock(t, node, Options{})
	for _, authorization := range []Authorization{{RequestID: "swipe", BlockingKeys: []string{"frozen"}}, {Limits: []Limit{{Key: "card"}}}} {
		_, err := client.Authorize(t.Context(), authorization)
		checkError(t, err, ErrNotExecuted, ErrInvalidArgument)
	}
	for _, command := range []string{"AUTHORIZE 0 5 swipe", "AUTHORIZE card 5 swipe", "AUTHORIZE 2 card 5 swipe", "AUTHORIZE 9223372036854775807 card 5 swipe"} {
		_, err := client.Execute(t.Context(), strings.Fields(command)...)
		checkError(t, err, ErrNotExecuted, ErrInvalidArgument)
	}
	require.Empty(t, node.getCommands("AUTHORIZE"))
}

func TestDurationIsNeverRoundedToZero(t *testing.T) {
	for duration, expected := range map[time.Duration]string{0: "0", 1: "1", time.Second: "1", time.Second + 1: "2", -1: "-1"} {
		require.Equal(t, expected, formatDuration(duration, time.Second))
	}
}
