package supervisor

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

// monitorUsers holds the stores of the monitor ports.
type monitorUsers struct {
	// mutex also orders the calls of publishUsers.
	mutex  sync.Mutex
	stores map[*security.Store]bool
}

// followUsers keeps the users of store current until ctx is done.
func (s *supervisor) followUsers(ctx context.Context, store *security.Store) {
	s.monitorUsers.mutex.Lock()
	s.monitorUsers.stores[store] = true
	s.monitorUsers.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		s.monitorUsers.mutex.Lock()
		defer s.monitorUsers.mutex.Unlock()
		delete(s.monitorUsers.stores, store)
	})
	s.publishUsers()
}

// publishUsers follows each change of the document or of areUsersConfirmed.
func (s *supervisor) publishUsers() {
	s.monitorUsers.mutex.Lock()
	defer s.monitorUsers.mutex.Unlock()
	isConfirmed, users := s.areUsersConfirmed.Load(), ""
	if document := s.document.Load(); document != nil {
		users = document.Users
	}
	for store := range s.monitorUsers.stores {
		if store.SetUsers(users); isConfirmed {
			store.ConfirmUsers()
		}
	}
	select {
	case s.deliveryRequests <- struct{}{}:
	default:
	}
}

// confirmUsers returns once any node has proved that the users of the machine's document are current. From then on, the monitor
// ports admit them, and so do the nodes whose own shard has no majority.
func (s *supervisor) confirmUsers(ctx context.Context) {
	const minDelay, maxDelay = 20 * time.Millisecond, documentPollInterval
	if !s.cluster.Load().IsSecured() {
		return
	}
	warningTime := time.Now()
	isConfirmed := clock.PollUntil(ctx, minDelay, maxDelay, func() bool {
		client := s.getClient(s.client)
		if client.GetDocument().ParseUsers() != nil {
			return client.AreUsersCurrent(ctx)
		}
		if time.Since(warningTime) >= time.Minute/2 {
			warningTime = time.Now()
			s.Logger.Warn("the machine has no configuration document with users, so it admits none: start the other machines, or run leasekv init, restore or adopt")
		}
		return false
	})
	s.areUsersConfirmed.Store(isConfirmed)
	s.publishUsers()
}

func (s *supervisor) formatConfirmationVariable() string {
	return fmt.Sprint(configuration.ConfirmationVariable, "=", s.areUsersConfirmed.Load())
}
