package server

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// XREAD runs in rounds of one FEEDREAD for each stream, so it has the order, the routing and the linearizability of any read, on
// a node and on a gateway. With BLOCK, rounds repeat until one finds entries. The connection meanwhile accepts no other request.

const (
	maxStreamCount = 1024
	// maxStreamReplySize is the size from which a reply omits further streams, as it does while memory is scarce.
	maxStreamReplySize = 8 << 20
	// minRoundInterval lets the records of several log entries share a reply.
	minRoundInterval = 20 * time.Millisecond
	// A gateway polls, up to maxGatewayRoundInterval. A node sees new records, and polls only to notice that it no longer leads.
	maxGatewayRoundInterval = 80 * time.Millisecond
	nodeRoundInterval       = 500 * time.Millisecond
	// endlessBlock stands for BLOCK 0.
	endlessBlock = 100 * 365 * 24 * time.Hour
)

var errStreamReadEnded = codedError("TRYAGAIN the server is closing this connection: resend XREAD on another")

// streamRead is an unanswered XREAD.
type streamRead struct {
	connection    *connection
	keys, cursors [][]byte
	count         []byte
	// blockDuration is 0 without BLOCK.
	blockDuration        time.Duration
	startTime, roundTime time.Time
	timer                *eventloop.Timer

	// These describe the round in progress. streams holds streamCount elements of the reply.
	pendingCount, streamCount int
	streams, failure          []byte
}

// findStreamKeys returns the keys of XREAD, and their index in arguments. As many cursors follow them.
func findStreamKeys(arguments [][]byte) (keys [][]byte, first int, err error) {
	first = 1 + slices.IndexFunc(arguments, func(argument []byte) bool { return isKeyword(argument, "streams") })
	switch count := len(arguments) - first; {
	case first == 0:
		return nil, 0, errSyntax
	case count == 0 || count%2 != 0:
		return nil, 0, errors.New("unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified")
	case count/2 > maxStreamCount:
		return nil, 0, fmt.Errorf("%w: XREAD names %d streams, the maximum is %d", resp.ErrLimit, count/2, maxStreamCount)
	default:
		return arguments[first:][:count/2], first, nil
	}
}

// parseStreamRead keeps arguments.
func parseStreamRead(arguments [][]byte) (*streamRead, error) {
	keys, first, err := findStreamKeys(arguments)
	if err != nil {
		return nil, err
	}
	read := &streamRead{keys: keys, cursors: arguments[first+len(keys):], startTime: time.Now()}
	maxCount := int64(math.MaxInt64)
	for option := range slices.Chunk(arguments[1:first-1], 2) {
		isCount := isKeyword(option[0], "count")
		if len(option) < 2 || !isCount && !isKeyword(option[0], "block") {
			return nil, errSyntax
		}
		switch value, err := parseBoundedInteger(string(option[0]), option[1], 0, math.MaxInt64); {
		case err != nil:
			return nil, err
		case isCount && value > 0:
			maxCount = value
		case isCount:
		case value == 0 || value > endlessBlock.Milliseconds():
			read.blockDuration = endlessBlock
		default:
			read.blockDuration = time.Duration(value) * time.Millisecond
		}
	}
	read.count = strconv.AppendInt(nil, maxCount, 10)
	for _, cursor := range read.cursors {
		if _, err := parseFeedCursor(cursor, kv.FeedID{}); err != nil {
			return nil, err
		}
	}
	return read, nil
}

func runStreamRead(c *connection, arguments [][]byte) error {
	read, err := parseStreamRead(cloneArguments(arguments))
	if err != nil {
		return err
	}
	if _, err := findSlot(read.keys); err != nil && (c.node != nil || !errors.Is(err, ErrCrossSlot)) {
		return err
	}
	read.connection, read.timer, c.streamRead = c, c.socket.GetLoop().NewTimer(read.handleTimer), read
	read.startRound()
	return nil
}

func (r *streamRead) startRound() {
	r.pendingCount, r.roundTime = len(r.keys), time.Now()
	for index, key := range r.keys {
		filter := func(output, reply []byte) []byte { return r.addPage(output, index, reply) }
		if err := r.connection.queueFeedRead([][]byte{[]byte("FEEDREAD"), key, r.cursors[index], r.count, []byte("FIELDS")}, filter); err != nil {
			r.connection.addReply(filter(nil, appendError(nil, err)))
		}
	}
}

