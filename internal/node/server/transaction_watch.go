package server

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/session"
)

// watchSet holds the watched keys of a connection.
type watchSet struct {
	// revisions is indexed by the key. A value is nil until a WATCH has read it.
	revisions map[string][]byte
	size      int
	// refusedKeys holds those for which a WATCH has failed only because of an outage or a change of leader.
	refusedKeys map[string]struct{}
	// pendingCount is the number of unanswered WATCH requests.
	pendingCount int
	// pin is set on a node once a WATCH has succeeded.
	pin watchPin
}

// addKeys returns copies of keys.
func (w *watchSet) addKeys(keys [][]byte) (copies []string) {
	if w.revisions == nil {
		w.revisions, w.refusedKeys = map[string][]byte{}, map[string]struct{}{}
	}
	for index, key := range keys {
		copies = append(copies, string(key))
		if _, isWatched := w.revisions[copies[index]]; !isWatched {
			w.revisions[copies[index]] = nil
			w.size += len(key) + watchOverhead
		}
	}
	return copies
}

// hasFailedKey reports whether every WATCH of some key has failed. The client may not have awaited those errors.
func (w *watchSet) hasFailedKey() bool {
	for _, revision := range w.revisions {
		if revision == nil {
			return true
		}
	}
	return false
}

func (w *watchSet) addRefusedKeys(keys []string) {
	for _, key := range keys {
		if _, isWatched := w.revisions[key]; isWatched {
			w.refusedKeys[key] = struct{}{}
		}
	}
}

// dropUnrelatedWatches ends the refused watches of other slots than that of t. With them, t would get CROSSSLOT whenever WATCH
// succeeds, so they are those of an earlier user of a pooled connection.
func (t *transaction) dropUnrelatedWatches() {
	if len(t.watches.refusedKeys) == 0 {
		return
	}
	usedSlots := t.findUsedSlots()
	for key := range t.watches.refusedKeys {
		if len(usedSlots) > 0 && !usedSlots[slot.ComputeSlot([]byte(key))] {
			delete(t.watches.revisions, key)
		}
	}
}

// findUsedSlots returns the slots of the queued commands and of the successful watches.
func (t *transaction) findUsedSlots() map[int]bool {
	var keys [][]byte
	for key, revision := range t.watches.revisions {
		if revision != nil {
			keys = append(keys, []byte(key))
		}
	}
	// queueBatch reports any error.
	_ = visitBatchSteps(t.dataCommands, func(arguments [][]byte) error {
		command, err := resolveCommand(findCommand(arguments[0]), arguments)
		if err == nil {
			var stepKeys [][]byte
			stepKeys, err = command.keys.appendKeys(nil, arguments)
			keys = append(keys, stepKeys...)
		}
		return err
	})
	usedSlots := map[int]bool{}
	for _, key := range keys {
		usedSlots[slot.ComputeSlot(key)] = true
	}
	return usedSlots
}

// appendArguments appends each key and its revision. They are sorted, so that a session recognizes a resent request.
func (w *watchSet) appendArguments(arguments [][]byte) [][]byte {
	for _, key := range slices.Sorted(maps.Keys(w.revisions)) {
		arguments = append(arguments, []byte(key), w.revisions[key])
	}
	return arguments
}

// addWatchedKeys returns copies of keys. Each aborts the transaction until a WATCH has read its revision.
func (t *transaction) addWatchedKeys(keys [][]byte) ([]string, error) {
	copies := t.watches.addKeys(keys)
	if len(t.watches.revisions) > maxWatchedKeys || t.getSize() > maxTransactionSize {
		t.isAborted, t.watches.revisions, t.watches.refusedKeys, t.watches.size = true, nil, nil, 0
		return nil, errTransactionSize
	}
	return copies, nil
}

func runWatch(c *connection, arguments [][]byte) error {
	t := c.ensureTransaction()
	watches := &t.watches
	keys, err := t.addWatchedKeys(arguments[1:])
	if err != nil {
		return err
	}
	arguments[0] = []byte("REVISION")
	if err = c.locateKeys(commandsByName["revision"], arguments); err != nil {
		return err
	}
	keySlot := c.server.request.Slot
	c.server.request.FilterReply = func(output, reply []byte) []byte {
		watches.pendingCount--
		revisions, _, _ := resp.ParseReply(reply)
		if revisions.Kind != resp.KindArray {
			if isRetryableRefusal(reply) && (c.node == nil || c.node.server.slots.Contains(keySlot)) {
				watches.addRefusedKeys(keys)
			}
			return c.appendWatchError(output, reply)
		}
		for _, key := range keys {
			revision := revisions.PopElement().Bytes
			if first, isWatched := watches.revisions[key]; isWatched && first == nil {
				watches.revisions[key] = slices.Clone(revision)
			}
		}
		if c.node != nil && !watches.pin.isActive {
			watches.pin = watchPin{isActive: true, slot: keySlot, startTime: time.Now()}
		}
		return resp.AppendSimpleString(output, "OK")
	}
	watches.pendingCount++
	if err = c.session.QueueRequest(&c.server.request); err != nil {
		watches.pendingCount--
	}
	return err
}

// appendWatchError replaces the codes after which a library with IgnoresLastWatchRedirect would use up an attempt.
func (c *connection) appendWatchError(output, reply []byte) []byte {
	if c.node == nil || !c.node.GetLibrary().IgnoresLastWatchRedirect || !isRetryableRefusal(reply) || bytes.HasPrefix(reply, []byte("-MOVED ")) {
		return append(output, reply...)
	}
	_, cause, _ := bytes.Cut(reply, []byte(" "))
	return append(append(output, "-"+session.ApplicationRetryPrefix...), cause...)
}

// maxRefusedPrefixSize exceeds the size of the two longest headers and the name WATCH.
const maxRefusedPrefixSize = 64

// detectRefusedWatch takes each part of a request that the parser has refused. If that is a WATCH, its transaction must not run unconditionally.
func (c *connection) detectRefusedWatch(part []byte) {
	if c.refusedPrefix = append(c.refusedPrefix, part[:min(len(part), maxRefusedPrefixSize-len(c.refusedPrefix))]...); c.parser.IsDiscarding() {
		return
	}
	if mayBeginWithWatch(c.refusedPrefix) {
		c.ensureTransaction().isAborted = true
	}
	c.refusedPrefix = nil
}

// mayBeginWithWatch takes a prefix of a request.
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
