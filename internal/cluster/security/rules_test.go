package security_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
)

func TestRulesMatchPrefixesAndHashTags(t *testing.T) {
	rules, err := security.ParseRules([]string{"GET, set=card:", "get={*}:limit", "get=a=b,c", "del"})
	require.NoError(t, err)
	for key, expected := range map[string]bool{
		"card:": true, "card:1": true, "card": false, "Card:1": false, "": false, "a=b,c": true, "c": false,
		"{7}:limit:day": true, "{7}:name": false, "{7}:name}:limit": false, "x{7}:limit": false, "{7": false,
	} {
		require.Equal(t, expected, rules.AllowsKey("get", []byte(key)), key)
		require.True(t, rules.AllowsKey("del", []byte(key)), key)
		require.False(t, rules.AllowsKey("incr", []byte(key)), key)
	}
}

func TestInvalidRulesNameTheCause(t *testing.T) {
	for rule, expected := range map[string]string{
		"": "expected COMMAND", "get,=a": "expected COMMAND", "get card:": "expected COMMAND", "get=": "prefix is empty", "get=card:*": "no pattern",
		"get=a\nset": "printable", "get=\xff": "printable", "get=" + strings.Repeat("a", security.MaxRulesSize): "the maximum is",
	} {
		_, err := security.ParseRules([]string{rule})
		require.ErrorContains(t, err, expected, rule)
	}
}

func TestUsersFileKeepsRules(t *testing.T) {
	table := "\nsecret_sha256 = ['" + strings.Repeat("0", 64) + "']\n"
	users, err := security.ParseUsers([]byte("format_version = 1\nuser_count = 2\n[[user]]\nname = 'a'\nrole = 'admin'" + table + "[[user]]\nname = 'b'\nrole = 'feed'" + table))
	require.NoError(t, err)
	require.NotContains(t, string(users.Format()), "allow", "release 0.3.0 refuses that key")
	rules, err := security.ParseRules([]string{`get="é\ 😀'#]`, "@read"})
	require.NoError(t, err)
	require.NoError(t, users.ApplyEdit(security.NewRulesChange("b", rules)))
	parsed, err := security.ParseUsers(users.Format())
	require.NoError(t, err)
	require.Equal(t, rules, parsed.GetRules("b"))
	require.ErrorContains(t, users.ApplyEdit(security.NewRoleChange("b", security.RoleAdmin)), "cannot have rules")
}
