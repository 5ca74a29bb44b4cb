package raft

import "fmt"

// timeline holds a value that log entries replace: the one in effect at the base of the log, then
// each later one. It is never empty.
type timeline[T any] []indexedValue[T]

type indexedValue[T any] struct {
	index Index
	term  Term
	value T
}

// findOffset returns the offset of the value in effect at index.
func (t timeline[T]) findOffset(index Index) int {
	offset := len(t) - 1
	for t[offset].index > index {
		offset--
	}
	return offset
}

func (t timeline[T]) getValueAt(index Index) T { return t[t.findOffset(index)].value }

func (t timeline[T]) getNewest() *indexedValue[T] { return &t[len(t)-1] }

func (t timeline[T]) truncateAfter(index Index) timeline[T] { return t[:t.findOffset(index)+1] }

// dropBefore drops the values that are no longer in effect at index.
func (t timeline[T]) dropBefore(index Index) timeline[T] { return t[t.findOffset(index):] }

// appendDecoded appends the value in entry, which ReadEntries has validated.
func (t timeline[T]) appendDecoded(entry *Entry, decode func([]byte) (T, error)) timeline[T] {
	value, err := decode(entry.Data)
	if err != nil {
		panic(fmt.Sprintf("the entry at index %d passed validation but does not decode: %v", entry.Index, err))
	}
	return append(t, indexedValue[T]{entry.Index, entry.Term, value})
}
