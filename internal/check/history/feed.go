package history

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"

	"github.com/bellhaven-pay/leasekv/client"
	"github.com/bellhaven-pay/leasekv/internal/check/ledger"
)

// feedLedger is built from the deliveries of one shard alone.
type feedLedger struct {
	balances map[string]client.FeedBalance
	commands map[ledger.Request]*client.FeedCommand
	// setValues has each key with each value that a SET has stored.
	setValues map[ledger.Request]bool
}

// checkFeed checks P9. deliveries holds the operations with the command Consume, in the order of their arrival.
func (c *shardChecker) checkFeed(deliveries []Operation) {
	book := feedLedger{map[string]client.FeedBalance{}, map[ledger.Request]*client.FeedCommand{}, map[ledger.Request]bool{}}
	isSent, records := c.listSentWrites(), map[string]*client.FeedRecord{}
	var finalReads, writes []*Operation
	for index := range c.operations {
		if operation := &c.operations[index]; operation.Outcome == Answered && !operation.isRead() {
			writes = append(writes, operation)
		} else if operation.Outcome == Answered && operation.IsFinal {
			finalReads = append(finalReads, operation)
		}
	}
	undelivered := slices.SortedFunc(slices.Values(writes), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	for index := range deliveries {
		delivery := &deliveries[index]
		if first := records[delivery.RecordID]; first != nil {
			if c.totals.redeliveries++; !reflect.DeepEqual(first, delivery.Record) {
				c.addFinding(P9, Violated, delivery.End, "record %s differs from its first delivery", delivery.RecordID)
			}
			continue
		}
		records[delivery.RecordID] = delivery.Record
		c.totals.feedRecords++
		for len(undelivered) > 0 && book.explainsReply(undelivered[0]) {
			undelivered = undelivered[1:]
		}
		// A record can follow a final read, unless it was delivered, or it or a later one was acknowledged, before that read began.
		finalReads = slices.DeleteFunc(finalReads, func(read *Operation) bool {
			return read.Start < delivery.End && (len(undelivered) == 0 || read.Start < undelivered[0].End) && book.explainsReply(read)
		})
		c.addRecord(&book, delivery, isSent)
	}
	if !c.report.Run.Shards[c.shard].IsFeedComplete {
		c.addFinding(P9, Inconclusive, c.report.Run.Duration, "the consumer did not reach the end of the feed")
		return
	}
	for _, operation := range slices.Concat(writes, finalReads) {
		if !book.explainsReply(operation) {
			c.addFinding(P9, Violated, operation.End, "the feed does not show that %s", operation)
		}
	}
}

// getWriteIdentity returns what the record of a write names: its request ID, or else the value that it sets.
func (o *Operation) getWriteIdentity() ledger.Request {
	if o.Payment != nil {
		return ledger.Request{Key: o.Payment.Keys[0].Name, ID: cmp.Or(o.Payment.RequestID, "="+strconv.FormatInt(o.Payment.Amount, 10))}
	}
	return ledger.Request{Key: o.Key, ID: cmp.Or(o.RequestID, "="+strconv.FormatInt(o.Argument, 10))}
}

func (c *shardChecker) listSentWrites() map[ledger.Request]bool {
	isSent := map[ledger.Request]bool{}
	for index := range c.operations {
		if operation := &c.operations[index]; !operation.isRead() && operation.Outcome != Refused {
			isSent[operation.getWriteIdentity()] = true
		}
	}
	return isSent
}

// addCommand adds one step of a transaction, or with step 0 the only command of a record.
func (c *shardChecker) addCommand(book *feedLedger, delivery *Operation, step int, isSent map[ledger.Request]bool) {
	record, command := delivery.Record, &delivery.Record.FeedCommand
	if len(record.Steps) > 0 {
		command = &record.Steps[step]
	}
	identity := ledger.Request{Key: command.Key, ID: command.RequestID}
	switch {
	case book.commands[identity] != nil:
		c.addFinding(P9, Violated, delivery.End, "record %s repeats the request %v", delivery.RecordID, identity)
	case identity.ID != "":
		book.commands[identity] = command
	case command.Command == "set":
		// The history has only the last value that a transaction sets.
		for _, effect := range record.Effects {
			if effect.Key == command.Key {
				identity.ID = "=" + effect.Value
			}
		}
		book.setValues[identity] = true
	}
	if identity.ID != "" && !isSent[identity] {
		c.addFinding(P9, Violated, delivery.End, "record %s holds the write %v, which was refused or never sent", delivery.RecordID, identity)
	}
}

func (c *shardChecker) addRecord(book *feedLedger, delivery *Operation, isSent map[ledger.Request]bool) {
	for step := range max(len(delivery.Record.Steps), 1) {
		c.addCommand(book, delivery, step, isSent)
	}
	for _, effect := range delivery.Record.Effects {
		if effect.HoldID != "" {
			continue
		}
		if known, isKnown := book.balances[effect.Key]; isKnown != (effect.Previous != nil) || isKnown && known != *effect.Previous {
			c.addFinding(P9, Violated, delivery.End, "record %s changes %q from %+v, but the records before it left %+v", delivery.RecordID, effect.Key, effect.Previous, known)
		}
		if delete(book.balances, effect.Key); effect.Balance != nil {
			book.balances[effect.Key] = *effect.Balance
		}
	}
}

// explainsReply reports whether the ledger has an answered write, or the values of a final read.
func (l *feedLedger) explainsReply(o *Operation) bool {
	switch identity := o.getWriteIdentity(); {
	case o.Command == Get:
		balance, exists := l.balances[o.Key]
		return exists && balance.Available == o.Value || !exists && o.Value == Missing
	case o.isRead():
		return l.formatValues(o.Payment.ListKeyNames()) == o.Reply
	case o.Command == Debit:
		command := l.commands[identity]
		return command != nil && command.Amount == o.Argument && (command.Outcome == "approved") == o.IsApproved && command.Available == max(o.Value, 0)
	case o.Payment != nil:
		command := l.commands[identity]
		return o.Payment.RequestID == "" || o.Reply == ledger.IDConflict || command != nil && (!o.hasDecision() || (command.Outcome == "approved") == o.Reply.IsApproval())
	default:
		isStored := o.Command == Swap || o.Command == Create && o.Value == Missing || o.Command == CompareAndSwap && o.Value == o.Expected
		return !isStored || l.setValues[identity]
	}
}

func (o *Operation) hasDecision() bool {
	return slices.Contains([]ledger.Name{ledger.Authorize, ledger.Debit}, o.Payment.Name)
}

func (l *feedLedger) formatValues(keys []string) ledger.Reply {
	values := make([]any, len(keys))
	for index, key := range keys {
		if balance, exists := l.balances[key]; exists {
			values[index] = balance.Available
		} else {
			values[index] = ledger.Nil
		}
	}
	return ledger.FormatArray(values...)
}

// separateDeliveries returns the operations with the command Consume, and the others in the memory of operations.
func separateDeliveries(operations []Operation) (deliveries, requests []Operation) {
	for _, operation := range operations {
		if operation.Command == Consume {
			deliveries = append(deliveries, operation)
		}
	}
	return deliveries, slices.DeleteFunc(operations, func(operation Operation) bool { return operation.Command == Consume })
}
