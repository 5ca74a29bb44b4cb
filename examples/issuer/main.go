// Issuer is a card issuer's service, modelled as in docs/spending-limits.md. It reads one JSON message from each
// line of its input, and prints one answer for each:
//
//	sed "s/NOW/$(date -u +%FT%TZ)/g" examples/issuer/messages.jsonl | go run ./examples/issuer -allow-any-incarnation
//
// It has no state of its own, so it may be killed at any time. The sender then repeats the unanswered
// message, or sends a reversal if that was an authorization.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/bellhaven-pay/leasekv/client"
)

// messageTimeout is two default election timeouts, which covers a failover.
const messageTimeout = 20 * time.Second

func main() {
	var options client.Options
	flag.StringVar(&options.Incarnation, "incarnation", "", "the incarnation of the cluster file")
	flag.BoolVar(&options.AllowAnyIncarnation, "allow-any-incarnation", false, "take the cluster that answers, as that of leasekv local")
	addresses := flag.String("addresses", "127.0.0.1:7000", "client addresses of some nodes, separated by commas")
	var service issuer
	flag.DurationVar(&service.hold, "hold", 7*24*time.Hour, "time after which an authorization that is not captured returns")
	flag.Int64Var(&service.dailyLimit, "daily-limit", 50_000, "cents that a card may spend in a day")
	flag.Int64Var(&service.dailySwipeCount, "daily-swipes", 20, "payments that a card may make in a day")
	flag.Int64Var(&service.hourlyAttemptCount, "hourly-attempts", 7, "authorizations, approved or not, that a card may attempt in an hour")
	flag.Parse()
	options.Addresses = strings.Split(*addresses, ",")
	if err := service.serveMessages(options, os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// serveMessages stops at the first message whose outcome it cannot tell, and leaves that unanswered.
func (s *issuer) serveMessages(options client.Options, input io.Reader, output io.Writer) (err error) {
	if s.hold <= 0 {
		return fmt.Errorf("hold %v must be positive", s.hold)
	}
	ctx, cancel := context.WithTimeout(context.Background(), messageTimeout)
	defer cancel()
	if s.store, err = client.Dial(ctx, options); err != nil {
		return err
	}
	defer s.store.Close()
	lines := bufio.NewScanner(input)
	for lines.Scan() {
		var m message
		decoder := json.NewDecoder(strings.NewReader(lines.Text()))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&m); errors.Is(err, io.EOF) {
			continue
		} else if err != nil {
			fmt.Fprintf(output, "%q: invalid: %q\n", m.ID, err)
			continue
		} else if decoder.More() {
			fmt.Fprintf(output, "%q: invalid: the line has text after its message\n", m.ID)
			continue
		}
		answer, err := s.answerMessage(&m)
		if err != nil {
			return fmt.Errorf("%s %q is unanswered: %w", m.Type, m.ID, err)
		}
		fmt.Fprintf(output, "%q: %s\n", m.ID, answer)
	}
	return lines.Err()
}
