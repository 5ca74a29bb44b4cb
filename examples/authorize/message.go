package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// message comes from the card network or the issuer's back office. A repeated message is equal in every field.
type message struct {
	Type string `json:"type"`
	// ID is unique, except that capture, reverse and unfreeze have the ID of the message that they end.
	ID string `json:"id"`
	// Time is when the message was first sent.
	Time    time.Time `json:"time"`
	Account string    `json:"account"`
	// Card is empty if the message concerns the account's own limit.
	Card   string `json:"card"`
	Amount int64  `json:"amount"` // in cents
	// HoldID and HoldTime are the ID and Time of the authorization that an increment raises.
	HoldID   string    `json:"hold_id"`
	HoldTime time.Time `json:"hold_time"`
}

func (m *message) validateFields() error {
	switch isIncrement := m.Type == "increment"; {
	case m.ID == "" || m.Account == "" || m.Time.IsZero():
		return fmt.Errorf("id %q, account %q and time are required", m.ID, m.Account)
	case strings.ContainsAny(m.Account+m.Card, "{}:"):
		return fmt.Errorf("account %q and card %q must contain no brace or colon", m.Account, m.Card)
	case m.Card == "" && m.Type != "open" && m.Type != "change-limit" && m.Type != "balance":
		return fmt.Errorf("type %q requires a card", m.Type)
	case m.Amount < 0 && m.Type != "change-limit" || m.Amount == 0 && m.Type == "change-limit":
		return fmt.Errorf("amount %d is out of range for type %q", m.Amount, m.Type)
	case isIncrement == (m.HoldID == "") || isIncrement == m.HoldTime.IsZero():
		return fmt.Errorf("type is %q, and hold_id and hold_time belong to every increment and to nothing else", m.Type)
	}
	return nil
}

// getLimitKey returns the key of the card, or else of the account. The hash tag puts all keys of an account in one slot.
func (m *message) getLimitKey() string {
	if m.Card == "" {
		return m.getAccountKey()
	}
	return "{" + m.Account + "}card:" + m.Card
}

func (m *message) getAccountKey() string { return "{" + m.Account + "}account" }

func (m *message) getFreezeKey() string { return m.getLimitKey() + ":frozen" }

// getDailyKey does not read the clock, so a repeat after midnight names the same key.
func (m *message) getDailyKey(name string) string {
	return m.getLimitKey() + ":" + name + ":" + cmp.Or(m.HoldTime, m.Time).UTC().Format(time.DateOnly)
}
