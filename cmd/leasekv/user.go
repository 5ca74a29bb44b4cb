package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Manage the users of a cluster",
		Long: `Change the users on all nodes and gateways. The roles are read-only, feed, read-write, gateway and admin.
Secrets are generated, and written to NAME.secret in the security directory, beside users.toml.
Before init or adopt, or with --offline, only that file changes: copy it to each machine.
remove, revoke-previous, set-role and set-rules exit with 1 if a machine has not confirmed the stored change.`,
	}
	command.PersistentFlags().Bool("offline", false, "change only this host's users.toml, as after the loss of every admin secret")
	type directory = security.Directory
	withName := func(newEdit func(string) security.UserEdit) userEdit {
		return func(_ directory, name string, _ security.Role) security.UserEdit { return newEdit(name) }
	}
	command.AddCommand(
		newUserAddCommand(),
		newUserRulesCommand(),
		newUserEditCommand("set-role NAME ROLE", "Change a role, also for open connections", 2, false,
			func(_ directory, name string, role security.Role) security.UserEdit {
				return security.NewRoleChange(name, role)
			}),
		newUserEditCommand("rotate NAME", "Create a new secret; the previous one stays valid", 1, true,
			func(d directory, name string, _ security.Role) security.UserEdit { return d.NewSecretRotation(name) }),
		newUserEditCommand("revoke-previous NAME", "End the validity of the previous secret", 1, false, withName(security.NewSecretRevocation)),
		newUserEditCommand("remove NAME", "Remove a user, and end its connections", 1, false, withName(security.NewUserRemoval)),
		newUserListCommand(),
	)
	return command
}

type userEdit func(directory security.Directory, name string, role security.Role) security.UserEdit

func newUserEditCommand(usage, summary string, argumentCount int, writesSecret bool, edit userEdit) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount)}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, arguments []string) (err error) {
		var role security.Role
		if len(arguments) > 1 {
			if role, err = security.ParseRole(arguments[1]); err != nil {
				return err
			}
		}
		client, err := findAdoptedCluster(command, cluster)
		if err != nil {
			return err
		}
		secretFile := directory.GetSecretFile(arguments[0])
		var outdatedMachines, unreachableMachines []string
		var isUnconfirmed bool
		if client != nil {
			err = keepSecretOnFailure(secretFile, func() (err error) {
				outdatedMachines, err = editClusterUsers(command.Context(), command, client, edit(directory, arguments[0], role))
				return err
			})
			outdatedMachines, unreachableMachines = client.SelectAuthenticatingMachines(command.Context(), outdatedMachines)
		} else {
			isUnconfirmed, err = editUsersFile(command, cluster, edit(directory, arguments[0], role))
		}
		switch {
		case err != nil:
		case writesSecret: // Each other edit can withdraw access.
			printWrittenFiles(command, secretFile)
		case isUnconfirmed:
			return fmt.Errorf("user %q keeps its previous access if the cluster has a configuration group: repeat the command once a node responds, "+
				"or with --offline on a host that has a machine's certificate", arguments[0])
		case len(outdatedMachines) > 0:
			return fmt.Errorf("the change is stored, but user %q may keep its previous access on the unconfirmed machines (%s): make sure that they are stopped, or reconnect them",
				arguments[0], strings.Join(outdatedMachines, ", "))
		case len(unreachableMachines) > 0:
			fmt.Fprintf(command.OutOrStdout(), "waiting %v until the gateways of the unreachable machines without nodes (%s) admit no user\n",
				adminclient.UsersLeaseExpiryDelay, strings.Join(unreachableMachines, ", "))
			if !clock.SleepUntilDone(command.Context(), adminclient.UsersLeaseExpiryDelay) {
				return context.Cause(command.Context())
			}
		}
		return err
	})
}

// findAdoptedCluster returns nil if only the users file counts.
func findAdoptedCluster(command *cobra.Command, cluster *topology.Cluster) (*adminclient.Client, error) {
	if isOffline, _ := command.Flags().GetBool("offline"); isOffline {
		return nil, nil
	}
	client, err := adminclient.NewClient(cluster).DiscoverClient(command.Context())
	own, ownErr := adminapi.GetSecurityDirectory(cluster).ReadUsers()
	switch {
	case err != nil && ownErr == nil && own.IsShared():
		return nil, fmt.Errorf("%w\nthe users are stored in the cluster; to use only this host's file, add --offline", err)
	case err != nil && cluster.Incarnation != 0:
		command.PrintErrln("no node accepts this command, so it uses only this host's users.toml")
	case client.GetDocument() != nil:
		return client, nil
	}
	return nil, nil
}

// keepSecretOnFailure puts the previous secret back if change fails, because the cluster may not know the new one.
func keepSecretOnFailure(secretFile string, change func() error) error {
	previous, readErr := os.ReadFile(secretFile)
	err := change()
	current, _ := os.ReadFile(secretFile)
	if err == nil || readErr != nil || bytes.Equal(current, previous) {
		return err
	}
	unconfirmedFile := secretFile + ".unconfirmed"
	return errors.Join(err, fmt.Errorf("if leasekv user list shows the change, the new secret is in %s", unconfirmedFile),
		vfs.ReplaceFile(unconfirmedFile, current, 0o600), vfs.ReplaceFile(secretFile, previous, 0o600))
}

func editClusterUsers(ctx context.Context, command *cobra.Command, client *adminclient.Client, edit security.UserEdit) (outdatedMachines []string, err error) {
	directory := adminapi.GetSecurityDirectory(client.GetCluster())
	previous, _ := directory.ReadUsers() // This host needs no users file.
	users, outdatedMachines, err := client.EditUsers(ctx, edit)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(command.OutOrStdout(), "stored the users in the cluster")
	if len(outdatedMachines) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "the machines that have not confirmed them (%s) get them when they return\n", strings.Join(outdatedMachines, ", "))
	}
	if err = directory.SaveUsersUnlessOlder(users, previous.GetRevision()); err == nil {
		printWrittenFiles(command, directory.GetUsersFile())
	}
	return outdatedMachines, err
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the users", Args: cobra.NoArgs}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		client, err := findAdoptedCluster(command, cluster)
		if err != nil {
			return err
		}
		readUsers := directory.ReadUsers
		if client != nil {
			readUsers = func() (*security.Users, error) {
				return client.FindUsersInEffect(command.Context())
			}
		}
		users, err := readUsers()
		if err != nil {
			return err
		}
		table := newTable(command.OutOrStdout(), "USER\tROLE\tSECRETS\tRULES")
		for _, user := range users.ListUsers() {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", user.Name, user.Role, len(user.SecretHashes), formatRules(user.Rules))
		}
		if err := table.Flush(); err != nil || client == nil || users.IsShared() {
			return err
		}
		if names := client.ListMachinesWithOtherUsers(command.Context(), users); len(names) > 0 {
			return fmt.Errorf("these are the users of this host's file, and the machines (%s) enforce another users.toml: "+
				"make the files equal, or run a user command with the current one, which stores it in the cluster", strings.Join(names, ", "))
		}
		return nil
	})
}
