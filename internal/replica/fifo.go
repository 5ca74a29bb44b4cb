package replica

// fifo is a queue that reuses its memory.
type fifo[T any] struct {
	elements []T
	head     int
}

func (f *fifo[T]) getLength() int { return len(f.elements) - f.head }

func (f *fifo[T]) push(element T) {
	if len(f.elements) == cap(f.elements) && f.head >= f.getLength() {
		length := copy(f.elements, f.elements[f.head:])
		clear(f.elements[length:])
		f.elements, f.head = f.elements[:length], 0
	}
	f.elements = append(f.elements, element)
}

// peek returns the oldest element, or nil. The pointer is valid until the next push or pop.
func (f *fifo[T]) peek() *T {
	if f.getLength() == 0 {
		return nil
	}
	return &f.elements[f.head]
}

func (f *fifo[T]) pop() T {
	var element T
	element, f.elements[f.head] = f.elements[f.head], element
	f.head++
	return element
}
