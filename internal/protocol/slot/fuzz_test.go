package slot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
)

// FuzzSet requires that the text and the binary encoding describe the same sets.
func FuzzSet(f *testing.F) {
	f.Add([]byte("7,100-199 8 16383"))
	f.Add(AppendSet(nil, Set{{First: 1, Last: 2}, {First: 9, Last: Count - 1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if expected, err := ParseSet(string(data)); err == nil {
			reader := wire.NewReader(AppendSet(nil, expected))
			require.Equal(t, expected, ReadSet(&reader))
			require.NoError(t, reader.Finish())
		}
		reader := wire.NewReader(data)
		if expected := ReadSet(&reader); reader.Finish() == nil && len(expected) > 0 {
			actual, err := ParseSet(expected.String())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	})
}
