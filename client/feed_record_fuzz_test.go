package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte(`{"command":"exec","steps":[{"key_base64":"/w=="}],"effects":[{"effect":"put","fields":[{"field_base64":"/w==","value":"1"}]}]}`))
	f.Add([]byte(`{"steps":[{},{}],"steps":[{"key_base64":""}],"effects":[{"fields":[{},{}]}],"effects":[{"fields":null}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := (FeedEntry{Data: data}).DecodeRecord(); err == nil {
			require.True(t, json.Valid(data))
		} else {
			require.Zero(t, record)
		}
	})
}
