package kv

// KeyType is the result of the command TYPE.
type KeyType uint8

// Each type but TypeNone is a valueType plus 1.
const (
	TypeNone KeyType = iota
	TypeString
	TypeHash
)

func (t KeyType) String() string { return [...]string{"none", "string", "hash"}[t] }

func (r *keyRecord) getValueType() valueType { return valueType(r.descriptor / attributeSizeLimit) }

func (t valueType) getKeyType() KeyType { return KeyType(t) + 1 }

func (l *keyLookup) getType() KeyType {
	if !l.isLive {
		return TypeNone
	}
	return l.record.getValueType().getKeyType()
}

// GetTypedValue is GetValue for a key of any type. The value of TypeHash is a Hash.
func (s *State) GetTypedValue(key []byte) ([]byte, KeyType) {
	lookup := s.keys.findKey(key)
	return s.keys.readValue(&lookup), lookup.getType()
}

// GetType takes a time that does not grow with the size of the value.
func (s *State) GetType(key []byte) KeyType {
	lookup := s.keys.findKey(key)
	return lookup.getType()
}

// GetType returns the type of a RecordKey.
func (r *Record) GetType() KeyType { return r.stored.getValueType().getKeyType() }
