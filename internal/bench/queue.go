package bench

// queue is a first-in, first-out ring whose capacity is a power of two. The zero value is empty.
type queue[T any] struct {
	elements    []T
	head, count int
}

func (q *queue[T]) push(element T) {
	if q.count == len(q.elements) {
		grown := make([]T, max(2*q.count, 1))
		copy(grown[copy(grown, q.elements[q.head:]):], q.elements[:q.head])
		q.elements, q.head = grown, 0
	}
	q.elements[(q.head+q.count)&(len(q.elements)-1)] = element
	q.count++
}

// peek returns the oldest element, which is valid until the next push.
func (q *queue[T]) peek() *T { return &q.elements[q.head] }

// pop removes the oldest element, which is valid until the next push.
func (q *queue[T]) pop() *T {
	element := q.peek()
	q.head = (q.head + 1) & (len(q.elements) - 1)
	if q.count--; q.count == 0 {
		q.head = 0 // keeps a mostly empty queue in the cache
	}
	return element
}
