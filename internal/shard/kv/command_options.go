package kv

import "fmt"

var (
	conditionNames  = [conditionLimit]string{ConditionIfAbsent: "NX", ConditionIfPresent: "XX", ConditionIfEqual: "IFEQ"}
	modeNames       = [modeLimit]string{ModePartial: "PARTIAL", ModeForce: "FORCE"}
	roleNames       = [roleLimit]string{RoleCount: "COUNT", RoleUnless: "UNLESS", RoleAttempt: "ATTEMPT"}
	expireFlagNames = [...]string{"NX", "XX", "GT", "LT"}
)

// ListOptions returns the options of a decoded command as a client states them, apart from its TTL and IDs.
func (c *Command) ListOptions() (options []string) {
	addOption := func(isSet bool, text string) {
		if isSet {
			options = append(options, text)
		}
	}
	addOption(c.Condition != ConditionNone, conditionNames[c.Condition])
	addOption(len(c.Expected) > 0, string(c.Expected))
	addOption(c.ReturnsPrevious, "GET")
	addOption(c.KeepsTTL, "KEEPTTL")
	addOption(c.HasLimit, fmt.Sprint("LIMIT ", c.Amount))
	addOption(c.KeepsHold, "MORE")
	addOption(c.Mode != ModeExact, modeNames[c.Mode])
	for bit, name := range expireFlagNames {
		addOption(c.ExpireFlags>>bit&1 != 0, name)
	}
	for index, option := range c.KeyOptions {
		addOption(option.Role != RoleAmount, fmt.Sprint(roleNames[option.Role], " ", index+1))
		addOption(option.HasInitial, fmt.Sprintf("INIT %d %d %.0f", index+1, option.InitialLimit, option.InitialTTL.Seconds()))
	}
	return options
}
