package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/bellhaven-pay/leasekv/internal/check/testcluster"
)

func TestAuthorizePayment(t *testing.T) {
	addresses := testcluster.Start(t, testcluster.Options{ReplicaCount: 1}).GetAddresses()
	for _, step := range []struct {
		payment  payment
		expected string
	}{
		{payment{card: "42", id: "swipe-1", amount: 60, openingLimit: 100}, "approved: 40 remaining"},
		{payment{card: "42", id: "swipe-1", amount: 60, openingLimit: 100}, "approved: 40 remaining"},
		{payment{card: "42", id: "swipe-2", amount: 60, openingLimit: 100}, "declined: 40 remaining"},
		{payment{card: "42", id: "swipe-1", amount: 10}, "this call charged nothing"},
		{payment{card: "42", id: "swipe-3", amount: 40}, "approved: 0 remaining"},
		{payment{card: "43", id: "swipe-4", amount: 1}, "declined: unknown card"},
		{payment{card: "42", id: "swipe-5", amount: -1}, "-card, -payment and a positive -amount are required"},
	} {
		actual, err := authorizePayment(addresses, step.payment)
		if err != nil {
			actual = fmt.Sprint(err)
		}
		if !strings.HasPrefix(actual, step.expected) {
			t.Errorf("%+v: expected %q, actual %q", step.payment, step.expected, actual)
		}
	}
}
