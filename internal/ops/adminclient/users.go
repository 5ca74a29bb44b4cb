package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/adminapi"
	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/cluster/topology"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
	"github.com/bellhaven-pay/leasekv/internal/protocol/respconn"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// usersTimeout bounds the wait for running nodes, and then that for running gateways, to apply new users.
const usersTimeout = 10 * time.Second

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
	if result = document.ParseUsers(); result == nil { // TLS was turned on after the adoption.
		if result, err = adminapi.GetSecurityDirectory(c.cluster).ReadUsers(); err != nil {
			return nil, nil, err
		}
	}
	if err := result.ApplyEdit(edit); err != nil {
		return nil, nil, err
	}
	result.AdvanceRevision()
	confirmation := store.GetClient().newUsersConfirmation(ctx, result, current)
	if err := store.UpdateDocument(ctx, func(next *configuration.Document) error {
		if next.Users != document.Users && next.Users != string(result.Format()) {
			return errors.New("another command has changed the users meanwhile: run this one again")
		}
		next.Users = string(result.Format())
		return nil
	}); err != nil {
		return nil, nil, err
	}
	stored := store.GetClient()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go confirmation.collectLaterDigests(ctx, store)
	outdatedMachines = stored.waitForDeliveredUsers(ctx, confirmation)
	outdatedMachines = append(outdatedMachines, stored.waitForNodeUsers(ctx, confirmation)...)
	return result, stored.waitForGatewayUsers(ctx, confirmation, outdatedMachines), nil
}

// usersConfirmation says which responses prove that a process enforces changed users.
type usersConfirmation struct {
	digest   string
	revision uint64
	// laterDigests has a key for the users of each later command, which has started from the changed ones.
	laterDigests sync.Map
	// laterDocument is the newest that the group has confirmed since the change, or nil.
	laterDocument atomic.Pointer[configuration.Document]
	// admittingMachines have accepted the operator before a change that revokes its secret, so a later refusal proves that change.
	// Another machine may refuse because it has missed an earlier one.
	admittingMachines []string
}

func (c *Client) newUsersConfirmation(ctx context.Context, users *security.Users, operator credentials.Credentials) *usersConfirmation {
	confirmation := &usersConfirmation{digest: users.ComputeDigest(), revision: users.GetRevision()}
	if operator.Secret != "" && users.FindRole(operator.User, security.HashSecret([]byte(operator.Secret))) == security.RoleNone {
		responses, _ := c.CollectDetails(ctx, c.cluster.Nodes) // The other machines cannot confirm.
		for node := range responses {
			confirmation.admittingMachines = append(confirmation.admittingMachines, node.Machine)
		}
	}
	return confirmation
}

// collectLaterDigests follows the storing of the change, and returns when ctx is done. A higher revision alone
// proves nothing, because another epoch can lack the change.
func (u *usersConfirmation) collectLaterDigests(ctx context.Context, store *DocumentStore) {
	const pollInterval = 250 * time.Millisecond
	epoch := store.GetClient().document.Revision.Epoch
	for clock.SleepUntilDone(ctx, pollInterval) {
		err := store.ConfirmDocument(ctx)
		document := store.GetClient().document
		if err != nil || document.Revision.Epoch != epoch {
			continue
		}
		u.laterDocument.Store(document)
		if users := document.ParseUsers(); users.GetRevision() > u.revision {
			u.laterDigests.Store(users.ComputeDigest(), true)
		}
	}
}

// hasNodeExited reports whether node, whose request has failed with err, was removed after the change and has stopped.
func (u *usersConfirmation) hasNodeExited(node topology.Node, err error) bool {
	document := u.laterDocument.Load()
	return errors.Is(err, syscall.ECONNREFUSED) && document != nil &&
		!slices.ContainsFunc(document.ListPossibleNodes(), func(listed topology.Node) bool { return listed.ID == node.ID })
}

func (u *usersConfirmation) checkResponse(machineName, digest string, err error) error {
	_, isLater := u.laterDigests.Load(digest)
	switch isRefusal := errors.Is(err, ErrAccessDenied) || errors.Is(err, respconn.ErrAuthentication); {
	case errors.Is(err, ErrUsersUnconfirmed):
	case isRefusal && slices.Contains(u.admittingMachines, machineName):
		return nil
	case isRefusal, err == nil && digest != u.digest && !isLater:
		return errOtherUsers
	}
	return err
}

