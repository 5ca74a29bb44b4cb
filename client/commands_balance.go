package client

import (
	"context"
	"iter"
	"strconv"
	"time"
)

// Balance describes a key that holds an integer. Available is its value, and equals Limit-Spent-Held.
type Balance struct{ Limit, Spent, Held, Available int64 }

func (r *fieldReader) readBalance() Balance {
	return Balance{Limit: r.readInteger(), Spent: r.readInteger(), Held: r.readInteger(), Available: r.readInteger()}
}

// GetBalance returns the balance of key (BALANCE).
func (c *Client) GetBalance(ctx context.Context, key string) (balance Balance, found bool, err error) {
	reply, err := c.Execute(ctx, "BALANCE", key)
	if err != nil || reply.Kind == KindNull {
		return Balance{}, false, err
	}
	fields := newFieldReader(reply)
	balance = fields.readBalance()
	return balance, true, fields.getReadError()
}

// SetLimit creates key, or changes its limit and keeps what is spent and held (SETLIMIT). It is applied at most once.
func (c *Client) SetLimit(ctx context.Context, key string, limit int64, requestID string) (Balance, error) {
	reply, err := c.Execute(ctx, "SETLIMIT", key, strconv.FormatInt(limit, 10), requestID)
	if err != nil {
		return Balance{}, err
	}
	fields := newFieldReader(reply)
	balance := fields.readBalance()
	return balance, fields.getWriteError(requestID)
}

// Outcome is the present state of a request ID.
type Outcome struct {
	Status Status
	// Settled, Released and Held are the totals of the request and of its raises, captures, voids and expiry.
	Settled, Released, Held int64
	// Amount is what an authorization, a debit or a credit has approved.
	Amount int64
	// Command is the name of the command that has used the ID, in lower case, or empty if none has.
	Command string
}

// GetOutcome reads what has become of a request (OUTCOME). A request with StatusUnknown may still arrive.
func (c *Client) GetOutcome(ctx context.Context, key, requestID string) (Outcome, error) {
	reply, err := c.Execute(ctx, "OUTCOME", key, requestID)
	if err != nil {
		return Outcome{}, err
	}
	fields := newFieldReader(reply)
	outcome := Outcome{
		Status: Status(fields.readString()), Settled: fields.readInteger(), Released: fields.readInteger(), Held: fields.readInteger(),
		Amount: fields.readInteger(), Command: fields.readString(),
	}
	return outcome, fields.getReadError()
}

// Hold is an open hold.
type Hold struct {
	ID            string
	Held, Settled int64
	// TTL is the time until the hold expires.
	TTL time.Duration
	// HeldByKey has the part of each limit's held amount that the hold causes.
	HeldByKey map[string]int64
}

// ListHolds yields the open holds whose first limit is key (HOLDS), and ends after an error. It yields no hold twice,
// and each one that is open throughout.
func (c *Client) ListHolds(ctx context.Context, key string) iter.Seq2[Hold, error] {
	return func(yield func(Hold, error) bool) {
		for cursor := "0"; ; {
			holds, next, err := c.readHolds(ctx, key, cursor)
			if err != nil {
				yield(Hold{}, err)
				return
			}
			for _, hold := range holds {
				if !yield(hold, nil) {
					return
				}
			}
			if cursor = next; cursor == "0" {
				return
			}
		}
	}
}

func (c *Client) readHolds(ctx context.Context, key, cursor string) (holds []Hold, next string, err error) {
	reply, err := c.Execute(ctx, "HOLDS", key, cursor)
	if err != nil {
		return nil, "", err
	}
	page := newFieldReader(reply)
	next = page.readString()
	for list := page.readArray(); list.hasMore(); {
		fields := list.readArray()
		hold := Hold{
			ID: fields.readString(), Held: fields.readInteger(), Settled: fields.readInteger(),
			TTL: time.Duration(fields.readInteger()) * time.Millisecond, HeldByKey: map[string]int64{},
		}
		for shares := fields.readArray(); shares.hasMore(); {
			share := shares.readArray()
			shareKey := share.readString()
			hold.HeldByKey[shareKey] = share.readInteger()
		}
		holds = append(holds, hold)
	}
	return holds, next, page.getReadError()
}
