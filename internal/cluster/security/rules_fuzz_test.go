package security

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/keyprefix"
)

// FuzzRules compares the keys that rules allow for GET with a regular expression for each rule.
func FuzzRules(f *testing.F) {
	f.Add("get,set=card:{*}:day\nDEBIT=b", "card:{7}:day:1")
	f.Add(" GET =a=b\n@read", "a=b")
	f.Fuzz(func(t *testing.T, text, key string) {
		texts := strings.Split(text, "\n")
		rules, err := ParseRules(texts)
		if err != nil {
			return
		}
		require.Equal(t, texts, rules.ListRules())
		expected := slices.ContainsFunc(texts, func(rule string) bool {
			names, prefix, _ := strings.Cut(rule, "=")
			pattern := strings.ReplaceAll(regexp.QuoteMeta(prefix), regexp.QuoteMeta(keyprefix.AnyTag), `\{[^}]*\}`)
			return regexp.MustCompile(`(^|,) *get *(,|$)`).MatchString(strings.ToLower(names)) &&
				regexp.MustCompile("^"+pattern).MatchString(strings.ToValidUTF8(key, "\x00"))
		})
		require.Equal(t, expected, rules.AllowsKey("get", []byte(key)))
	})
}
