// Package ledger is the reference model of the commands that move money. It follows docs/payment-commands.md and shares
// no code with the state machine. The simulator and the history checker compare every reply with it.
//
// It omits overflow, values that are not integers, and the expiry of request IDs.
package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// Name is the name of a command.
type Name string

// The commands of the model.
const (
	Authorize Name = "AUTHORIZE"
	Capture   Name = "CAPTURE"
	Void      Name = "VOID"
	Debit     Name = "DEBIT"
	Credit    Name = "CREDIT"
	Set       Name = "SET"
	Delete    Name = "DEL"
	SetLimit  Name = "SETLIMIT"
	Decrement Name = "DECRBY"
	Balance   Name = "BALANCE"
	Holds     Name = "HOLDS"
	Outcome   Name = "OUTCOME"
	GetValues Name = "MGET"
)

// Mode is an option without a value. The zero value is none.
type Mode string

// The modes.
const (
	Partial  Mode = "PARTIAL" // of Authorize
	Force    Mode = "FORCE"   // of Authorize
	More     Mode = "MORE"    // of Capture
	IfAbsent Mode = "NX"      // of Set
)

// Role is what Authorize does with a key. The zero value charges the amount.
type Role string

// The other roles.
const (
	Count   Role = "COUNT"
	Unless  Role = "UNLESS"
	Attempt Role = "ATTEMPT"
)

// Key is one key of a command, with its options of Authorize.
type Key struct {
	Name       string        `json:"name"`
	Role       Role          `json:"role,omitzero"`
	HasInitial bool          `json:"has_initial,omitzero"`
	Initial    int64         `json:"initial,omitzero"`
	InitialTTL time.Duration `json:"initial_ttl_ns,omitzero"`
}

// Command is one request.
type Command struct {
	Name Name  `json:"name"`
	Keys []Key `json:"keys"`
	// Amount is also the value of Set, the limit of SetLimit, and the AMOUNT of Void unless it is 0.
	Amount    int64         `json:"amount,omitzero"`
	RequestID string        `json:"request_id,omitzero"`
	Mode      Mode          `json:"mode,omitzero"`
	Hold      time.Duration `json:"hold_ns,omitzero"`
	// TargetID names the payment of a Capture or a Void, or is the argument of RAISE.
	TargetID string `json:"target_id,omitzero"`
}

// Request identifies a request: the first key owns the ID.
type Request struct{ Key, ID string }

// GetRequest returns the request of c.RequestID.
func (c *Command) GetRequest() Request { return Request{c.Keys[0].Name, c.RequestID} }

// GetTarget returns the request of c.TargetID.
func (c *Command) GetTarget() Request { return Request{c.Keys[0].Name, c.TargetID} }

// NewOutcome returns the Outcome of r.
func (r Request) NewOutcome() Command {
	return Command{Name: Outcome, Keys: []Key{{Name: r.Key}}, RequestID: r.ID}
}

// IsRead reports whether c never changes the state.
func (c *Command) IsRead() bool {
	return slices.Contains([]Name{Outcome, GetValues, Balance, Holds}, c.Name)
}

// OpensShortHold reports whether c, if approved, opens a hold that expires within a test.
func (c *Command) OpensShortHold() bool { return c.TargetID == "" && c.Hold > 0 && c.Hold < LongHold }

// Validate returns an error unless State.ExecuteCommand accepts c.
func (c *Command) Validate() error {
	if !c.IsRead() && !slices.Contains([]Name{Authorize, Capture, Void, Debit, Credit, Set, Delete, SetLimit, Decrement}, c.Name) || len(c.Keys) == 0 {
		return fmt.Errorf("command %q with %d keys must have a known name and at least one key", c.Name, len(c.Keys))
	}
	return nil
}

// ListKeyNames returns the names of c.Keys.
func (c *Command) ListKeyNames() []string {
	names := make([]string, len(c.Keys))
	for index, key := range c.Keys {
		names[index] = key.Name
	}
	return names
}

// ListArguments returns c as a client sends it. A server accepts only durations of whole seconds.
func (c *Command) ListArguments() []string {
	arguments := append([]string{string(c.Name)}, c.ListKeyNames()...)
	appendIf := func(isPresent bool, words ...string) {
		if isPresent {
			arguments = append(arguments, words...)
		}
	}
	if c.Name == Authorize {
		arguments = slices.Insert(arguments, 1, strconv.Itoa(len(c.Keys)))
	}
	amount := strconv.FormatInt(c.Amount, 10)
	appendIf(c.Name == Holds, "0")
	appendIf(c.Name == Capture || c.Name == Void, c.TargetID)
	appendIf(!c.IsRead() && c.Name != Void && c.Name != Delete, amount)
	appendIf(c.Name == Set && c.RequestID != "", "ID")
	appendIf(c.RequestID != "", c.RequestID)
	appendIf(c.Name == Void && c.Amount > 0, "AMOUNT", amount)
	appendIf(c.Mode != "", string(c.Mode))
	appendIf(c.Hold > 0, "HOLD", formatSeconds(c.Hold))
	appendIf(c.Name == Authorize && c.TargetID != "", "RAISE", c.TargetID)
	for index, key := range c.Keys {
		appendIf(key.Role != "", string(key.Role), strconv.Itoa(index+1))
		appendIf(key.HasInitial, "INIT", strconv.Itoa(index+1), strconv.FormatInt(key.Initial, 10), formatSeconds(key.InitialTTL))
	}
	return arguments
}

func formatSeconds(duration time.Duration) string {
	return strconv.FormatFloat(duration.Seconds(), 'f', -1, 64)
}

func (c *Command) String() string { return fmt.Sprint(c.ListArguments()) }
