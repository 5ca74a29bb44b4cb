package server

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

// The groups that a rule can name in place of commands.
const readGroup, writeGroup, feedGroup = "@read", "@write", "@feed"

// permission is what a user's rules must allow for a command. Commands that use no data have the zero value.
type permission struct {
	// A rule must have either name or group.
	name, group string
	// needsAllKeys is true if the command reveals or changes more than the keys that it names.
	needsAllKeys bool
}

// permissionAliases holds the commands that a rule allows under another name.
var permissionAliases = map[string]string{"revision": "watch", "asking": "xread", "feeds": "xread", "feedread": "xread", shardScriptName: "script"}

// assignPermissions derives the permission from the row, so that a new command is restricted without further code.
func (c *command) assignPermissions(topLevelName string) {
	for index := range c.subcommands {
		c.subcommands[index].assignPermissions(topLevelName)
	}
	hasKeys := c.keys != keyPositions{}
	if c.callsFunction || c.role == roleAdmin || !hasKeys && c.read == nil && c.role <= roleRead {
		return
	}
	c.permission = permission{
		name:         cmp.Or(c.evalName, permissionAliases[topLevelName], topLevelName),
		group:        map[role]string{roleRead: readGroup, roleWrite: writeGroup, roleFeed: feedGroup}[c.role],
		needsAllKeys: !hasKeys || c.role == roleFeed,
	}
	if c.permission.name == "script" && c.name == "load" {
		c.permission.name, c.permission.needsAllKeys = "eval", false
	}
}

// CheckRuleNames returns an error if rules, which may be nil, have a name that allows no command.
func CheckRuleNames(rules *security.Rules) error {
	if rules == nil {
		return nil
	}
	for _, name := range rules.ListNames() {
		isAllowed := func(c command) bool { return c.permission.name == name || c.permission.group == name }
		switch found := commandsByName[name]; {
		case slices.ContainsFunc(commands, func(c command) bool { return isAllowed(c) || slices.ContainsFunc(c.subcommands, isAllowed) }):
		case found == nil:
			return fmt.Errorf("%.40q in a rule is not a command, %s, %s or %s", name, readGroup, writeGroup, feedGroup)
		case found.permission.name != "":
			return fmt.Errorf("replace %q in the rule by %q, which includes it", name, found.permission.name)
		default:
			return fmt.Errorf("remove %q from the rule: that command needs none", name)
		}
	}
	return nil
}

func (p *permission) allowsKey(rules *security.Rules, key []byte) bool {
	return rules.AllowsKey(p.name, key) || rules.AllowsKey(p.group, key)
}

// ruleChecker decides for connections, read links and scripts whether rules allow a request. The zero value is ready.
type ruleChecker struct{ keys [][]byte }

// checkRules takes a result of resolveCommand. Its errors name a key by its index, because they are logged.
func (r *ruleChecker) checkRules(rules *security.Rules, command *command, arguments [][]byte) error {
	required := &command.permission
	switch {
	case required.name == "" || isLeaderProbe(command, arguments):
		return nil
	case !rules.AllowsAnyKey(required.name) && !rules.AllowsAnyKey(required.group):
		return newRuleError(required, "")
	case command.name == "scan" && !required.allowsKey(rules, findScanPrefix(arguments)):
		return newRuleError(required, " without a MATCH pattern that begins with an allowed prefix")
	case command.name != "scan" && required.needsAllKeys && !required.allowsKey(rules, nil):
		return newRuleError(required, " on all keys")
	}
	r.keys, _ = command.keys.appendKeys(r.keys[:0], arguments) // The command itself fails with that error.
	for index, key := range r.keys {
		if !required.allowsKey(rules, key) {
			return newRuleError(required, fmt.Sprint(" on key ", index+1))
		}
	}
	return nil
}

// isLeaderProbe needs no rule, because the Go client cannot find a new leader without it.
func isLeaderProbe(command *command, arguments [][]byte) bool {
	return command.name == "exists" && len(arguments) == 2 && bytes.HasPrefix(arguments[1], []byte(slot.ProbeKeyPrefix))
}

func newRuleError(required *permission, detail string) error {
	return codedError("NOPERM no rule of the user allows '" + required.name + "'" + detail)
}

// findScanPrefix returns a prefix of every key that SCAN can return.
func findScanPrefix(arguments [][]byte) []byte {
	options, _ := parseScanOptions(arguments[1:]) // SCAN itself fails with that error.
	if end := bytes.IndexAny(options.pattern, `*?[\`); end >= 0 {
		return options.pattern[:end]
	}
	return options.pattern
}
