package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Manage the users of a cluster",
		Long: `Edit users.toml in the cluster's security_directory. The roles are read-only, read-write and admin.
Secrets are generated, and written to NAME.secret in that directory.

Copy users.toml to each machine. Running nodes load it within a second.`,
	}
	type directory = security.Directory
	withoutRole := func(edit func(directory, string) error) userEdit {
		return func(d directory, name string, _ security.Role) error { return edit(d, name) }
	}
	command.AddCommand(
		newUserEditCommand("add NAME ROLE", "Create a user and its secret", 2, true, directory.AddUser),
		newUserEditCommand("set-role NAME ROLE", "Change a role, also for open connections", 2, false, directory.SetRole),
		newUserEditCommand("rotate NAME", "Create a new secret; the previous one stays valid", 1, true, withoutRole(directory.RotateSecret)),
		newUserEditCommand("revoke-previous NAME", "End the validity of the previous secret", 1, false, withoutRole(directory.RevokePreviousSecret)),
		newUserEditCommand("remove NAME", "Remove a user, and end its connections", 1, false, withoutRole(directory.RemoveUser)),
		newUserListCommand(),
	)
	return command
}

type userEdit func(directory security.Directory, name string, role security.Role) error

func newUserEditCommand(usage, summary string, argumentCount int, writesSecret bool, edit userEdit) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount)}
	return runWithSecurityDirectory(command, func(_ *topology.Cluster, directory security.Directory, arguments []string) (err error) {
		var role security.Role
		if len(arguments) > 1 {
			if role, err = security.ParseRole(arguments[1]); err != nil {
				return err
			}
		}
		if err := edit(directory, arguments[0], role); err != nil {
			return err
		}
		if printWrittenFiles(command, directory.GetUsersFile()); writesSecret {
			printWrittenFiles(command, directory.GetSecretFile(arguments[0]))
		}
		return nil
	})
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the users", Args: cobra.NoArgs}
	return runWithSecurityDirectory(command, func(_ *topology.Cluster, directory security.Directory, _ []string) error {
		users, err := directory.ReadUsers()
		if err != nil {
			return err
		}
		table := newTable(command.OutOrStdout(), "USER\tROLE\tSECRETS")
		for _, user := range users.ListUsers() {
			fmt.Fprintf(table, "%s\t%s\t%d\n", user.Name, user.Role, len(user.SecretHashes))
		}
		return table.Flush()
	})
}