// waitForDeliveredUsers returns the machines that may not have stored a change which revokes the operator's secret, and have only nodes to ask.
// It precedes the offer of the document. Until then a node's refusal proves that its supervisor has stored the document, unless a plan of slots offers it.
func (c *Client) waitForDeliveredUsers(ctx context.Context, confirmation *usersConfirmation) (outdatedMachines []string) {
	names := slices.DeleteFunc(c.cluster.GetMachineNames(), func(name string) bool {
		_, hasMonitor := c.findMonitor(name)
		_, hasGateway := c.cluster.FindGatewayAddress(name)
		return hasMonitor || hasGateway || !slices.Contains(confirmation.admittingMachines, name)
	})
	if c.document.FindSlotPlan() != nil {
		return names
	}
	return listUnconfirmedMachines(ctx, names, nil, func(ctx context.Context, name string) error { return c.checkCachedUsers(ctx, name, confirmation) })
}

// waitForNodeUsers gives up on a silent node at once, unless a plan runs, which starts and stops nodes.
func (c *Client) waitForNodeUsers(ctx context.Context, confirmation *usersConfirmation) (outdatedMachines []string) {
	nodes := slices.Concat(c.cluster.Nodes, c.GetGroupClient().cluster.Nodes)
	silent, _ := c.OfferDocument(ctx, nodes, c.document)
	hasRunningPlan := len(c.document.ListRunningPlans()) > 0
	ctx, cancel := context.WithTimeout(ctx, usersTimeout)
	defer cancel()
	var mutex sync.Mutex
	_ = ForEachNode(nodes, func(node topology.Node) error {
		err := RetryUntilSuccess(ctx, func() error {
			status, err := c.GetSecurityStatus(ctx, node)
			if confirmation.hasNodeExited(node, err) { // waitForGatewayUsers checks that its machine has stored the change.
				return nil
			}
			if err = confirmation.checkResponse(node.Machine, status.Users, err); !errors.Is(err, errOtherUsers) && slices.Contains(silent, node) && !hasRunningPlan {
				return MarkPermanent(err)
			}
			return err
		})
		if err != nil {
			mutex.Lock()
			defer mutex.Unlock()
			outdatedMachines = append(outdatedMachines, node.Machine)
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(outdatedMachines)))
}

// waitForGatewayUsers returns skippedMachines and the other machines whose gateway has not confirmed users.
func (c *Client) waitForGatewayUsers(ctx context.Context, confirmation *usersConfirmation, skippedMachines []string) (outdatedMachines []string) {
	return listUnconfirmedMachines(ctx, c.cluster.GetMachineNames(), skippedMachines, func(ctx context.Context, name string) error {
		return c.checkGatewayUsers(ctx, name, confirmation)
	})
}

// listUnconfirmedMachines returns those of names that are in skippedMachines, or for which checkMachine fails until usersTimeout.
func listUnconfirmedMachines(ctx context.Context, names, skippedMachines []string, checkMachine func(context.Context, string) error) (outdatedMachines []string) {
	ctx, cancel := context.WithTimeout(ctx, usersTimeout)
	defer cancel()
	outdatedMachines = make([]string, len(names))
	var queries sync.WaitGroup
	for index, name := range names {
		queries.Go(func() {
			if slices.Contains(skippedMachines, name) || RetryUntilSuccess(ctx, func() error { return checkMachine(ctx, name) }) != nil {
				outdatedMachines[index] = name
			}
		})
	}
	queries.Wait()
	return slices.DeleteFunc(outdatedMachines, func(name string) bool { return name == "" })
}

// checkGatewayUsers asks the supervisor, or else the gateway itself, or else a node. Each confirms only users that the machine has stored.
func (c *Client) checkGatewayUsers(ctx context.Context, machineName string, confirmation *usersConfirmation) error {
	var actual string
	status, err := c.GetMachineStatus(ctx, machineName)
	if (errors.Is(err, ErrNoSupervisor) || errors.Is(err, ErrAccessDenied)) && c.hasOutdatedRemovedNode(ctx, machineName, confirmation) {
		return errOtherUsers
	}
	switch address, hasGateway := c.cluster.FindGatewayAddress(machineName); {
	case err == nil && status.UsersRevision < confirmation.revision:
		return errOtherUsers
	case err == nil && status.Gateway == nil:
		return nil
	case errors.Is(err, ErrNoSupervisor) && !hasGateway:
		return c.checkCachedUsers(ctx, machineName, confirmation)
	case err == nil && status.Gateway.Report != nil:
		actual = status.Gateway.Report.Users
	case errors.Is(err, ErrNoSupervisor), errors.Is(err, ErrAccessDenied) && hasGateway:
		var fields map[string]string
		fields, err = fetchInfoFields(ctx, address, c.getCredentials)
		if errors.Is(err, syscall.ECONNREFUSED) && len(c.cluster.GetMachineNodes(machineName)) == 0 {
			return nil // A retired machine has been stopped.
		}
		actual = fields["users_digest"]
	}
	return confirmation.checkResponse(machineName, actual, err)
}

// hasOutdatedRemovedNode reports whether a removed node of the named machine may still admit other users. A timeout proves no stop.
func (c *Client) hasOutdatedRemovedNode(ctx context.Context, machineName string, confirmation *usersConfirmation) bool {
	return ForEachNode(c.listRemovedNodes(machineName), func(node topology.Node) error {
		status, err := c.GetSecurityStatus(ctx, node)
		if err == nil || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrAccessDenied) {
			return confirmation.checkResponse(machineName, status.Users, err)
		}
		return nil // It has stopped, and another process may have its port.
	}) != nil
}

