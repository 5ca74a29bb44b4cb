package client

// requestQueue is a FIFO ring buffer whose capacity is a power of two.
type requestQueue struct {
	elements []*request
	head     int
	count    int
}

func (q *requestQueue) push(element *request) {
	if q.count == len(q.elements) {
		grown := make([]*request, max(16, 2*q.count))
		copied := copy(grown, q.elements[q.head:])
		copy(grown[copied:], q.elements[:q.head])
		q.elements, q.head = grown, 0
	}
	q.elements[(q.head+q.count)&(len(q.elements)-1)] = element
	q.count++
}

// peek and pop require count > 0.
func (q *requestQueue) peek() *request { return q.elements[q.head] }

func (q *requestQueue) pop() *request {
	element := q.elements[q.head]
	q.elements[q.head] = nil
	q.head = (q.head + 1) & (len(q.elements) - 1)
	q.count--
	return element
}
