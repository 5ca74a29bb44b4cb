package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

// usersTimeout bounds the wait for running nodes, and then that for running gateways, to apply new users.
const usersTimeout = 3 * time.Second

var errOtherUsers = errors.New("it has other users")

// EditUsers applies edit to the cluster's users, and returns the result and the machines that have not confirmed it.
func (c *Client) EditUsers(ctx context.Context, edit security.UserEdit) (result *security.Users, outdatedMachines []string, err error) {
	// edit may replace the file with the operator's own secret, which the cluster does not know yet.
	current, err := c.getCredentials()
	if err != nil {
		return nil, nil, err
	}
	client := *c
	client.getCredentials = func() (credentials.Credentials, error) { return current, nil }
	store, err := NewDocumentStore(&client)
	if err != nil {
		return nil, nil, err
	}
	document, err := store.ReadDocument(ctx)
	if err == nil { // An offer needs the role admin, so no other user overwrites a secret file.
		_, err = store.GetClient().GetGroupClient().OfferDocument(ctx, []topology.Node{store.leader}, document)
	}
	if err != nil {
		return nil, nil, err
	}
	if result, err = client.FindUsersInEffect(ctx, document); err != nil {
		return nil, nil, err
	}
	if err := result.ApplyEdit(edit); err != nil {
		return nil, nil, err
	}
	result.AdvanceRevision()
	if err := store.UpdateDocument(ctx, func(next *configuration.Document) error {
		if next.Users != document.Users && next.Users != string(result.Format()) {
			return errors.New("another command has changed the users meanwhile: run this one again")
		}
		next.Users = string(result.Format())
		return nil
	}); err != nil {
		return nil, nil, err
	}
	outdatedMachines = store.GetClient().waitForNodeUsers(ctx, result)
	return result, store.GetClient().waitForGatewayUsers(ctx, result, outdatedMachines), nil
}

// FindUsersInEffect prefers the operator's file to users that a command has shared only if it was edited later, and a node uses it.
func (c *Client) FindUsersInEffect(ctx context.Context, document *configuration.Document) (*security.Users, error) {
	own, ownErr := adminapi.GetSecurityDirectory(c.cluster).ReadUsers()
	hasOwn := ownErr == nil
	stored, err := security.ParseUsers([]byte(document.Users))
	switch {
	case err != nil || hasOwn && !stored.IsShared():
		return own, ownErr
	case !hasOwn || security.SelectUsers(own, document.Users) != own:
		return stored, nil
	}
	for _, shard := range c.GetClusterStatus(ctx).Shards {
		if slices.ContainsFunc(shard.Members, func(member MemberStatus) bool {
			return member.Status != nil && member.Status.Security.Users == own.ComputeDigest()
		}) {
			return own, nil
		}
	}
	return stored, nil
}

func (c *Client) waitForNodeUsers(ctx context.Context, users *security.Users) (outdatedMachines []string) {
	nodes := slices.Concat(c.cluster.Nodes, c.GetGroupClient().cluster.Nodes)
	silent, _ := c.OfferDocument(ctx, nodes, c.document)
	ctx, cancel := context.WithTimeout(ctx, usersTimeout)
	defer cancel()
	var mutex sync.Mutex
	digest := users.ComputeDigest()
	_ = ForEachNode(nodes, func(node topology.Node) error {
		err := RetryUntilSuccess(ctx, func() error {
			status, err := c.GetSecurityStatus(ctx, node)
			if err == nil && status.Users != digest {
				return errOtherUsers
			} else if slices.Contains(silent, node) {
				return MarkPermanent(err)
			}
			return err
		})
		// A refusal shows that the node has applied a change of the operator's own user.
		if err != nil && !errors.Is(err, ErrAccessDenied) {
			mutex.Lock()
			defer mutex.Unlock()
			outdatedMachines = append(outdatedMachines, node.Machine)
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(outdatedMachines)))
}

// waitForGatewayUsers returns skippedMachines and the other machines whose gateway has not confirmed users.
func (c *Client) waitForGatewayUsers(ctx context.Context, users *security.Users, skippedMachines []string) (outdatedMachines []string) {
	ctx, cancel := context.WithTimeout(ctx, usersTimeout)
	defer cancel()
	names, digest := c.cluster.GetMachineNames(), users.ComputeDigest()
	outdatedMachines = make([]string, len(names))
	var queries sync.WaitGroup
	for index, name := range names {
		queries.Go(func() {
			if slices.Contains(skippedMachines, name) || RetryUntilSuccess(ctx, func() error { return c.checkGatewayUsers(ctx, name, digest) }) != nil {
				outdatedMachines[index] = name
			}
		})
	}
	queries.Wait()
	return slices.DeleteFunc(outdatedMachines, func(name string) bool { return name == "" })
}

func (c *Client) checkGatewayUsers(ctx context.Context, machineName, digest string) error {
	status, err := c.GetGatewayStatus(ctx, machineName)
	if status != nil && (status.Report == nil || status.Report.Users != digest) {
		return errOtherUsers
	}
	return err
}
