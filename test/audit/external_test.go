package main

import (
	"slices"
	"testing"
	"time"
)

func TestParseFaultLogClosesNestedPeriods(t *testing.T) {
	faults, err := parseFaultLog("100 outage\n101.5 isolated a b\n103 end\n104 end\n")
	if err != nil || len(faults) != 2 {
		t.Fatalf("expected 2 periods, actual %v and error %v", faults, err)
	}
	inner, outer := faults[0], faults[1]
	if inner.end-inner.start != 1500*time.Millisecond || !slices.Equal(inner.machines, []string{"a", "b"}) || outer.end-outer.start != 4*time.Second {
		t.Errorf("expected 1.5 s for a and b, and then an outage of 4 s, actual %v", faults)
	}
}

func TestParseFaultLogRejectsInvalidText(t *testing.T) {
	for _, text := range []string{"100 outage\n", "100 end\n", "100 isolated\n101 end\n", "now outage\n101 end\n", "100 cut a\n101 end\n", "100\n"} {
		if faults, err := parseFaultLog(text); err == nil {
			t.Errorf("%q: expected an error, actual %v", text, faults)
		}
	}
}
