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
	// ID is unique for the card or account.
	ID string `json:"id"`
	// Time is when the message was first sent.
	Time    time.Time `json:"time"`
	Account string    `json:"account"`
	// Card is empty if the message concerns the account's own limit.
	Card string `json:"card"`
	// Amount is in cents. In a reversal, 0 means everything that is held.
	Amount int64 `json:"amount"`
	// TargetID is the ID of the authorization or freeze that the message changes. An increment also has its Time.
	TargetID   string    `json:"target_id"`
	TargetTime time.Time `json:"target_time"`
	// HasMore marks a capture that is not the last of its authorization.
	HasMore bool `json:"has_more"`
}

func (m *message) validateFields(messageType *messageType) error {
	switch {
	case m.ID == "" || m.Account == "" || m.Time.IsZero():
		return fmt.Errorf("id %q, account %q and time are required", m.ID, m.Account)
	case strings.ContainsAny(m.Account+m.Card, "{}:"):
		return fmt.Errorf("account %q and card %q must contain no brace or colon", m.Account, m.Card)
	case m.Card == "" && !messageType.acceptsAccount:
		return fmt.Errorf("type %q requires a card", m.Type)
	case m.Amount < 0:
		return fmt.Errorf("amount %d is negative", m.Amount)
	case messageType.hasTarget == (m.TargetID == "") || (m.Type == "increment") == m.TargetTime.IsZero():
		return fmt.Errorf("target_id %q or target_time is missing, or does not belong to type %q", m.TargetID, m.Type)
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
	return m.getLimitKey() + ":" + name + ":" + cmp.Or(m.TargetTime, m.Time).UTC().Format(time.DateOnly)
}

func (m *message) getAttemptKey() string {
	return m.getLimitKey() + ":attempts:" + m.Time.UTC().Format("2006-01-02T15")
}
