package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/client"
)

// listSampleDeliveries returns the feed of newValidSample.
func listSampleDeliveries() (deliveries []Operation) {
	var previous *client.FeedBalance
	for number := range int64(101) {
		balance := &client.FeedBalance{Limit: 100, Spent: number, Available: 100 - number}
		record := &client.FeedRecord{
			FeedCommand: client.FeedCommand{Command: "debit", Key: "base", RequestID: fmt.Sprint(number - 1), Amount: 1, Outcome: "approved", Available: balance.Available},
			Effects:     []client.FeedEffect{{Effect: "put", Key: "base", Value: fmt.Sprint(balance.Available), Balance: balance, Previous: previous}},
		}
		if previous = balance; number == 0 {
			record.FeedCommand = client.FeedCommand{Command: "set", Key: "base"}
		}
		deliveries = append(deliveries, Operation{Command: Consume, RecordID: fmt.Sprint("1-", number+1), Record: record})
	}
	return deliveries
}

func TestCheckFindsEachAnomalyOfTheFeed(t *testing.T) {
	violated := failures{P9: Violated}
	addDecline := func(recordID, requestID string) func([]Operation) []Operation {
		return func(d []Operation) []Operation {
			command := client.FeedCommand{Command: "debit", Key: "base", RequestID: requestID, Outcome: "declined"}
			return append(d, Operation{Command: Consume, RecordID: recordID, Record: &client.FeedRecord{FeedCommand: command}})
		}
	}
	for name, test := range map[string]struct {
		modify   func([]Operation) []Operation
		expected failures
	}{
		"redelivery":         {func(d []Operation) []Operation { return slices.Concat(d[:50], d[40:]) }, failures{}},
		"gap":                {func(d []Operation) []Operation { return slices.Delete(d, 5, 6) }, violated},
		"missing end":        {func(d []Operation) []Operation { return d[:100] }, violated},
		"wrong order":        {func(d []Operation) []Operation { d[5], d[6] = d[6], d[5]; return d }, violated},
		"wrong amount":       {func(d []Operation) []Operation { d[5].Record.Amount++; return d }, violated},
		"wrong last balance": {func(d []Operation) []Operation { d[100].Record.Effects[0].Balance.Available++; return d }, violated},
		"changed redelivery": {addDecline("1-5", "3"), violated},
		"record of a repeat": {addDecline("1-102", "3"), violated},
		"unsent request":     {addDecline("1-102", "other"), violated},
		"stopped consumer":   {func([]Operation) []Operation { return nil }, failures{P9: Inconclusive}},
	} {
		t.Run(name, func(t *testing.T) {
			s, deliveries := newValidSample(), test.modify(listSampleDeliveries())
			s.HasFeedConsumer, s.Shards[0].IsFeedComplete = true, deliveries != nil
			for _, delivery := range deliveries {
				s.addOperation(10, 10, delivery)
			}
			report := s.checkHistory(t, DefaultTimeout)
			checkFailures(t, report, test.expected)
			require.NotEqual(t, NotChecked, report.GetVerdict(P9).Status)
		})
	}
}

func TestUnknownWriteMayFollowTheFinalReadUnlessItWasDeliveredBefore(t *testing.T) {
	for deliveryTime, expected := range map[float64]failures{10.5: {P9: Violated}, 11.5: {}} {
		s, deliveries := newValidSample(), listSampleDeliveries()
		s.HasFeedConsumer, s.Shards[0].IsFeedComplete = true, true
		s.addOperation(9.9, 10, Operation{Key: "base", Command: Swap, Argument: 500, Outcome: Unknown})
		effect := client.FeedEffect{Key: "base", Value: "500", Balance: &client.FeedBalance{Available: 500}, Previous: deliveries[100].Record.Effects[0].Balance}
		record := &client.FeedRecord{FeedCommand: client.FeedCommand{Command: "set", Key: "base"}, Effects: []client.FeedEffect{effect}}
		for _, delivery := range append(deliveries, Operation{Command: Consume, RecordID: "1-102", Record: record}) {
			s.addOperation(deliveryTime, deliveryTime, delivery)
		}
		checkFailures(t, s.checkHistory(t, DefaultTimeout), expected)
	}
}

func TestEarlierBalanceOfALaggingConsumerExplainsNoFinalRead(t *testing.T) {
	s, deliveries := newValidSample(), listSampleDeliveries()
	s.HasFeedConsumer, s.Shards[0].IsFeedComplete = true, true
	deliveries[99].Record.Effects[0].Balance.Available--
	deliveries[100].Record.Effects[0].Balance.Available--
	for _, delivery := range deliveries {
		s.addOperation(11.5, 11.5, delivery)
	}
	checkFailures(t, s.checkHistory(t, DefaultTimeout), failures{P9: Violated})
}
