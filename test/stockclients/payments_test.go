package stockclients

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-pay/leasekv/examples/clients"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

type paymentStore interface {
	Authorize(ctx context.Context, keys []string, amount int64, requestID string, options ...string) (clients.Authorization, error)
	Capture(ctx context.Context, key string, amount int64, requestID string) (clients.Outcome, error)
	Void(ctx context.Context, key, requestID string) (clients.Outcome, error)
	GetOutcome(ctx context.Context, key, requestID string) (clients.Outcome, error)
	SetOnce(ctx context.Context, key, value, requestID string) error
	LowerLimit(ctx context.Context, key string, amount int64, requestID string) (int64, error)
}

// startPayments makes every caller run checkPayments without a pause, so that a fault interrupts one of its commands.
func startPayments(callers []*caller) (stop func()) {
	var workers sync.WaitGroup
	var isStopping atomic.Bool
	for _, c := range callers {
		workers.Go(func() {
			for index := 0; index == 0 || !isStopping.Load() && !c.t.Failed(); index++ {
				c.checkPayments(fmt.Sprintf("{%s}%s:%d:", c.cards[0].key, c.name, index))
			}
		})
	}
	return func() {
		isStopping.Store(true)
		workers.Wait()
	}
}

// checkPayments uses new keys, so every reply is predictable.
func (c *caller) checkPayments(keyPrefix string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), testcluster.Timeout)
	defer cancel()
	expectResult := func(expected string) func(any, error) {
		return func(actual any, err error) {
			assert.NoError(c.t, err, keyPrefix)
			assert.Equal(c.t, expected, strings.ReplaceAll(fmt.Sprint(actual), keyPrefix, ""), keyPrefix)
		}
	}
	s, card, account, frozen := c.store, keyPrefix+"card", keyPrefix+"account", keyPrefix+"frozen"
	authorize := func(amount int64, requestID, options string) (clients.Authorization, error) {
		return s.Authorize(ctx, []string{card, account, keyPrefix + "swipes", frozen}, amount, requestID, strings.Fields("INIT 3 5 3600 COUNT 3 UNLESS 4 "+options)...)
	}
	expectResult("<nil>")(nil, s.SetOnce(ctx, card, "100", "open"))
	expectResult("<nil>")(nil, s.SetOnce(ctx, account, "50", "open"))
	expectResult("{false 0 insufficient account [100 50 5 0]}")(authorize(80, "large", ""))
	expectResult("{true 30 approved  [70 20 4 0]}")(authorize(30, "hotel", "HOLD 3600"))
	expectResult("{true 20 partial account [50 0 4 0]}")(authorize(25, "night", "RAISE hotel PARTIAL"))
	expectResult("{held 50}")(s.GetOutcome(ctx, card, "hotel"))
	expectResult("{captured 40}")(s.Capture(ctx, card, 40, "hotel"))
	expectResult("{true 10 approved  [50 0 3 0]}")(authorize(10, "taxi", ""))
	expectResult("{voided 10}")(s.Void(ctx, card, "taxi"))
	expectResult("{unknown 0}")(s.Void(ctx, card, "delayed"))
	expectResult("{false 0 voided  [60 10 4 0]}")(authorize(1, "delayed", ""))
	expectResult("-10")(s.LowerLimit(ctx, card, 70, "lower"))
	expectResult("<nil>")(nil, s.SetOnce(ctx, card, "100", "open"))
	expectResult("<nil>")(nil, s.SetOnce(ctx, frozen, "1", "freeze"))
	expectResult("{false 0 blocked frozen [-10 10 4 0]}")(authorize(1, "stolen", ""))
	_, err := s.Capture(ctx, card, 1, "taxi")
	assert.ErrorContains(c.t, err, "NOHOLD voided", keyPrefix)
	assert.NotContains(c.t, fmt.Sprint(err), "outcome unknown", keyPrefix)
}

func (s *processStore) Authorize(ctx context.Context, keys []string, amount int64, requestID string, options ...string) (clients.Authorization, error) {
	arguments := []any{keys, amount, requestID}
	for _, option := range options {
		arguments = append(arguments, option)
	}
	return callMethod[clients.Authorization](ctx, s, "authorize", arguments...)
}

func (s *processStore) Capture(ctx context.Context, key string, amount int64, requestID string) (clients.Outcome, error) {
	return callMethod[clients.Outcome](ctx, s, "capture", key, amount, requestID)
}

func (s *processStore) Void(ctx context.Context, key, requestID string) (clients.Outcome, error) {
	return callMethod[clients.Outcome](ctx, s, "void", key, requestID)
}

func (s *processStore) GetOutcome(ctx context.Context, key, requestID string) (clients.Outcome, error) {
	return callMethod[clients.Outcome](ctx, s, "getOutcome", key, requestID)
}

func (s *processStore) SetOnce(ctx context.Context, key, value, requestID string) error {
	_, err := callMethod[any](ctx, s, "setOnce", key, value, requestID)
	return err
}

func (s *processStore) LowerLimit(ctx context.Context, key string, amount int64, requestID string) (int64, error) {
	return callMethod[int64](ctx, s, "lowerLimit", key, amount, requestID)
}
