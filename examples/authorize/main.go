// Authorize approves or declines one card payment against a running cluster:
//
//	go run ./examples/authorize -allow-any-incarnation -card 42 -open-with 10000 -amount 2500 -payment swipe-1
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
)

// paymentTimeout is two default election timeouts, which covers a failover.
const paymentTimeout = 20 * time.Second

type payment struct {
	card, id             string
	amount, openingLimit int64
}

func main() {
	var p payment
	var options client.Options
	flag.StringVar(&options.Incarnation, "incarnation", "", "the incarnation of the cluster file")
	flag.BoolVar(&options.AllowAnyIncarnation, "allow-any-incarnation", false, "take the cluster that answers, as that of leasekv local")
	addresses := flag.String("addresses", "127.0.0.1:7000", "client addresses of some nodes, separated by commas")
	flag.StringVar(&p.card, "card", "", "the card's token")
	flag.StringVar(&p.id, "payment", "", "the payment's unique ID; repeating it returns the first decision")
	flag.Int64Var(&p.amount, "amount", 0, "the amount in cents")
	flag.Int64Var(&p.openingLimit, "open-with", 0, "create the card with this limit in cents, unless it exists")
	flag.Parse()
	options.Addresses = strings.Split(*addresses, ",")

	decision, err := authorizePayment(options, p)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println(decision)
}

// authorizePayment returns the decision as text.
func authorizePayment(options client.Options, p payment) (string, error) {
	if p.card == "" || p.id == "" || p.amount <= 0 {
		return "", errors.New("-card, -payment and a positive -amount are required")
	}
	ctx, cancel := context.WithTimeout(context.Background(), paymentTimeout)
	defer cancel()
	store, err := client.Dial(ctx, options)
	if err != nil {
		return "", err
	}
	defer store.Close()

	key := "limit:" + p.card
	if p.openingLimit > 0 {
		if err := createCard(ctx, store, key, p.openingLimit); err != nil {
			return "", fmt.Errorf("create the card: %w", err)
		}
	}

	// One command checks and subtracts, so concurrent payments cannot overspend.
	decision, err := store.DebitWithID(ctx, key, p.amount, p.id)
	switch {
	case errors.Is(err, client.ErrNoKey):
		return "declined: unknown card", nil
	case errors.Is(err, client.ErrUnknownOutcome):
		return "", fmt.Errorf("the card may have been charged; repeat the call with the same -payment: %w", err)
	case err != nil:
		return "", fmt.Errorf("this call charged nothing: %w", err)
	case decision.IsApproved:
		return fmt.Sprintf("approved: %d remaining", decision.Remaining), nil
	}
	return fmt.Sprintf("declined: %d remaining", decision.Remaining), nil
}

// createCard repeats SET NX while its outcome is unknown. That is safe because it never changes an existing card.
func createCard(ctx context.Context, store *client.Client, key string, limit int64) error {
	for {
		_, err := store.SetWithOptions(ctx, key, strconv.AppendInt(nil, limit, 10), client.SetOptions{IfAbsent: true})
		if !errors.Is(err, client.ErrUnknownOutcome) || ctx.Err() != nil {
			return err
		}
	}
}
