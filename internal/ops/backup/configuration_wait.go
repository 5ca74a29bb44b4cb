package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/ops/adminclient"
)

// WaitForConfiguration waits until every node has settings, and every node and gateway has users unless that is nil.
// It restarts nodes without regard to their quorum, so the shards must be fenced.
func WaitForConfiguration(ctx context.Context, client *adminclient.Client, settings topology.Settings, users *security.Users, logger *slog.Logger) error {
	if len(settings) == 0 && users == nil {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, nodeStartTimeout, fmt.Errorf("the settings and users are not in force within %v", nodeStartTimeout))
	defer cancel()
	err := adminclient.ForEachNode(client.GetCluster().Nodes, func(node topology.Node) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			err := applyNodeSettings(ctx, client, node, settings)
			if err == nil && users != nil {
				err = checkNodeUsers(ctx, client, node, users)
			}
			if client.GetDocument() == nil {
				return adminclient.MarkPermanent(err)
			}
			return err
		})
	})
	if err != nil || users == nil {
		return err
	}
	names := client.GetCluster().GetMachineNames()
	return adminclient.RunLimited(ctx, len(names), len(names), func(ctx context.Context, index int) error {
		return adminclient.RetryUntilSuccess(ctx, func() error {
			status, err := client.GetGatewayStatus(ctx, names[index])
			if status != nil && status.Report != nil && status.Report.Users != users.ComputeDigest() {
				return fmt.Errorf("the gateway of machine %s: %w", names[index], errOtherUsers)
			} else if err != nil { // A firewall may admit the operator only to the admin ports.
				logger.Warn("cannot check the users of a gateway", "machine", names[index], "cause", err)
			}
			return nil
		})
	})
}

var errOtherUsers = errors.New("it has other users than the restore: give the operator and every machine the newest users.toml")

// applyNodeSettings returns nil if node runs with settings. It stops a node whose supervisor will start it with them.
func applyNodeSettings(ctx context.Context, client *adminclient.Client, node topology.Node, settings topology.Settings) error {
	response, err := client.FetchDetails(ctx, node)
	if err != nil {
		return err
	}
	if response.NeedsRestart {
		return errors.Join(errors.New("it has not restarted with the backup's settings"), client.StopNode(ctx, node))
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if actual := response.Settings[key]; actual != settings[key] {
			return fmt.Errorf("it has %s = %s instead of the backup's %s: run it under leasekv machine, or restart it with that value in its cluster file", key, actual, settings[key])
		}
	}
	// A repeated stop request may have reached the new process.
	status, err := client.GetStatus(ctx, node)
	if err == nil && (status.IsStopping || status.IsLoading()) {
		return errors.New("it is stopping or loading")
	}
	return err
}

func checkNodeUsers(ctx context.Context, client *adminclient.Client, node topology.Node, users *security.Users) error {
	status, err := client.GetSecurityStatus(ctx, node)
	if err == nil && status.Users != users.ComputeDigest() {
		return errOtherUsers
	}
	return err
}
