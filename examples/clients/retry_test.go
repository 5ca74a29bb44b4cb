package clients

import (
	"errors"
	"testing"
)

func TestOnlyRememberedErrorsSettleADebit(t *testing.T) {
	for message, expected := range map[string]bool{
		"NOKEY the key does not exist":      false,
		"BADVALUE value is not an integer":  false,
		"IDCONFLICT request_id was used":    false,
		"OOM the shard is full":             true,
		"ERR max number of clients reached": true,
		"WRONGPASS invalid secret":          true,
	} {
		_, err := parseDecision(nil, errors.New(message))
		if actual := errors.Is(err, ErrUnknownOutcome); err == nil || actual != expected {
			t.Errorf("%s: expected an unknown outcome to be %v, actual error %v", message, expected, err)
		}
	}
}
