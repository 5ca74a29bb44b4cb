package kv

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	digitBits    = 4
	digitCount   = 1 << digitBits
	maxTrieDepth = 13
	// maxLeafSize is the number of holds above which a leaf is split, unless it has maxTrieDepth.
	maxLeafSize = 8
	// HoldCursorLimit exceeds every cursor of ListHolds. A float64 can hold it.
	HoldCursorLimit = 1 << (digitBits * maxTrieDepth)
)

// holdPosition orders the holds of one key. It is a prefix of the digest, and so is equal on all replicas and after any restore.
type holdPosition uint64

func (d requestDigest) getPosition() holdPosition {
	return holdPosition(binary.LittleEndian.Uint64(d[:]) % HoldCursorLimit)
}

// computeSpan returns the number of positions under a node at depth.
func computeSpan(depth int) holdPosition { return HoldCursorLimit >> (digitBits * depth) }

// getDigit returns the index of the child that holds p, of a branch at depth.
func (p holdPosition) getDigit(depth int) int { return int(p / computeSpan(depth+1) % digitCount) }

// holdTable stores the open holds of each key in a trie over their positions, so that one key's holds can be listed without
// a second index (journal/authorization.md). Each node is a record, whose key is the owning key, one byte for each digit of the
// path, and the depth. Most keys have only a root, which is a leaf.
//
// The value of a branch is the set of its children, as a little-endian uint16. A leaf has an expiry time, which is its earliest
// deadline, and a sequence of holdEntry. The time of the table stays 0: a hold ends only by a command.
type holdTable struct {
	keyTable
	holdCount int

	// These are reused by each call.
	nodeKey, oldLeaf, newLeaf []byte
	entries                   []holdEntry
	uuid                      [uuidSize]byte
	uuidText                  [uuidTextSize]byte
}

// childSet has one bit for each digit.
type childSet uint16

func (r *keyRecord) isBranch() bool { return r.expiry == noExpiry && len(r.value) == 2 }

func (r *keyRecord) getChildren() childSet { return childSet(binary.LittleEndian.Uint16(r.value)) }

// getOwner returns the key that owns the node with nodeKey.
func getOwner(nodeKey []byte) (owner []byte, isValid bool) {
	if len(nodeKey) == 0 || int(nodeKey[len(nodeKey)-1]) >= len(nodeKey) {
		return nil, false
	}
	return nodeKey[:len(nodeKey)-1-int(nodeKey[len(nodeKey)-1])], true
}

// readEntries returns the holds of node. They are valid until the next call of a method of t.
func (t *holdTable) readEntries(node *keyRecord) []holdEntry {
	var err error
	if t.entries, err = appendHoldEntries(t.entries[:0], node); err != nil {
		t.isCorrupt = true
		return nil
	}
	return t.entries
}

// formatNodeKey sets t.nodeKey to the key of the node at depth above position, and returns it.
func (t *holdTable) formatNodeKey(owner []byte, position holdPosition, depth int) []byte {
	t.nodeKey = append(t.nodeKey[:0], owner...)
	for level := range depth {
		t.nodeKey = append(t.nodeKey, byte(position.getDigit(level)))
	}
	t.nodeKey = append(t.nodeKey, byte(depth))
	return t.nodeKey
}

// findNode looks up and verifies the node of formatNodeKey. A missing node has an empty record.
func (t *holdTable) findNode(owner []byte, position holdPosition, depth int) keyLookup {
	lookup := t.findKey(t.formatNodeKey(owner, position, depth))
	if t.readValue(&lookup); !lookup.isLive {
		lookup.record = keyRecord{}
	}
	return lookup
}

// findLeaf returns the leaf for position, which may be missing.
func (t *holdTable) findLeaf(owner []byte, position holdPosition) (leaf keyLookup, depth int) {
	for ; ; depth++ {
		if leaf = t.findNode(owner, position, depth); !leaf.record.isBranch() || depth == maxTrieDepth {
			return leaf, depth
		}
	}
}

func findEntryIndex(entries []holdEntry, id []byte) int {
	packed := packID(id, new([uuidSize]byte))
	return slices.IndexFunc(entries, func(entry holdEntry) bool {
		return entry.id.isUUID == packed.isUUID && bytes.Equal(entry.id.data, packed.data)
	})
}

// findEntry returns a hold, which is valid until t changes.
func (t *holdTable) findEntry(owner []byte, position holdPosition, id []byte) (entry holdEntry, found bool) {
	leaf, _ := t.findLeaf(owner, position)
	entries := t.readEntries(&leaf.record)
	if index := findEntryIndex(entries, id); index >= 0 {
		return entries[index], true
	}
	return holdEntry{}, false
}

