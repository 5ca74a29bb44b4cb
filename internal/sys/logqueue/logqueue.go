// Package logqueue keeps a reader of the log that has stalled from blocking the process.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// maxQueueSize bounds the bytes that wait for the output.
const maxQueueSize = 1 << 20

// Writer passes lines to an output on another goroutine. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex        sync.Mutex
	queue        []byte
	droppedCount int
	// done is closed when the goroutine has emptied the queue. It is nil while none runs.
	done chan struct{}
}

// NewWriter returns a Writer for output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: output} }

// Write queues line, or drops it if the queue is full. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue)+len(line) > maxQueueSize {
		w.droppedCount++
	} else {
		w.queue = append(w.queue, line...)
	}
	if w.done == nil {
		w.done = make(chan struct{})
		go w.drainQueue()
	}
	return len(line), nil
}

func (w *Writer) drainQueue() {
	for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
		_, _ = w.output.Write(lines) // A failure of the log has nowhere to be reported.
	}
}

func (w *Writer) takeLines() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.queue
	if w.droppedCount > 0 {
		lines = fmt.Appendf(lines, "level=WARN msg=\"log lines were dropped while the output was blocked\" count=%d\n", w.droppedCount)
	}
	if w.queue, w.droppedCount = nil, 0; len(lines) == 0 {
		close(w.done)
		w.done = nil
	}
	return lines
}

// WaitUntilEmpty waits until the queued lines are written, for at most timeout.
func (w *Writer) WaitUntilEmpty(timeout time.Duration) {
	w.mutex.Lock()
	done := w.done
	w.mutex.Unlock()
	if done == nil {
		return
	}
	select {
	case <-done:
	case <-time.After(timeout):
	}
}
