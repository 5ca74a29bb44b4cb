// Package keyprefix matches keys against the prefixes of a user's rules. The state machine uses it, so its results are part of the log format.
package keyprefix

import "bytes"

// AnyTag in a prefix stands for one hash tag.
const AnyTag = "{*}"

// List holds prefixes, each followed by a line feed. The zero value matches no key, and an empty prefix all.
type List []byte

// AppendPrefix requires that prefix has no line feed.
func (l List) AppendPrefix(prefix string) List { return append(append(l, prefix...), '\n') }

// MatchesKey reports whether l has a prefix of key. It then matches every key that begins with key too.
func (l List) MatchesKey(key []byte) bool {
	for len(l) > 0 {
		var prefix []byte
		if prefix, l, _ = bytes.Cut(l, []byte("\n")); hasPrefix(key, prefix) {
			return true
		}
	}
	return false
}

func hasPrefix(key, prefix []byte) bool {
	for {
		literal, remainingPrefix, hasTag := bytes.Cut(prefix, []byte(AnyTag))
		remainingKey, isMatch := bytes.CutPrefix(key, literal)
		if !isMatch || !hasTag {
			return isMatch
		}
		tagEnd := bytes.IndexByte(remainingKey, '}')
		if tagEnd < 0 || remainingKey[0] != '{' {
			return false
		}
		key, prefix = remainingKey[tagEnd+1:], remainingPrefix
	}
}
