package clients

import (
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"time"
)

const (
	// attemptTimeout is how long a call waits for a node before it tries a new connection to it. It exceeds the
	// cluster's request_timeout, so it expires only if a node is silent or slow.
	attemptTimeout = 2 * time.Second
	// hedgeDelay is how long a call waits for a reply before it also asks another node. A follower confirms a read
	// with a majority, so it is never stale, and redirects a debit to the leader.
	hedgeDelay = 200 * time.Millisecond
	// The delay after a failed attempt grows by retryDelayStep for each attempt, up to maxRetryDelay.
	retryDelayStep = 10 * time.Millisecond
	maxRetryDelay  = 100 * time.Millisecond
)

var (
	// rueidis removes the prefix ERR.
	retryablePattern = regexp.MustCompile(`^(MOVED|TRYAGAIN|CLUSTERDOWN|UNCERTAIN|(ERR )?max number of clients) `)
	redirectPattern  = regexp.MustCompile(`^MOVED \d+ (.+):(\d+)$`)
)

func isRetryableReply(message string) bool { return retryablePattern.MatchString(message) }

// parseRedirect returns the address in a MOVED reply, or "".
func parseRedirect(err error) string {
	if match := redirectPattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		return net.JoinHostPort(match[1], match[2])
	}
	return ""
}

// attempt is one command of a call to one node.
type attempt struct {
	address                 string
	startTime               time.Time
	isRedirected, isPending bool
}

// nodeSelector chooses the nodes of one call.
type nodeSelector struct {
	lastAttempts map[string]attempt
	redirect     string
}

// beginAttempt selects the target of a redirect, or else the node that was asked least recently. It skips
// a node whose reply may still come, so that a slow leader gets few duplicates.
func (s *nodeSelector) beginAttempt(addresses []string) (next attempt, isSelected bool) {
	next = attempt{startTime: time.Now(), isRedirected: s.redirect != "", isPending: true}
	if next.isRedirected {
		addresses, s.redirect = []string{s.redirect}, ""
	}
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		last := s.lastAttempts[address]
		return last.isPending && next.startTime.Sub(last.startTime) <= attemptTimeout
	})
	if len(addresses) == 0 {
		return attempt{}, false
	}
	next.address = slices.MinFunc(addresses, func(left, right string) int {
		return s.lastAttempts[left].startTime.Compare(s.lastAttempts[right].startTime)
	})
	s.lastAttempts[next.address] = next
	return next, true
}

// recordFailure follows no second redirect in a row, because two nodes may name each other.
func (s *nodeSelector) recordFailure(failed attempt, err error) {
	if s.lastAttempts[failed.address] == failed {
		failed.isPending = false
		s.lastAttempts[failed.address] = failed
	}
	if redirect := parseRedirect(err); redirect != "" && !failed.isRedirected {
		s.redirect = redirect
	}
}

type attemptResult[T any] struct {
	attempt attempt
	value   T
	err     error
}

// retryCall repeats send, which must be idempotent, until it succeeds, isFinal accepts its error, or ctx ends. It starts
// with the first of listNodes. An attempt that takes longer than hedgeDelay continues beside the next, so a slow reply is used too.
func retryCall[T any](ctx context.Context, listNodes func() []string, isFinal func(error) bool,
	send func(ctx context.Context, address string) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, selector := make(chan attemptResult[T]), nodeSelector{lastAttempts: map[string]attempt{}}
	runAttempt := func(current attempt) {
		value, err := send(ctx, current.address)
		select {
		case results <- attemptResult[T]{current, value, err}:
		case <-ctx.Done():
		}
	}
	var newest attempt
	var retryDelay time.Duration
	last := attemptResult[T]{err: errors.New("no reply")}
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
			retryDelay = min(retryDelay+retryDelayStep, maxRetryDelay)
			addresses := listNodes()
			if len(addresses) == 0 { // the first slot map is loading
				timer.Reset(retryDelay)
				continue
			}
			var isSelected bool
			if newest, isSelected = selector.beginAttempt(addresses); isSelected {
				go runAttempt(newest)
			}
			timer.Reset(hedgeDelay)
		case last = <-results:
			if last.err == nil || ctx.Err() == nil && isFinal(last.err) {
				return last.value, last.err
			}
			if selector.recordFailure(last.attempt, last.err); last.attempt == newest {
				timer.Reset(retryDelay)
			}
		case <-ctx.Done():
			return last.value, fmt.Errorf("%w; last attempt: %w", ctx.Err(), last.err)
		}
	}
}
