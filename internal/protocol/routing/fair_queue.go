package routing

import "github.com/bellhaven-pay/leasekv/internal/sys/fifo"

// fairQueue keeps the order of each sender's requests, and yields those of different senders in rotation. So a request
// waits for one request of each other sender, however long their backlogs are. The zero value is empty.
type fairQueue[P any] struct {
	// bySender and rotation hold the same queues, none of which is empty.
	bySender map[uint32]*fifo.Queue[Request[P]]
	rotation fifo.Queue[*fifo.Queue[Request[P]]]
	// spare queues are empty.
	spare  []*fifo.Queue[Request[P]]
	length int
}

// maxSpareQueueCount bounds the memory that a past overload retains.
const maxSpareQueueCount = 4

func (q *fairQueue[P]) pushRequest(request Request[P]) {
	queue := q.bySender[request.Sender]
	if queue == nil {
		if last := len(q.spare) - 1; last >= 0 {
			queue, q.spare = q.spare[last], q.spare[:last]
		} else {
			queue = new(fifo.Queue[Request[P]])
		}
		if q.bySender == nil {
			q.bySender = map[uint32]*fifo.Queue[Request[P]]{}
		}
		q.bySender[request.Sender] = queue
		q.rotation.Push(queue)
	}
	queue.Push(request)
	q.length++
}

// popRequest requires a length above 0.
func (q *fairQueue[P]) popRequest() Request[P] {
	queue := q.rotation.Pop()
	request := queue.Pop()
	q.length--
	q.endTurn(request.Sender, queue)
	return request
}

func (q *fairQueue[P]) endTurn(sender uint32, queue *fifo.Queue[Request[P]]) {
	if queue.GetLength() > 0 {
		q.rotation.Push(queue)
		return
	}
	if delete(q.bySender, sender); len(q.spare) < maxSpareQueueCount {
		q.spare = append(q.spare, queue)
	}
}

// trimQueues passes each sender's queue to trim, which may only remove requests from it.
func (q *fairQueue[P]) trimQueues(trim func(*fifo.Queue[Request[P]])) {
	for range q.rotation.GetLength() {
		queue := q.rotation.Pop()
		sender, previousLength := queue.Peek().Sender, queue.GetLength()
		trim(queue)
		q.length -= previousLength - queue.GetLength()
		q.endTurn(sender, queue)
	}
}
