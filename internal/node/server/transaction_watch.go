package server

import (
	"bytes"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// watchSet holds the watched keys of a connection.
type watchSet struct {
	// revisions is indexed by the key. A value is nil until it has been read, and then fails the transaction.
	revisions map[string][]byte
	size      int
	// pendingCount is the number of unanswered WATCH requests.
	pendingCount int
}

// addKeys returns the indexes of the keys that were not watched yet. The others keep their first revision.
func (w *watchSet) addKeys(keys [][]byte) map[int]string {
	if w.revisions == nil {
		w.revisions = map[string][]byte{}
	}
	added := map[int]string{}
	for index, key := range keys {
		if _, isWatched := w.revisions[string(key)]; !isWatched {
			added[index] = string(key)
			w.revisions[added[index]] = nil
			w.size += len(key) + watchOverhead
		}
	}
	return added
}

func (w *watchSet) removeKeys(added map[int]string) {
	for _, key := range added {
		delete(w.revisions, key)
		w.size -= len(key) + watchOverhead
	}
}

// appendArguments appends each key and its revision. They are sorted, so that a session recognizes a resent request.
func (w *watchSet) appendArguments(arguments [][]byte) [][]byte {
	for _, key := range slices.Sorted(maps.Keys(w.revisions)) {
		arguments = append(arguments, []byte(key), w.revisions[key])
	}
	return arguments
}

func runWatch(c *connection, arguments [][]byte) (err error) {
	t := c.ensureTransaction()
	watches, requestCount := &t.watches, c.requestCount
	added := watches.addKeys(arguments[1:])
	// As in Redis, a failed WATCH watches nothing. But a client that has sent more may not have seen the error,
	// and its transaction must not run unconditionally.
	failWatch := func() {
		watches.removeKeys(added)
		t.isAborted = t.isAborted || c.requestCount > requestCount || c.hasInputAfterRequest
	}
	arguments[0] = []byte("REVISION")
	if err = c.locateKeys(commandsByName["revision"], arguments); err == nil && (len(watches.revisions) > maxWatchedKeys || t.getSize() > maxTransactionSize) {
		err = errTransactionSize
	}
	c.server.request.FilterReply = func(output, reply []byte) []byte {
		watches.pendingCount--
		revisions, _, _ := resp.ParseReply(reply)
		if revisions.Kind != resp.KindArray {
			failWatch()
			return append(output, reply...)
		}
		for index := range revisions.Count {
			revision := revisions.PopElement().Bytes
			if key, isAdded := added[index]; isAdded {
				watches.revisions[key] = slices.Clone(revision)
			}
		}
		return resp.AppendSimpleString(output, "OK")
	}
	if watches.pendingCount++; err == nil {
		err = c.session.QueueRequest(&c.server.request)
	}
	if err != nil {
		watches.pendingCount--
		failWatch()
	}
	return err
}

// mayBeginWithWatch takes a request that the parser has refused, possibly before its name has arrived.
func mayBeginWithWatch(input []byte) bool {
	for field := range bytes.FieldsSeq(input) {
		if field[0] != '*' && field[0] != '$' {
			return len(field) <= len("watch") && isKeyword(field, "watch"[:len(field)])
		}
	}
	return true
}

func answerUnwatch(c *connection, output []byte, arguments [][]byte) ([]byte, error) {
	c.transaction = nil
	return answerOK(c, output, arguments)
}

func readRevisions(output []byte, state *kv.State, r *session.Request) []byte {
	if !state.IsTrackingChanges() {
		return resp.AppendError(output, "ERR unsupported feature version: WATCH needs release 0.4.0 or later on all members of the shard")
	}
	var buffer [kv.MaxRevisionSize]byte
	output = resp.AppendArrayHeader(output, len(r.Arguments))
	for _, key := range r.Arguments {
		output = resp.AppendBulk(output, state.AppendRevision(buffer[:0], key))
	}
	return output
}
