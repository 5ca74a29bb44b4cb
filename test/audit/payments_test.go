package main

import (
	"fmt"
	"testing"
)

func TestPaymentChecksReportEachViolation(t *testing.T) {
	violation := []promise{promisePayments}
	for name, test := range map[string]struct {
		earliestExpiry instant
		balances       [][]any
		expected       []promise
	}{
		"open hold":           {never, [][]any{{70, 970}}, nil},
		"expiry":              {1, [][]any{{70, 970}, {100, 1000}}, nil},
		"early expiry":        {never, [][]any{{100, 1000}}, violation},
		"expiry of one key":   {1, [][]any{{100, 970}}, violation},
		"hold returned twice": {1, [][]any{{130, 1030}}, violation},
		"hold reopened":       {1, [][]any{{100, 1000}, {70, 970}}, violation},
	} {
		state, result := cardState{balance: 100, total: 1000, swipes: 1}, newReport()
		state.payments[0].kind = authorizationKind
		state.applyAuthorization(&state.payments[0], authorization{amount: 30, isHold: true, earliestExpiry: test.earliestExpiry}, cardKeys{})
		c := &card{states: map[cardState]bool{state: true}}
		for _, balances := range test.balances {
			c.acceptReply(c.newBalanceRead(), newReply([]any{"MGET"}, balances, nil), promisePayments, result)
		}
		assertViolations(t, name, test.expected, result)
	}
}

func TestConservationCheckComparesTheAccountWithAllTotals(t *testing.T) {
	for accountCharge, expected := range map[int][]promise{15: nil, 14: {promiseConservation}, 16: {promiseConservation}} {
		var values []any
		for _, charge := range []int{1, 2, 3, 4, 5, accountCharge} {
			values = append(values, fmt.Sprint(initialTotal-charge))
		}
		result := newReport()
		checkConservation(newReply([]any{"MGET"}, values, nil), promiseConservation, result)
		assertViolations(t, fmt.Sprint("charge ", accountCharge), expected, result)
	}
}
