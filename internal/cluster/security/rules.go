package security

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/bellhaven-pay/leasekv/internal/protocol/keyprefix"
)

// MaxRulesSize bounds the text of one user's rules, and so the time of a check.
const MaxRulesSize = 4 << 10

// Rules limits a user to commands and key prefixes (journal/access-rules.md). It is immutable. An unrestricted user has nil.
type Rules struct {
	text string
	// prefixes is indexed by the name of a command or of a group of commands.
	prefixes map[string]keyprefix.List
}

// ParseRules takes rules of the form "COMMAND[,COMMAND...][=PREFIX]". It returns nil for none.
func ParseRules(texts []string) (rules *Rules, err error) {
	if len(texts) == 0 {
		return nil, nil
	}
	rules = &Rules{text: strings.Join(texts, "\n"), prefixes: map[string]keyprefix.List{}}
	if len(rules.text) > MaxRulesSize {
		return nil, fmt.Errorf("the rules have %d bytes, the maximum is %d", len(rules.text), MaxRulesSize)
	}
	for index, text := range texts {
		if err := rules.addRule(text); err != nil {
			return nil, fmt.Errorf("rule %d: %w", index+1, err)
		}
	}
	return rules, nil
}

func (r *Rules) addRule(text string) error {
	names, prefix, hasPrefix := strings.Cut(text, "=")
	switch {
	case !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }):
		return errors.New("it must be printable UTF-8")
	case hasPrefix && prefix == "":
		return errors.New(`the prefix is empty: omit "=" to allow all keys`)
	case strings.Contains(strings.ReplaceAll(prefix, keyprefix.AnyTag, ""), "*"):
		return fmt.Errorf(`a prefix is no pattern: "*" is valid only in %q`, keyprefix.AnyTag)
	}
	for name := range strings.SplitSeq(strings.ToLower(names), ",") {
		if name = strings.TrimSpace(name); name == "" || strings.Trim(name, "@_abcdefghijklmnopqrstuvwxyz") != "" {
			return errors.New("expected COMMAND[,COMMAND...][=PREFIX]")
		}
		r.prefixes[name] = r.prefixes[name].AppendPrefix(prefix)
	}
	return nil
}

// String returns the rules, one in each line.
func (r *Rules) String() string { return r.text }

// ListRules returns the argument of ParseRules. r may be nil.
func (r *Rules) ListRules() []string {
	if r == nil {
		return nil
	}
	return strings.Split(r.text, "\n")
}

// ListNames returns the sorted commands and groups of all rules.
func (r *Rules) ListNames() []string { return slices.Sorted(maps.Keys(r.prefixes)) }

// AllowsAnyKey reports whether a rule has name.
func (r *Rules) AllowsAnyKey(name string) bool { return len(r.prefixes[name]) > 0 }

// AllowsKey reports whether a rule has name and a prefix of key. It then allows every key that begins
// with key too, so only a rule for all keys allows the empty one.
func (r *Rules) AllowsKey(name string, key []byte) bool {
	return r.prefixes[name].MatchesKey(key)
}

// GetPrefixes returns the prefixes of the rules that have name. It must not be modified.
func (r *Rules) GetPrefixes(name string) keyprefix.List { return r.prefixes[name] }
