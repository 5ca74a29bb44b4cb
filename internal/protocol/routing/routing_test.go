package routing

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/resp"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
)

func encodeSlotMap(ranges ...[2]int64) []byte {
	buffer := resp.AppendArrayHeader(nil, len(ranges))
	for index, bounds := range ranges {
		buffer = resp.AppendInteger(resp.AppendInteger(resp.AppendArrayHeader(buffer, 3), bounds[0]), bounds[1])
		buffer = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(buffer, 2), ""), int64(7000+index))
	}
	return buffer
}

func parseEncodedTable(data []byte) (*Table, error) {
	reply, _, err := resp.ParseReply(data)
	if err != nil {
		return nil, err
	}
	return ParseTable(reply, "127.0.0.1:1")
}

func TestParseTableGivesEverySlotAProbeKey(t *testing.T) {
	var ranges [][2]int64
	for number := int64(slot.Count - 1); number >= 0; number-- {
		ranges = append(ranges, [2]int64{number, number})
	}
	table, err := parseEncodedTable(encodeSlotMap(ranges...))
	require.NoError(t, err)
	for expected, shard := range table.Shards {
		if actual := slot.ComputeSlot([]byte(shard.ProbeKey)); actual != expected {
			t.Fatalf("slot of probe key: expected %d, actual %d", expected, actual)
		}
	}
	if expected, actual := "127.0.0.1:7000", table.Shards[slot.Count-1].Addresses[0]; actual != expected {
		t.Errorf("address: expected %s, actual %s", expected, actual)
	}
}

func TestParseTableRejectsInvalidMaps(t *testing.T) {
	for name, data := range map[string][]byte{
		"empty":        encodeSlotMap(),
		"gap":          encodeSlotMap([2]int64{0, 9}, [2]int64{11, 16383}),
		"overlap":      encodeSlotMap([2]int64{0, 9}, [2]int64{9, 16383}),
		"out of range": encodeSlotMap([2]int64{0, 16384}),
		"error":        []byte("-CLUSTERDOWN cut off\r\n"),
	} {
		if _, actual := parseEncodedTable(data); !errors.Is(actual, ErrInvalidSlotMap) {
			t.Errorf("%s: expected ErrInvalidSlotMap, actual %v", name, actual)
		}
	}
}

func FuzzParseTable(f *testing.F) {
	f.Add(encodeSlotMap([2]int64{0, 9}, [2]int64{10, 16383}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if table, err := parseEncodedTable(data); err == nil && len(table.Shards[table.FindShard(data)].Addresses) == 0 {
			t.Error("expected an address for every key")
		}
	})
}

func TestClassifyError(t *testing.T) {
	for text, expected := range map[string]ErrorClass{
		"MOVED 1 a:1": Moved, "TRYAGAIN later": Refused, "CLUSTERDOWN x": Refused,
		"UNCERTAIN x": Uncertain, "ERR MOVED": Final, "MOVEDX 1 a:1": Final, "": Final,
	} {
		if actual := ClassifyError([]byte(text)); actual != expected {
			t.Errorf("%q: expected class %d, actual %d", text, expected, actual)
		}
	}
}

func TestParseMoved(t *testing.T) {
	for text, expected := range map[string]string{
		"MOVED 1 node:7000": "node:7000", "MOVED 1 ::1:7000": "[::1]:7000", "MOVED 1 :7000": "sender:7000",
		"MOVED 1 node:0": "", "MOVED 1 node": "", "MOVED": "",
	} {
		actual, isValid := ParseMoved([]byte(text), "sender:1")
		if isValid != (expected != "") || isValid && actual != expected {
			t.Errorf("%q: expected %q, actual %q (valid: %t)", text, expected, actual, isValid)
		}
	}
}

func FuzzParseMoved(f *testing.F) {
	f.Add("MOVED 1 [::1]:7000")
	f.Fuzz(func(t *testing.T, text string) {
		if expected, isValid := ParseMoved([]byte(text), "sender:1"); isValid {
			if actual, _ := ParseMoved([]byte("MOVED 0 "+expected), "sender:1"); actual != expected {
				t.Errorf("expected %q, actual %q", expected, actual)
			}
		}
	})
}

func TestLocatorProbesARedirectBeforeUsingIt(t *testing.T) {
	locator := NewLocator([]string{"a", "b", "c"})
	locator.ReportFailure("a", "c")
	if _, isUsable := locator.GetLeader(); isUsable {
		t.Fatal("expected no usable leader before the probe")
	}
	if actual, _ := locator.BeginProbe(0); actual != "c" {
		t.Fatalf("expected a probe of c, actual %q", actual)
	}
	locator.EndProbe("c", true, "")
	locator.ReportFailure("a", "b") // a late reply of the old leader
	if actual, isUsable := locator.GetLeader(); actual != "c" || !isUsable {
		t.Errorf("expected the usable leader c, actual %q (usable: %t)", actual, isUsable)
	}
}

func TestLocatorBoundsTheProbeRateInARedirectLoop(t *testing.T) {
	locator := NewLocator([]string{"a", "b"})
	locator.ReportFailure("a", "b")
	probeCount := 0
	for now := time.Duration(0); now < time.Second && probeCount <= 1000; {
		address, delay := locator.BeginProbe(now)
		if address == "" {
			now += delay
			continue
		}
		probeCount++
		locator.EndProbe(address, false, map[string]string{"a": "b", "b": "a"}[address])
	}
	if probeCount < 50 || probeCount > 170 {
		t.Errorf("expected 50 to 170 probes in one second, actual %d", probeCount)
	}
}

func TestLocatorProbesEachFollowerOfASuspectedLeaderOnce(t *testing.T) {
	locator := NewLocator([]string{"a", "b", "c"})
	locator.SetSuspected(true)
	var actual []string
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if address, _ := locator.BeginProbe(now); address != "" {
			actual = append(actual, address)
		}
	}
	if expected := []string{"b", "c"}; !slices.Equal(expected, actual) {
		t.Errorf("expected probes %v, actual %v", expected, actual)
	}
	if _, isUsable := locator.GetLeader(); !isUsable {
		t.Error("expected a suspected leader to stay usable")
	}
}
