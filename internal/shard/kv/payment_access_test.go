package kv

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyAccessKeepsItsLogFormat(t *testing.T) {
	for expected, op := range map[string]Op{"2901016b0601690e0174000102610a": OpCapture, "2a01016b0601690e01740102610a": OpVoid} {
		command := Command{
			Op: op, Keys: [][]byte{[]byte("k")}, Amount: 3, RequestID: []byte("i"), TargetID: []byte("t"), Retention: 7, KeyAccess: KeyAccess{[]byte("a\n")},
		}
		encoded := AppendCommand(nil, &command)
		require.Equal(t, expected, hex.EncodeToString(encoded))
		var decoded Command
		require.NoError(t, DecodeCommand(encoded, &decoded))
		require.Equal(t, command, decoded)
	}
}
