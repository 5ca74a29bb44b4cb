package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/node/server"
)

const rulesHelp = `A RULE is COMMAND[,COMMAND...][=PREFIX]. A user with rules may use a command of its role only on the keys for which
a rule names it. @read, @write and @feed stand for all commands of that kind, and {*} in PREFIX for any hash tag.`

func newUserAddCommand() *cobra.Command {
	var rules *security.Rules
	command := newUserEditCommand("add NAME ROLE", "Create a user and its secret", 2, true,
		func(directory security.Directory, name string, role security.Role) security.UserEdit {
			return func(users *security.Users) error {
				if err := directory.NewUserAddition(name, role)(users); err != nil {
					return err
				}
				return security.NewRulesChange(name, rules)(users)
			}
		})
	command.Example = `  leasekv user add payments read-write --allow 'authorize,capture,void,@read={*}card'`
	addRulesFlag(command, &rules)
	return command
}

func newUserRulesCommand() *cobra.Command {
	var rules *security.Rules
	var isUnrestricted bool
	command := newUserEditCommand("set-rules NAME (--allow RULE... | --unrestricted)", "Replace the allowed commands and keys, also for open connections", 1, false,
		func(_ security.Directory, name string, _ security.Role) security.UserEdit {
			if isUnrestricted != (rules == nil) {
				return func(*security.Users) error { return errors.New("pass either --allow or --unrestricted") }
			}
			return security.NewRulesChange(name, rules)
		})
	addRulesFlag(command, &rules)
	command.Flags().BoolVar(&isUnrestricted, "unrestricted", false, "remove the rules, which allows all commands of the role on all keys")
	return command
}

// addRulesFlag adds --allow, and sets *rules before command runs.
func addRulesFlag(command *cobra.Command, rules **security.Rules) {
	command.Long = command.Short + ".\n\n" + rulesHelp
	texts := command.Flags().StringArray("allow", nil, "limit the user to this `RULE` and the others; may be repeated")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if *rules, err = security.ParseRules(*texts); err == nil {
			err = server.CheckRuleNames(*rules)
		}
		if err != nil {
			return fmt.Errorf("--allow: %w", err)
		}
		return nil
	}
}

func formatRules(rules *security.Rules) string {
	if rules == nil {
		return "unrestricted"
	}
	return strings.Trim(fmt.Sprintf("%q", rules.ListRules()), "[]")
}
