// Package prefetch loads scattered objects into the CPU's cache ahead of their use. Their misses then overlap with
// each other and with the present work, whereas following their pointers takes one miss after the other.
package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

const (
	lineSize = 64
	// maxSpanCount makes a List two cache lines long.
	maxSpanCount = 16
)

// List holds addresses, and keeps no object alive. Prefetching memory that has been freed has no effect on the program.
type List struct {
	// Each span is the address of a cache line, plus the number of lines from there. The first 0 ends the list.
	spans [maxSpanCount]uintptr
}

// AddObject adds what pointer refers to. It recurses into the fields of the given names, which may be unexported, and for
// a slice adds only the first line. It ignores what does not fit in the list.
func (l *List) AddObject(pointer any, fieldNames ...string) {
	l.addValue(reflect.ValueOf(pointer), fieldNames)
}

func (l *List) addValue(value reflect.Value, fieldNames []string) {
	switch kind := value.Kind(); {
	case kind == reflect.Interface:
		l.addValue(value.Elem(), fieldNames)
	case kind == reflect.Pointer && !value.IsNil():
		if l.addSpan(value.Pointer(), value.Type().Elem().Size()) {
			l.addValue(value.Elem(), fieldNames)
		}
	case kind == reflect.Slice && value.Cap() > 0:
		l.addSpan(value.Pointer(), 1)
	case kind == reflect.Struct:
		for _, name := range fieldNames {
			l.addValue(value.FieldByName(name), fieldNames)
		}
	}
}

func (l *List) addSpan(address, size uintptr) (isAdded bool) {
	index := slices.Index(l.spans[:], 0)
	if index >= 0 {
		offset := address % lineSize
		l.spans[index] = address - offset + min((offset+max(size, 1)+lineSize-1)/lineSize, lineSize-1)
	}
	return index >= 0
}

// CountLines returns the number of cache lines that LoadObjects requests.
func (l *List) CountLines() (lineCount int) {
	for _, span := range l.spans {
		lineCount += int(span % lineSize)
	}
	return lineCount
}

// LoadList starts to load l itself, which may be nil.
func (l *List) LoadList() {
	if l != nil {
		loadLines(uintptr(unsafe.Pointer(l)), unsafe.Sizeof(*l)/lineSize)
	}
}

// LoadObjects starts to load the objects of l, which may be nil.
func (l *List) LoadObjects() {
	for index := 0; l != nil && index < maxSpanCount && l.spans[index] != 0; index++ {
		span := l.spans[index]
		loadLines(span-span%lineSize, span%lineSize)
	}
}
