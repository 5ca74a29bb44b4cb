package main

import (
	"io"
	"testing"

	"github.com/redis/go-redis/v9"
)

func newReply(value any) *redis.Cmd {
	if err, isError := value.(error); isError {
		return redis.NewCmdResult(nil, err)
	}
	return redis.NewCmdResult(value, nil)
}

func TestSequenceReportsEachViolation(t *testing.T) {
	var keys modelKeys
	debitOne, debitNine, creditOne := keys.newBalanceChange(0, 0, -1, false), keys.newBalanceChange(0, 0, -9, false), keys.newBalanceChange(0, 1, 1, true)
	declined := []int{0, 5}
	// The balance starts at 5. A read of finalBalance follows the pipeline.
	for name, test := range map[string]struct {
		commands     []command
		replies      []any
		finalBalance int
		expected     []promise
	}{
		"remembered decline":        {[]command{debitNine, creditOne, debitNine}, []any{declined, []int{1, 6}, declined}, 6, nil},
		"forgotten decline":         {[]command{debitNine, creditOne, debitNine}, []any{declined, []int{1, 6}, []int{0, 6}}, 6, []promise{promiseCommands}},
		"conflict":                  {[]command{debitNine, debitOne}, []any{declined, errorReply("IDCONFLICT")}, 5, nil},
		"missed conflict":           {[]command{debitNine, debitOne}, []any{declined, []int{1, 4}}, 4, []promise{promiseCommands}},
		"uncertain and executed":    {[]command{debitOne}, []any{errorReply("UNCERTAIN")}, 4, nil},
		"no reply and not executed": {[]command{debitOne}, []any{io.EOF}, 5, nil},
		"uncertain and run twice":   {[]command{debitOne}, []any{io.EOF}, 3, []promise{promiseDurability}},
		"refused and not executed":  {[]command{debitOne}, []any{errorReply("TRYAGAIN")}, 5, nil},
		"refused but executed":      {[]command{debitOne}, []any{errorReply("TRYAGAIN")}, 4, []promise{promiseDurability}},
		"OOM below the limit":       {[]command{debitOne}, []any{errorReply("OOM")}, 5, []promise{promiseCommands}},
		"executed behind a refusal": {[]command{debitOne, creditOne}, []any{errorReply("TRYAGAIN"), []int{1, 6}}, 6, []promise{promiseRefusedWrite}},
	} {
		s, result := &sequence{states: map[modelState]bool{{values: [modelKeyCount]modelValue{{exists: true, number: 5}}}: true}}, newReport()
		var replies []*redis.Cmd
		for _, value := range test.replies {
			replies = append(replies, newReply(value))
		}
		s.acceptPipeline(test.commands, replies, result)
		s.acceptReply(keys.newMultipleGet(), newReply([]any{test.finalBalance, nil, nil}), promiseDurability, result)
		assertViolations(t, name, test.expected, result)
	}
}