// addPage takes the reply to the FEEDREAD of one stream. After the last one, it appends the reply to XREAD unless that blocks.
func (r *streamRead) addPage(output []byte, index int, encoded []byte) []byte {
	version := r.connection.version
	if page, _, _ := resp.ParseReply(encoded); page.Kind != resp.KindArray {
		r.failure = append(r.failure[:0], encoded...)
	} else if cursor, _ := page.PopElement(), page.PopElement(); string(page.Bytes) == "*0\r\n" {
		r.cursors[index] = slices.Clone(cursor.Bytes)
	} else if r.streamCount == 0 || len(r.streams) < maxStreamReplySize && !r.connection.server.isMemoryScarce() {
		if r.streamCount++; version == resp.Version2 {
			r.streams = resp.AppendArrayHeader(r.streams, 2)
		}
		r.streams = append(resp.AppendBulk(r.streams, r.keys[index]), page.Bytes...)
	}
	switch r.pendingCount--; {
	case r.pendingCount > 0:
		return output
	case r.failure != nil:
		output = append(output, r.failure...)
	case r.streamCount > 0 && version == resp.Version2:
		output = append(resp.AppendArrayHeader(output, r.streamCount), r.streams...)
	case r.streamCount > 0:
		output = append(resp.AppendMapHeader(output, version, r.streamCount), r.streams...)
	case time.Since(r.startTime) < r.blockDuration:
		r.awaitRecords()
		return output
	default:
		output = resp.AppendNullArray(output, version)
	}
	r.connection.streamRead, r.streams = nil, nil
	return output
}

func (r *streamRead) awaitRecords() {
	interval := min(max(time.Since(r.startTime)/4, minRoundInterval), maxGatewayRoundInterval)
	if node := r.connection.node; node != nil {
		if interval = nodeRoundInterval; node.server.feed.waits == nil {
			node.server.feed.waits = map[*streamRead]struct{}{}
		}
		node.server.feed.waits[r] = struct{}{}
	}
	r.scheduleRound(interval)
}

// scheduleRound sets the timer to interval after the last round, or to the end of BLOCK.
func (r *streamRead) scheduleRound(interval time.Duration) {
	r.timer.Reset(max(min(interval-time.Since(r.roundTime), r.blockDuration-time.Since(r.startTime)), 0))
}

// isBlocked reports whether r waits for its next round.
func (r *streamRead) isBlocked() bool { return r.timer != nil && r.pendingCount == 0 }

// encodeRequest returns an XREAD that continues r, which is blocked, so its cursors are resolved.
func (r *streamRead) encodeRequest() []byte {
	remaining := strconv.AppendInt(nil, max((r.blockDuration-time.Since(r.startTime)).Milliseconds(), 0)+1, 10)
	options := [][]byte{[]byte("XREAD"), []byte("COUNT"), r.count, []byte("BLOCK"), remaining, []byte("STREAMS")}
	return resp.AppendCommand(nil, slices.Concat(options, r.keys, r.cursors)...)
}

// getSize returns the memory of the collected pages. r may be nil.
func (r *streamRead) getSize() int {
	if r == nil {
		return 0
	}
	return cap(r.streams)
}

func (r *streamRead) handleTimer() {
	c := r.connection
	if c.node != nil {
		delete(c.node.server.feed.waits, r)
	}
	switch {
	case c.session.IsClosed():
		return
	case c.isEnding || c.isPaused && c.socket.HasRemoteClosed(): // A null would claim that BLOCK has elapsed.
		c.streamRead = nil
		c.addReply(appendError(nil, errStreamReadEnded))
	case c.isLeaving(): // The successor runs the next round.
		r.timer.Reset(minRoundInterval)
	default:
		c.session.RestartTimeout()
		r.startRound()
	}
	c.advanceQueue()
}

// wakeStreamReads starts the next round of the blocked XREADs if the feed has grown.
func (f *nodeFeed) wakeStreamReads() {
	previousEnd := f.end
	for read := range f.waits {
		if f.end = read.connection.node.server.replica.GetState().GetFeedEnd(); f.end == previousEnd {
			return
		}
		read.scheduleRound(minRoundInterval)
		delete(f.waits, read)
	}
}
