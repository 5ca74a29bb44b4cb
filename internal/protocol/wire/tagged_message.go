package wire

import "google.golang.org/protobuf/encoding/protowire"

// NewMessageField describes a field that has tagged fields of its own.
func NewMessageField[T, V any](number protowire.Number, getField func(*T) *V, fields TaggedFields[V]) TaggedField[T] {
	tag := protowire.EncodeTag(number, protowire.BytesType)
	return TaggedField[T]{
		tag:         tag,
		appendField: func(buffer []byte, value *T) []byte { return fields.appendMessage(buffer, tag, getField(value)) },
		setField:    func(value *T, content fieldContent) bool { return fields.readMessage(content.data, getField(value)) },
	}
}

// NewRepeatedField is NewMessageField for a list.
func NewRepeatedField[T any, S ~[]V, V any](number protowire.Number, getField func(*T) *S, fields TaggedFields[V]) TaggedField[T] {
	tag := protowire.EncodeTag(number, protowire.BytesType)
	return TaggedField[T]{
		tag: tag,
		appendField: func(buffer []byte, value *T) []byte {
			list := *getField(value)
			for index := range list {
				buffer = fields.appendMessage(buffer, tag, &list[index])
			}
			return buffer
		},
		setField: func(value *T, content fieldContent) bool {
			var zero V
			list := getField(value)
			*list = append(*list, zero)
			return fields.readMessage(content.data, &(*list)[len(*list)-1])
		},
	}
}

func (fields TaggedFields[T]) appendMessage(buffer []byte, tag uint64, value *T) []byte {
	return AppendBytes(AppendUint(buffer, tag), fields.AppendFields(nil, value))
}

func (fields TaggedFields[T]) readMessage(data []byte, value *T) (isValid bool) {
	reader := NewReader(data)
	fields.ReadFields(&reader, value)
	return reader.Finish() == nil
}