// hasRunningRemovedNode reports whether a removed node of the named machine still responds.
func (c *Client) hasRunningRemovedNode(ctx context.Context, machineName string) bool {
	var isRunning atomic.Bool
	_ = ForEachNode(c.listRemovedNodes(machineName), func(node topology.Node) error { // A stopped node causes an error.
		_, err := c.GetSecurityStatus(ctx, node)
		isRunning.CompareAndSwap(false, err == nil || errors.Is(err, ErrAccessDenied))
		return err
	})
	return isRunning.Load()
}

func (c *Client) listRemovedNodes(machineName string) []topology.Node {
	if c.document == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.document.RemovedNodes), func(node topology.Node) bool { return node.Machine != machineName })
}

// checkCachedUsers returns nil unless the nodes of the named machine would restart with earlier users.
func (c *Client) checkCachedUsers(ctx context.Context, machineName string, confirmation *usersConfirmation) error {
	nodes := c.cluster.GetMachineNodes(machineName)
	if len(nodes) == 0 {
		return nil
	}
	report, err := c.fetchConfiguration(ctx, nodes[0], c.document.Revision, "&stored")
	if err == nil && report.CachedUsersRevision != nil && *report.CachedUsersRevision < confirmation.revision {
		return errOtherUsers
	}
	return confirmation.checkResponse(machineName, confirmation.digest, err)
}

// SelectAuthenticatingMachines omits those of names that have no nodes and do not respond. The document keeps a machine after its retirement.
// unreachable holds the omitted ones that have not refused a connection. Their gateways may run until their UsersLease expires.
func (c *Client) SelectAuthenticatingMachines(ctx context.Context, names []string) (selected, unreachable []string) {
	dialErrors := make([]error, len(names))
	_ = runConcurrently(len(names), func(index int) error { // It returns no error.
		if len(c.cluster.GetMachineNodes(names[index])) == 0 && !c.hasRunningRemovedNode(ctx, names[index]) {
			ctx, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			address, _ := c.cluster.FindGatewayAddress(names[index])
			socket, err := respconn.DialTCP(ctx, address)
			if dialErrors[index] = err; err == nil {
				socket.Close()
			}
		}
		return nil
	})
	for index, name := range names {
		if _, hasGateway := c.cluster.FindGatewayAddress(name); dialErrors[index] == nil {
			selected = append(selected, name)
		} else if hasGateway && !errors.Is(dialErrors[index], syscall.ECONNREFUSED) {
			unreachable = append(unreachable, name)
		}
	}
	return selected, unreachable
}
