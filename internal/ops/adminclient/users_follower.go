package adminclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/configuration"
	"github.com/bellhaven-pay/leasekv/internal/cluster/security"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
)

const (
	// UsersConfirmationTimeout is how long a UsersFollower's users stay in use after the last confirmation.
	UsersConfirmationTimeout = 30 * time.Second
	usersPollInterval        = time.Second
	// usersSurveyInterval separates the polls of all machines. The polls in between ask one node, over a kept connection.
	usersSurveyInterval = 5 * time.Second
)

// UsersFollower gives the store of a gateway without a supervisor the users that the nodes enforce.
type UsersFollower struct {
	// DiscoverClient is NewClientFromSeeds, or returns a client without a document if the cluster has no configuration group.
	DiscoverClient func(context.Context) (*Client, error)
	Store          *security.Store
	Logger         *slog.Logger

	// known has the newest document and users of the incarnation that was last confirmed.
	known      usersSurvey
	surveyTime time.Time
	hasFailed  bool
}

// StartPolling polls once, and then in the background until ctx is done. Call it before Store.WatchFiles.
func (f *UsersFollower) StartPolling(ctx context.Context) {
	f.Store.ConfirmUsersUntil(time.Time{})
	f.pollUsers(ctx)
	f.Store.ReloadFiles(f.Logger)
	go func() {
		for clock.SleepUntilDone(ctx, usersPollInterval) {
			f.pollUsers(ctx)
		}
	}()
}

func (f *UsersFollower) pollUsers(ctx context.Context) {
	if nodes := f.known.respondingNodes; len(nodes) > 0 && !f.hasFailed && time.Since(f.surveyTime) < usersSurveyInterval {
		survey, err := f.known.client.surveyUsers(ctx, nodes[:1], f.known.users)
		if f.setKnown(survey); err == nil {
			return
		}
	}
	f.surveyTime = time.Now()
	err := f.confirmUsers(ctx)
	if err == nil {
		f.Store.ConfirmUsersUntil(f.surveyTime.Add(UsersConfirmationTimeout))
	} else if !f.hasFailed && ctx.Err() == nil {
		f.Logger.Warn("cannot confirm the users", "cause", err)
	}
	f.hasFailed = err != nil
}

// confirmUsers asks the known machines, and else those of DiscoverClient, which may have replaced them or have been restored.
func (f *UsersFollower) confirmUsers(ctx context.Context) error {
	var knownErr error
	if f.known.client != nil {
		if knownErr = f.surveyMachines(ctx, f.known.client); knownErr == nil {
			return nil
		}
	}
	client, err := f.DiscoverClient(ctx)
	if client != nil {
		defer client.pooled.CloseIdleConnections()
	}
	_, isUnadopted := errors.AsType[unadoptedError](err)
	switch {
	case err == nil && client.document != nil:
		return f.surveyMachines(ctx, client)
	case err == nil || isUnadopted: // Users then change only through the files. That is no confirmation once a group is known.
		return knownErr
	}
	return errors.Join(knownErr, err)
}

// surveyMachines returns nil if the machines of a shard's majority have responded. Fewer may all have missed a change.
func (f *UsersFollower) surveyMachines(ctx context.Context, client *Client) error {
	defer client.pooled.CloseIdleConnections() // An admin port admits few connections.
	isKnown := f.known.client != nil && f.known.client.cluster.Incarnation == client.cluster.Incarnation
	var users *security.Users
	if isKnown {
		users = f.known.users
	}
	survey, err := client.surveyUsers(ctx, client.selectMachineNodes(), users)
	hasMajority := slices.ContainsFunc(survey.client.document.Shards, func(shard configuration.Shard) bool {
		return holdsMajority(survey.respondingNodes, shard.Layout)
	})
	if hasMajority || f.known.client == nil || isKnown && !survey.client.document.Revision.IsBefore(f.known.client.document.Revision) {
		rand.Shuffle(len(survey.respondingNodes), reflect.Swapper(survey.respondingNodes))
		f.setKnown(survey)
	}
	if !hasMajority {
		return errors.Join(fmt.Errorf("the %d machines that have responded hold no majority of a shard", len(survey.respondingNodes)), err)
	}
	return nil
}

func (f *UsersFollower) setKnown(survey usersSurvey) {
	if survey.users == nil {
		f.Store.SetSharedUsers("")
	} else if survey.users != f.known.users {
		f.Store.SetSharedUsers(string(survey.users.Format()))
	}
	f.known = survey
}
