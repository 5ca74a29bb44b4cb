// Package fifo is a first-in, first-out queue that allocates only to grow.
package fifo

// Queue is a ring buffer whose capacity is a power of two. The zero value is empty.
type Queue[T any] struct {
	elements     []T
	head, length int
}

// GetLength returns the number of elements.
func (q *Queue[T]) GetLength() int { return q.length }

// Push appends element.
func (q *Queue[T]) Push(element T) {
	if q.length == len(q.elements) {
		grown := make([]T, max(16, 2*q.length))
		copiedCount := copy(grown, q.elements[q.head:])
		copy(grown[copiedCount:], q.elements[:q.head])
		q.elements, q.head = grown, 0
	}
	q.elements[(q.head+q.length)&(len(q.elements)-1)] = element
	q.length++
}

// Peek returns the oldest element, or nil. The pointer is valid until the next Push or Pop.
func (q *Queue[T]) Peek() *T {
	if q.length == 0 {
		return nil
	}
	return &q.elements[q.head]
}

// PeekAt is Peek for the element that index others precede. index must be less than GetLength.
func (q *Queue[T]) PeekAt(index int) *T { return &q.elements[(q.head+index)&(len(q.elements)-1)] }

// Pop removes and returns the oldest element. It panics if there is none.
func (q *Queue[T]) Pop() (element T) {
	oldest := q.Peek()
	element, *oldest = *oldest, element
	q.head = (q.head + 1) & (len(q.elements) - 1)
	if q.length--; q.length == 0 {
		q.head = 0 // This keeps a mostly empty queue in the cache.
	}
	return element
}
