package server

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/feedtext"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

const (
	// maxFeedPageSize ends a reply, so that formatting it delays other requests by about a tenth of a millisecond.
	maxFeedPageSize = 64 << 10
	// feedFormattingFactor is the time to format a byte, as a multiple of the time to copy it.
	feedFormattingFactor = 8
)

// feedReadCommand is the read that FEEDREAD and XREAD queue: FEEDREAD stream cursor count FIELDS|JSON|RAW.
var feedReadCommand = command{name: "feedread", keys: singleKey, read: readFeed, execution: session.Command{AppendRead: readFeed, Cost: errorCost}}

// nodeFeed is what a node's server knows of its shard's feed. It is zero on a gateway.
type nodeFeed struct {
	// prefix is that of the stream keys. It was computed in term, because the incarnation changes only with the term.
	prefix []byte
	term   raft.Term
	// waits holds the blocked XREADs that have reached end.
	waits map[*streamRead]struct{}
	end   kv.FeedID
}

func answerFeeds(c *connection, output []byte, _ [][]byte) ([]byte, error) {
	keys := c.server.backend.ListFeedKeys()
	if keys == nil {
		return nil, codedError("TRYAGAIN this server has not reached its cluster yet")
	}
	return resp.AppendCommand(output, keys...), nil
}

// ListFeedKeys implements Backend.
func (s *NodeServer) ListFeedKeys() []string {
	status := s.replica.GetStatus()
	if status.Term == 0 {
		return nil
	}
	return feedstream.ListKeys(status.GetHistory().Origin.String(), s.slotMap.FindShard)
}

func runFeedRead(c *connection, arguments [][]byte) error { return c.queueFeedRead(arguments, nil) }

// queueFeedRead takes the arguments of FEEDREAD, and DataRequest.FilterReply.
func (c *connection) queueFeedRead(arguments [][]byte, filterReply session.ReplyFilter) error {
	if err := c.locateKeys(&feedReadCommand, arguments); err != nil {
		return err
	}
	if c.node != nil && c.node.server.slots.Contains(c.server.request.Slot) && !c.node.server.mayOwnStream(arguments[1]) {
		return codedError(fmt.Sprintf("%s key %s is not the feed of shard %d of this cluster: FEEDS lists the stream keys, and there are no other streams",
			feedstream.CodeStream, quoteArgument(arguments[1]), c.node.server.self.shard))
	}
	c.server.request.FilterReply = filterReply
	return c.session.QueueRequest(&c.server.request)
}

// mayOwnStream is true for any key on a node that has yet to learn its incarnation.
func (s *NodeServer) mayOwnStream(key []byte) bool {
	if term := s.replica.GetRoute().Term; term != s.feed.term {
		status := s.replica.GetStatus()
		s.feed.term, s.feed.prefix = term, []byte(feedstream.FormatPrefix(status.GetHistory().Origin.String(), s.self.shard))
	}
	return bytes.HasPrefix(key, s.feed.prefix)
}

// feedPage collects the entries of one reply.
type feedPage struct {
	entries, text []byte
	entryCount    int64
	record        kv.FeedRecord
	formatter     feedtext.FieldFormatter
}

var feedPagePool = sync.Pool{New: func() any { return new(feedPage) }}

// addEntry adds the ID and the record in format.
func (p *feedPage) addEntry(id kv.FeedID, encoded, format []byte) error {
	p.entryCount++
	if p.entries = appendFeedID(resp.AppendArrayHeader(p.entries, 2), id); isKeyword(format, "raw") {
		p.entries = resp.AppendBulk(p.entries, encoded)
		return nil
	}
	if err := p.record.DecodeRecord(id, encoded); err != nil {
		return fmt.Errorf("feed record %v: %w", id, err)
	}
	if isKeyword(format, "json") {
		p.text = feedtext.AppendJSON(p.text[:0], &p.record)
		p.entries = resp.AppendBulk(p.entries, p.text)
	} else {
		p.entries = p.formatter.AppendFields(p.entries, &p.record)
	}
	return nil
}

func appendFeedID(output []byte, id kv.FeedID) []byte {
	return resp.AppendBulk(output, id.AppendID(make([]byte, 0, 41)))
}

// parseFeedCursor returns end for $.
func parseFeedCursor(argument []byte, end kv.FeedID) (kv.FeedID, error) {
	if string(argument) == "$" {
		return end, nil
	}
	return kv.ParseFeedID(string(argument))
}

// collectEntries takes the arguments of FEEDREAD after the stream, and returns the cursor after the page.
func (p *feedPage) collectEntries(state *kv.State, arguments [][]byte) (cursor kv.FeedID, err error) {
	p.entries, p.entryCount = p.entries[:0], 0
	if cursor, err = parseFeedCursor(arguments[0], state.GetFeedEnd()); err != nil {
		return cursor, err
	}
	maxCount, err := parseBoundedInteger("count", arguments[1], 1, math.MaxInt64)
	if err != nil {
		return cursor, err
	}
	format := arguments[2]
	if !isKeyword(format, "fields") && !isKeyword(format, "json") && !isKeyword(format, "raw") {
		return cursor, fmt.Errorf("format %s must be FIELDS, JSON or RAW", quoteArgument(format))
	}
	cursorErr := state.ReadFeed(cursor, func(id kv.FeedID, encoded []byte) bool {
		cursor, err = id, p.addEntry(id, encoded, format)
		return err == nil && p.entryCount < maxCount && len(p.entries) < maxFeedPageSize
	})
	switch {
	case errors.Is(cursorErr, kv.ErrFeedTrimmed):
		err = codedError(feedstream.CodeTrimmed + " " + cursorErr.Error())
	case cursorErr != nil:
		err = codedError(feedstream.CodeHistory + " " + cursorErr.Error())
	}
	return cursor, err
}

// readFeed appends the cursor after the entries, the cursor after the last record of the feed, and the entries.
func readFeed(output []byte, state *kv.State, r *session.Request) []byte {
	if !state.IsTrackingChanges() && !state.IsFeedActive() {
		return resp.AppendError(output, "ERR unsupported feature version: the feed begins once all members of the shard run release 0.4.0 or later")
	}
	page := feedPagePool.Get().(*feedPage)
	if cursor, err := page.collectEntries(state, r.Arguments[1:]); err != nil {
		output = appendError(output, err)
	} else {
		if cursor == kv.FeedOldest { // The feed is empty, and the next read must not skip trimmed records.
			cursor = kv.FeedBeginning
		}
		output = appendFeedID(appendFeedID(resp.AppendArrayHeader(output, 3), cursor), state.GetFeedEnd())
		output = append(resp.AppendArrayHeader(output, int(page.entryCount)), page.entries...)
	}
	if r.ExtraCost = feedFormattingFactor * len(page.entries); cap(page.entries) <= 4*maxFeedPageSize {
		feedPagePool.Put(page)
	}
	return output
}
