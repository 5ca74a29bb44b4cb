package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Manage the users of a cluster",
		Long: `Change the users on all nodes and gateways. The roles are read-only, feed, read-write, gateway and admin.
Secrets are generated, and written to NAME.secret in the security directory, beside users.toml.
Before init or adopt, only that file changes, and those commands store it in the cluster.
While the machines are stopped, even before init, all commands but add and list need --offline.
remove, revoke-previous, set-role and set-rules exit with 1 if a machine has not confirmed the stored change.`,
	}
	command.PersistentFlags().Bool("offline", false, "use authority.pem, operator.pem or a machine-NAME.pem instead of a secret, and users.toml if no node responds")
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
		client, isUnconfirmed, err := findAdoptedCluster(command, cluster)
		if err != nil {
			return err
		}
		secretFile := directory.GetSecretFile(arguments[0])
		var outdatedMachines, unreachableMachines []string
		if client != nil {
			outdatedMachines, err = editUsersAndFiles(command, client, edit(directory, arguments[0], role))
			outdatedMachines, unreachableMachines = client.SelectAuthenticatingMachines(command.Context(), outdatedMachines)
		} else if err = directory.EditUsers(edit(directory, arguments[0], role)); err == nil {
			printWrittenFiles(command, directory.GetUsersFile())
		}
		switch {
		case err != nil:
		case writesSecret: // Each other edit can withdraw access.
			printWrittenFiles(command, secretFile)
		case isUnconfirmed:
			return fmt.Errorf("user %q keeps its previous access if the cluster has a configuration group: repeat the command once the nodes respond", arguments[0])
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

// findAdoptedCluster returns nil if the command must use the users file. isUnconfirmed is then true if the cluster may have a document.
// The cluster file may be a copy from before init, so a command that can withdraw access or replace a secret needs the nodes or --offline.
func findAdoptedCluster(command *cobra.Command, cluster *topology.Cluster) (client *adminclient.Client, isUnconfirmed bool, err error) {
	isOffline, _ := command.Flags().GetBool("offline")
	var certificateErr error
	if client = adminclient.NewClient(cluster); isOffline {
		var withoutSecret *adminclient.Client
		if withoutSecret, certificateErr = client.WithoutSecret(); certificateErr == nil {
			client = withoutSecret
		}
	}
	if client, err = client.DiscoverInitializedClient(command.Context()); err == nil && client.GetDocument() != nil {
		return client, false, nil
	} else if err == nil {
		err = client.CheckUnadopted(command.Context())
	}
	saved, _ := adminapi.GetSecurityDirectory(cluster).ReadUsers() // This host needs no users file.
	switch isList := command.Name() == "list"; {
	case err == nil:
		return nil, false, nil
	case isOffline && (isList || saved.GetRevision() == 0), cluster.Incarnation == 0 && saved.GetRevision() == 0 && (isList || command.Name() == "add"):
		command.PrintErrln("using only this host's users.toml, because too few nodes respond")
		return nil, cluster.Incarnation != 0, nil
	}
	advice := "without a secret or before init, add --offline"
	if isOffline {
		advice = "the users are stored in the configuration group"
	}
	return nil, false, fmt.Errorf("%w\nnothing was changed, so each user keeps its previous access: repeat the command once the nodes respond; %s", errors.Join(err, certificateErr), advice)
}

// editUsersAndFiles replaces a secret file only once the cluster has stored its hash. It first does so for an interrupted command.
func editUsersAndFiles(command *cobra.Command, client *adminclient.Client, edit security.UserEdit) (outdatedMachines []string, err error) {
	directory := adminapi.GetSecurityDirectory(client.GetCluster())
	previous, _ := directory.ReadUsers() // This host needs no users file.
	users, outdatedMachines, err := editClusterUsers(command.Context(), command, client, func(users *security.Users) error {
		paths, err := directory.InstallSecrets(users)
		if printWrittenFiles(command, paths...); err != nil {
			return err
		}
		return edit(users)
	})
	if err != nil {
		return nil, err
	}
	if _, err := directory.InstallSecrets(users); err != nil {
		return outdatedMachines, fmt.Errorf("the change is stored, and the next user command on this host writes its secret: %w", err)
	}
	if err = directory.SaveUsersUnlessOlder(users, previous.GetRevision()); err == nil {
		printWrittenFiles(command, directory.GetUsersFile())
	}
	return outdatedMachines, err
}

func editClusterUsers(ctx context.Context, command *cobra.Command, client *adminclient.Client, edit security.UserEdit) (users *security.Users, outdatedMachines []string, err error) {
	if users, outdatedMachines, err = client.EditUsers(ctx, edit); err != nil {
		return nil, nil, err
	}
	fmt.Fprintln(command.OutOrStdout(), "stored the users in the cluster")
	if len(outdatedMachines) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "the machines that have not confirmed them (%s) get them when they return\n", strings.Join(outdatedMachines, ", "))
	}
	return users, outdatedMachines, nil
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the users", Args: cobra.NoArgs}
	return runWithSecurityDirectory(command, func(cluster *topology.Cluster, directory security.Directory, _ []string) error {
		client, _, err := findAdoptedCluster(command, cluster)
		if err != nil {
			return err
		}
		var users *security.Users
		if client == nil {
			users, err = directory.ReadUsers()
		} else if users = client.GetDocument().ParseUsers(); users == nil {
			err = fmt.Errorf("listing the users needs the role %s, and a cluster in which leasekv adopt has stored some", security.RoleReadWrite)
		}
		if err != nil {
			return err
		}
		table := newTable(command.OutOrStdout(), "USER\tROLE\tSECRETS\tRULES")
		for _, user := range users.ListUsers() {
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", user.Name, user.Role, len(user.SecretHashes), formatRules(user.Rules))
		}
		return table.Flush()
	})
}
