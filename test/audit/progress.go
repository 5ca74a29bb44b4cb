package main

import (
	"fmt"
	"sync"
	"time"
)

const readerKind, writerKind, ruledKind = "reader", "writer", "user with rules"

// loadClient is one kind of client of one path and one shardRecord.
type loadClient struct {
	recordIndex int
	path        path
	kind        string
}

// progress shows a client that stays without answers while the others hide that from P5.
type progress struct {
	mutex sync.Mutex
	// lastStarts has the send time of each client's last answered pipeline.
	lastStarts    map[loadClient]instant
	longestDebits map[path]time.Duration
}

func (p *progress) recordAnswer(c loadClient, period span) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.lastStarts[c] = period.start; c.kind == writerKind {
		p.longestDebits[c.path] = max(p.longestDebits[c.path], (period.end - period.start).Round(time.Millisecond))
	}
}

// findStalledClient describes a client that has had no answer to a pipeline sent after start, or returns "".
func (p *progress) findStalledClient(start instant) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for c, lastStart := range p.lastStarts {
		if lastStart < start {
			return fmt.Sprintf("%+v sent its last answered pipeline at %v", c, lastStart)
		}
	}
	return ""
}

// takeLongestDebits returns the longest times until a debit's reply since the previous call.
func (p *progress) takeLongestDebits() map[path]time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	longestDebits := p.longestDebits
	p.longestDebits = map[path]time.Duration{}
	return longestDebits
}
