package upgrade

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

const (
	accountCount   = 8
	initialBalance = 1_000_000_000
	shortTTL       = 500 * time.Millisecond
	longTTL        = 24 * time.Hour
	loadInterval   = 5 * time.Millisecond
)

// account has one writer, whose debit number n has the amount 1 and the request ID n. Every reply is therefore predictable.
type account struct {
	key        string
	debitCount int64
	createdAt  time.Time
}

// checkDebit sends debit number n, for the first time or again.
func (a *account) checkDebit(ctx context.Context, store *client.Client, n int64) error {
	expected := client.Decision{IsApproved: true, Remaining: initialBalance - n}
	actual, err := store.DebitWithID(ctx, a.key, 1, strconv.FormatInt(n, 10))
	if err == nil && actual != expected {
		return fmt.Errorf("DEBIT %s with request ID %d: expected %+v, actual %+v", a.key, n, expected, actual)
	}
	return err
}

func (a *account) checkBalance(ctx context.Context, store *client.Client) error {
	actual, _, err := store.GetInteger(ctx, a.key)
	if expected := initialBalance - a.debitCount; err == nil && actual != expected {
		return fmt.Errorf("GET %s: expected %d, actual %d", a.key, expected, actual)
	}
	return err
}

// checkNextDebit sends a new debit, repeats an earlier one, and reads the balance.
func (a *account) checkNextDebit(ctx context.Context, store *client.Client) error {
	a.debitCount++
	return errors.Join(a.checkDebit(ctx, store, a.debitCount), a.checkDebit(ctx, store, (a.debitCount+1)/2), a.checkBalance(ctx, store))
}

// checkExpiry writes a key and reads it until it expires, which must not be before shortTTL.
func checkExpiry(ctx context.Context, store *client.Client) error {
	const key = "expiring"
	sentAt := time.Now()
	exists, err := store.SetWithOptions(ctx, key, []byte("1"), client.SetOptions{TTL: shortTTL})
	if unknownOutcome := new(client.UnknownOutcomeError); errors.As(err, &unknownOutcome) {
		return nil // The client does not resend SET after a lost connection.
	}
	for err == nil && exists && time.Since(sentAt) < testcluster.Timeout {
		time.Sleep(loadInterval)
		_, exists, err = store.Get(ctx, key)
	}
	if elapsed := time.Since(sentAt); err == nil && (exists || elapsed < shortTTL) {
		return fmt.Errorf("key with a TTL of %s: exists is %t after %s", shortTTL, exists, elapsed)
	}
	return err
}

func (c *cluster) dialClient() *client.Client {
	store, err := client.Dial(testcluster.NewContext(c.t), client.Options{
		AllowAnyIncarnation: true,
		Addresses:           []string{"127.0.0.1:" + strconv.Itoa(c.basePort)}, RetryTimeout: testcluster.Timeout,
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

// checkedLoad fails the test at the first wrong reply or failed request.
type checkedLoad struct {
	store      *client.Client
	accounts   []*account
	isStopping atomic.Bool
	workers    sync.WaitGroup
}

func startLoad(c *cluster) *checkedLoad {
	load := &checkedLoad{store: c.dialClient()}
	c.t.Cleanup(load.stopWorkers)
	for index := range accountCount {
		a := &account{key: "account:" + strconv.Itoa(index), createdAt: time.Now()}
		load.writeValue(c.t, a.key, []byte(strconv.Itoa(initialBalance)))
		load.accounts = append(load.accounts, a)
		load.startWorker(c.t, a.checkNextDebit)
	}
	load.startWorker(c.t, checkExpiry)
	return load
}

func (l *checkedLoad) writeValue(t *testing.T, key string, value []byte) {
	testcluster.WaitUntil(t, func() error {
		_, err := l.store.SetWithOptions(t.Context(), key, value, client.SetOptions{TTL: longTTL})
		return err
	})
}

// startWorker runs check at least once, and repeats it until stopWorkers.
func (l *checkedLoad) startWorker(t *testing.T, check func(context.Context, *client.Client) error) {
	l.workers.Go(func() {
		for isStopping := false; !isStopping; isStopping = l.isStopping.Load() {
			if err := check(t.Context(), l.store); err != nil {
				t.Error(err)
				return
			}
			time.Sleep(loadInterval)
		}
	})
}

func (l *checkedLoad) stopWorkers() {
	l.isStopping.Store(true)
	l.workers.Wait()
}

// requireAccounts checks the balances, TTLs and request IDs in c, after stopWorkers.
func (l *checkedLoad) requireAccounts(c *cluster) {
	ctx, store := testcluster.NewContext(c.t), c.dialClient()
	for _, a := range l.accounts {
		require.NoError(c.t, errors.Join(a.checkBalance(ctx, store), a.checkDebit(ctx, store, 1), a.checkDebit(ctx, store, a.debitCount)))
		ttl, _, err := store.GetTTL(ctx, a.key)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, ttl, longTTL-time.Since(a.createdAt), "TTL of %s", a.key)
	}
}