// takeOtherEntries returns a copy of the leaf for position without the hold id, which it subtracts from holdCount.
func (t *holdTable) takeOtherEntries(owner []byte, position holdPosition, id []byte) (entries []holdEntry, leaf keyLookup, depth int) {
	leaf, depth = t.findLeaf(owner, position)
	t.oldLeaf = append(t.oldLeaf[:0], leaf.record.value...)
	entries = t.readEntries(&keyRecord{value: t.oldLeaf, expiry: leaf.record.expiry})
	if index := findEntryIndex(entries, id); index >= 0 {
		entries = slices.Delete(entries, index, index+1)
		t.holdCount--
	}
	return entries, leaf, depth
}

// putEntry creates or overwrites the hold id. It sets entry.id.
func (t *holdTable) putEntry(owner []byte, position holdPosition, id []byte, entry holdEntry) {
	entries, leaf, depth := t.takeOtherEntries(owner, position, id)
	entry.id = packID(id, &t.uuid)
	t.entries = append(entries, entry)
	t.holdCount++
	t.storeNode(&leaf, owner, depth, t.entries)
	if !leaf.isLive && depth > 0 {
		if parent := t.findNode(owner, position, depth-1); parent.record.isBranch() {
			t.storeBranch(&parent, parent.record.getChildren()|1<<position.getDigit(depth-1))
		}
	}
}

// removeEntry deletes a hold, and the nodes that become empty.
func (t *holdTable) removeEntry(owner []byte, position holdPosition, id []byte) {
	entries, node, depth := t.takeOtherEntries(owner, position, id)
	if len(entries) > 0 {
		t.storeLeaf(&node, entries)
		return
	}
	for node.isLive {
		if t.removeRecord(&node); depth == 0 {
			return
		}
		depth--
		if node = t.findNode(owner, position, depth); !node.record.isBranch() {
			t.isCorrupt = true
			return
		}
		if children := node.record.getChildren() &^ (1 << position.getDigit(depth)); children != 0 {
			t.storeBranch(&node, children)
			return
		}
	}
}

// In the three methods below, node is the last result of findNode.

// storeNode stores entries in a leaf, or in a new subtree if they are too many.
func (t *holdTable) storeNode(node *keyLookup, owner []byte, depth int, entries []holdEntry) {
	if len(entries) <= maxLeafSize || depth == maxTrieDepth {
		t.storeLeaf(node, entries)
		return
	}
	var children childSet
	var groups [digitCount][]holdEntry
	var positions [digitCount]holdPosition
	for _, entry := range entries {
		position := computeRequestDigest(owner, entry.id.unpackID(&t.uuidText)).getPosition()
		digit := position.getDigit(depth)
		children, groups[digit], positions[digit] = children|1<<digit, append(groups[digit], entry), position
	}
	t.storeBranch(node, children)
	for digit, group := range groups {
		if len(group) > 0 {
			child := t.findNode(owner, positions[digit], depth+1)
			t.storeNode(&child, owner, depth+1, group)
		}
	}
}

func (t *holdTable) storeBranch(node *keyLookup, children childSet) {
	var value [2]byte
	binary.LittleEndian.PutUint16(value[:], uint16(children))
	t.putRecord(node, t.nodeKey, &keyContents{value: value[:]})
}

func (t *holdTable) storeLeaf(node *keyLookup, entries []holdEntry) {
	var contents keyContents
	contents.value, contents.expiry = appendLeaf(t.newLeaf[:0], entries)
	t.newLeaf = contents.value
	t.putRecord(node, t.nodeKey, &contents)
}

// visitLeaves visits, in order, the leaves that end after cursor under the node at depth whose first position is start, until
// visit returns false. It then returns the first position of that leaf.
func (t *holdTable) visitLeaves(owner []byte, start holdPosition, depth int, cursor holdPosition, visit func(*keyRecord) bool) (next holdPosition, isStopped bool) {
	node := t.findNode(owner, start, depth)
	if !node.record.isBranch() || depth == maxTrieDepth {
		return start, !visit(&node.record)
	}
	children, span := node.record.getChildren(), computeSpan(depth+1)
	for digit := range holdPosition(digitCount) {
		if childStart := start + digit*span; children>>digit&1 != 0 && childStart+span > cursor {
			if next, isStopped = t.visitLeaves(owner, childStart, depth+1, cursor, visit); isStopped {
				return next, true
			}
		}
	}
	return 0, false
}
