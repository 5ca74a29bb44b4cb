package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type taggedSample struct {
	count    int
	isSet    bool
	name     string
	checksum Checksum
}

var sampleFields = TaggedFields[taggedSample]{
	NewUintField(1, 150, func(s *taggedSample) *int { return &s.count }),
	NewStringField(2, func(s *taggedSample) *string { return &s.name }),
	NewBoolField(3, func(s *taggedSample) *bool { return &s.isSet }),
	NewEncodedField(4, func(s *taggedSample) *Checksum { return &s.checksum }, AppendChecksum, (*Reader).ReadChecksum),
}

func decodeSample(fields TaggedFields[taggedSample], data string) (sample taggedSample, err error) {
	reader := NewReader([]byte(data))
	fields.ReadFields(&reader, &sample)
	return sample, reader.Finish()
}

func TestTaggedFieldsUseTheProtobufWireFormat(t *testing.T) {
	const encoded = "\x08\x96\x01\x12\x02ab\x18\x01\x22\x04\x07\x00\x00\x00"
	expected := taggedSample{count: 150, isSet: true, name: "ab", checksum: 7}
	require.Equal(t, encoded, string(sampleFields.AppendFields(nil, &expected)))
	require.Empty(t, sampleFields.AppendFields(nil, &taggedSample{}))
	actual, err := decodeSample(sampleFields, encoded)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	actual, err = decodeSample(sampleFields[2:3], encoded)
	require.NoError(t, err)
	require.Equal(t, taggedSample{isSet: true}, actual, "unknown fields are skipped")
}

func TestMalformedTaggedFieldsAreRejected(t *testing.T) {
	for name, data := range map[string]string{
		"above the limit": "\x08\x97\x01", "boolean 2": "\x18\x02", "truncated string": "\x12\x02a", "missing value": "\x08",
		"field number 0": "\x00\x00", "group": "\x2b", "short content": "\x22\x01\x07", "long content": "\x22\x05\x07\x00\x00\x00\x00",
	} {
		_, err := decodeSample(sampleFields, data)
		require.ErrorIs(t, err, ErrMalformed, name)
	}
}
