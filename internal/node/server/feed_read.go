package server

import (
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/bellhaven-pay/leasekv/internal/protocol/feedstream"
	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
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

// feedReadCommand is the read that FEEDREAD and XREAD queue: FEEDREAD stream cursor count FIELDS|JSON|RAW [STATUS].
var feedReadCommand = command{name: "feedread", keys: singleKey}

// nodeFeed is what a node's server knows of its shard's feed. It is zero on a gateway.
type nodeFeed struct {
	// incarnation is that of the stream keys. It was read in term, because it changes only with the term.
	incarnation string
	term        raft.Term
	// retiredEnd is the end of the feed of the shard that had this number before, or kv.FeedBeginning.
	retiredEnd kv.FeedID
	execution  *session.Command
	// waits holds the blocked XREADs that have reached end.
	waits map[*streamRead]struct{}
	end   kv.FeedID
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
func (p *feedPage) collectEntries(stream kv.FeedStream, arguments [][]byte) (cursor kv.FeedID, err error) {
	p.entries, p.entryCount = p.entries[:0], 0
	if cursor, err = parseFeedCursor(arguments[0], stream.GetEnd()); err != nil {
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
	cursorErr := stream.ReadRecords(cursor, func(id kv.FeedID, encoded []byte) bool {
		cursor, err = id, p.addEntry(id, encoded, format)
		return err == nil && p.entryCount < maxCount && len(p.entries) < maxFeedPageSize
	})
	switch {
	case errors.Is(cursorErr, kv.ErrFeedTrimmed):
		err = codedError(feedstream.CodeTrimmed + " " + cursorErr.Error())
	case errors.Is(cursorErr, kv.ErrFeedUnknown):
		err = codedError(feedstream.CodeStream + " " + cursorErr.Error())
	case cursorErr != nil:
		err = codedError(feedstream.CodeHistory + " " + cursorErr.Error())
	}
	return cursor, err
}

// feedStatus describes a shard at the end of its feed.
type feedStatus struct {
	epochKey    uint64
	timestamp   kv.Timestamp
	servedSlots slot.Set
	// hasMoved is false if no slot has ever reached or left the shard.
	hasMoved bool
}

// hasStatusOption takes the arguments of FEEDREAD after its name.
func hasStatusOption(arguments [][]byte) bool { return len(arguments) > 4 }

// appendFeedPage appends the cursor after the entries, the cursor after the last record of the feed, and the entries.
// For RAW, the log time and the epoch key follow, which are 0 unless the shard runs. The option STATUS adds the rest of status.
func appendFeedPage(output []byte, stream kv.FeedStream, status feedStatus, r *session.Request) []byte {
	state := stream.State
	if state != nil && !state.IsTrackingChanges() && !state.IsFeedActive() {
		return resp.AppendError(output, "ERR unsupported feature version: the feed begins once all members of the shard run release 0.4.0 or later")
	}
	page := feedPagePool.Get().(*feedPage)
	if cursor, err := page.collectEntries(stream, r.Arguments[1:]); err != nil {
		output = appendError(output, err)
	} else {
		if cursor == kv.FeedOldest { // The feed is empty, and the next read must not skip trimmed records.
			cursor = stream.GetEnd()
		}
		extra, extraCount := status.encodeElements(stream.GetLogTime(), r.Arguments)
		output = appendFeedID(appendFeedID(resp.AppendArrayHeader(output, 3+extraCount), cursor), stream.GetEnd())
		output = append(append(resp.AppendArrayHeader(output, int(page.entryCount)), page.entries...), extra...)
	}
	if r.ExtraCost = feedFormattingFactor * len(page.entries); cap(page.entries) <= 4*maxFeedPageSize {
		feedPagePool.Put(page)
	}
	return output
}

// encodeElements returns what follows the entries in the reply to a FEEDREAD with arguments.
func (s *feedStatus) encodeElements(logTime raft.LogTime, arguments [][]byte) (encoded []byte, elementCount int) {
	if isKeyword(arguments[3], "raw") {
		encoded, elementCount = resp.AppendInteger(resp.AppendInteger(encoded, int64(logTime)), int64(s.epochKey)), 2
	}
	if !hasStatusOption(arguments) {
		return encoded, elementCount
	}
	var hasMoved int64
	if s.hasMoved {
		hasMoved = 1
	}
	return resp.AppendInteger(resp.AppendBulk(resp.AppendInteger(encoded, int64(s.timestamp)), s.servedSlots.String()), hasMoved), elementCount + 3
}
