package wire

import "google.golang.org/protobuf/encoding/protowire"

// TaggedField describes one optional field of T in the protobuf wire format. A field with the zero
// value is not encoded, so a reader cannot tell it from a field that the sender does not know.
type TaggedField[T any] struct {
	tag         uint64
	appendField func(buffer []byte, value *T) []byte
	setField    func(value *T, content fieldContent) (isValid bool)
}

// fieldContent is the value of a field of either wire type.
type fieldContent struct {
	integer uint64
	data    []byte
}

// TaggedFields lists the optional fields of T. A field number is never reused.
type TaggedFields[T any] []TaggedField[T]

// NewUintField describes an integer field. A value above limit is malformed.
func NewUintField[T any, V ~uint8 | ~uint32 | ~uint64 | ~int | ~int64](number protowire.Number, limit V, getField func(*T) *V) TaggedField[T] {
	return newField(number, protowire.VarintType, getField, AppendUint[V], func(content fieldContent) (V, bool) {
		return V(content.integer), content.integer <= uint64(limit)
	})
}

// NewBoolField describes a boolean field.
func NewBoolField[T any](number protowire.Number, getField func(*T) *bool) TaggedField[T] {
	return newField(number, protowire.VarintType, getField, AppendBool, func(content fieldContent) (bool, bool) {
		return content.integer == 1, content.integer <= 1
	})
}

// NewStringField describes a string field, which may hold any bytes.
func NewStringField[T any, V ~string](number protowire.Number, getField func(*T) *V) TaggedField[T] {
	return newField(number, protowire.BytesType, getField, AppendBytes[V], func(content fieldContent) (V, bool) { return V(content.data), true })
}

// NewEncodedField describes a field whose type has an encoding of its own.
func NewEncodedField[T any, V comparable](number protowire.Number, getField func(*T) *V, appendValue func([]byte, V) []byte, readValue func(*Reader) V) TaggedField[T] {
	appendDelimited := func(buffer []byte, value V) []byte { return AppendBytes(buffer, appendValue(nil, value)) }
	return newField(number, protowire.BytesType, getField, appendDelimited, func(content fieldContent) (V, bool) {
		reader := NewReader(content.data)
		value := readValue(&reader)
		return value, reader.Finish() == nil
	})
}

func newField[T any, V comparable](number protowire.Number, wireType protowire.Type, getField func(*T) *V, appendValue func([]byte, V) []byte, decodeValue func(fieldContent) (V, bool)) TaggedField[T] {
	tag := protowire.EncodeTag(number, wireType)
	return TaggedField[T]{
		tag: tag,
		appendField: func(buffer []byte, value *T) []byte {
			var zero V
			if field := *getField(value); field != zero {
				return appendValue(AppendUint(buffer, tag), field)
			}
			return buffer
		},
		setField: func(value *T, content fieldContent) (isValid bool) {
			*getField(value), isValid = decodeValue(content)
			return isValid
		},
	}
}

// AppendFields appends the fields of value that are not zero.
func (fields TaggedFields[T]) AppendFields(buffer []byte, value *T) []byte {
	for index := range fields {
		buffer = fields[index].appendField(buffer, value)
	}
	return buffer
}

// ReadFields reads the rest of reader into value, and skips the fields that a later release has added.
func (fields TaggedFields[T]) ReadFields(reader *Reader, value *T) {
	for reader.Len() > 0 {
		var content fieldContent
		tag := reader.ReadUint()
		number, wireType := protowire.DecodeTag(tag)
		switch {
		case !number.IsValid():
			reader.Fail("tag %d has an invalid field number", tag)
		case wireType == protowire.VarintType:
			content.integer = reader.ReadUint()
		case wireType == protowire.BytesType:
			content.data = reader.ReadBytes()
		default:
			reader.Fail("field %d has the unsupported wire type %d", number, wireType)
		}
		for index := range fields {
			if fields[index].tag == tag && !fields[index].setField(value, content) {
				reader.Fail("field %d has an invalid value", number)
			}
		}
	}
}
