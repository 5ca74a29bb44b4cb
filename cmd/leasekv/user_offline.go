package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// editUsersFile changes only the file of this host. It starts from the users of the cluster if those are newer.
// isUnconfirmed reports that the cluster may store users which the machines prefer to the result.
func editUsersFile(command *cobra.Command, cluster *topology.Cluster, edit security.UserEdit) (isUnconfirmed bool, err error) {
	directory := adminapi.GetSecurityDirectory(cluster)
	shared, hasGroup, fetchErr := fetchUsersWithoutSecret(command.Context(), cluster)
	if isOffline, _ := command.Flags().GetBool("offline"); hasGroup && !isOffline {
		return false, errors.New("the users are stored in the cluster; to change only this host's file, add --offline")
	}
	if err := directory.EditUsers(func(users *security.Users) error {
		if shared.GetRevision() > users.GetRevision() {
			*users = *shared
		}
		if hasGroup {
			users.AdvanceRevision()
		}
		isUnconfirmed = fetchErr != nil && cluster.Incarnation != 0 && !users.IsShared()
		return edit(users)
	}); err != nil {
		return false, err
	}
	printWrittenFiles(command, directory.GetUsersFile())
	if isUnconfirmed {
		command.PrintErrln("no node has sent its users, and machines ignore this users.toml if the cluster stores any:", fetchErr)
	}
	return isUnconfirmed, nil
}

// fetchUsersWithoutSecret uses a machine certificate if this host has one, and else the credentials of the operator.
func fetchUsersWithoutSecret(ctx context.Context, cluster *topology.Cluster) (shared *security.Users, hasGroup bool, err error) {
	clients := []*adminclient.Client{adminclient.NewClient(cluster)}
	for _, name := range cluster.GetMachineNames() {
		if client := adminclient.NewMachineClient(cluster, name); client.CheckCredentials() == nil {
			clients = []*adminclient.Client{client, clients[0]}
			break
		}
	}
	for _, client := range clients {
		if client, err = client.DiscoverClient(ctx); err != nil {
			continue
		}
		if client.GetDocument() == nil {
			return nil, false, nil
		}
		if shared, err = client.FetchSharedUsers(ctx); err == nil {
			return shared, true, nil
		}
	}
	return nil, false, err
}
