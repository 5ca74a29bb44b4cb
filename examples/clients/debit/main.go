// Command debit debits a card through a gateway on the same host, with go-redis: go run . PORT KEY AMOUNT REQUEST_ID
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"regexp"
	"time"

	"github.com/redis/go-redis/v9"
)

// settledPattern matches the errors that the request ID remembers. After any other, the card may have been charged.
var settledPattern = regexp.MustCompile(`^(NOKEY|BADVALUE|IDCONFLICT) `)

// debitCard applies at most once. After the outcome was unknown, repeat it with the same requestID, or send VOID.
func debitCard(ctx context.Context, client *redis.Client, key, amount, requestID string) (isApproved bool, remaining int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		switch reply, err := client.Do(ctx, "DEBIT", key, amount, requestID).Int64Slice(); {
		case err == nil:
			return reply[0] == 1, reply[1], nil
		case settledPattern.MatchString(err.Error()):
			return false, 0, err
		case ctx.Err() != nil || redis.HasErrorPrefix(err, "") && !redis.HasErrorPrefix(err, "TRYAGAIN") && !redis.HasErrorPrefix(err, "UNCERTAIN"):
			return false, 0, fmt.Errorf("outcome unknown: %w", err)
		}
	}
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("expected the arguments PORT KEY AMOUNT REQUEST_ID")
	}
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1], MaxRetries: -1, ReadTimeout: -1, ContextTimeoutEnabled: true})
	isApproved, remaining, err := debitCard(context.Background(), client, os.Args[2], os.Args[3], os.Args[4])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("approved: %t, remaining: %d\n", isApproved, remaining)
}
