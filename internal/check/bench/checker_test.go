package bench

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestCheckerHistories runs exact interleavings on key 0.
func TestCheckerHistories(t *testing.T) {
	readVersion := func(c *checker, floor, actual version) { c.checkRead(0, floor, c.keys.appendValue(nil, 0, actual, 0)) }
	debitVersion := func(c *checker, floor, actual version) {
		c.checkDebit(0, floor, c.keys.getInitialBalance(0)-int64(actual))
	}
	for _, test := range []struct {
		name     string
		run      func(c *checker) // two writes have begun
		expected map[ViolationKind]int64
	}{
		{"concurrent replies in any order", func(c *checker) {
			debitVersion(c, 0, 2)
			readVersion(c, 0, 0)
			debitVersion(c, 0, 1)
			readVersion(c, c.getFloor(0), 2)
		}, nil},
		{"unknown write is applied late", func(c *checker) {
			debitVersion(c, 0, 1)
			readVersion(c, c.getFloor(0), 1)
			readVersion(c, c.getFloor(0), 2)
		}, nil},
		{"unknown write appears and disappears", func(c *checker) {
			readVersion(c, c.getFloor(0), 1)
			readVersion(c, c.getFloor(0), 0)
		}, map[ViolationKind]int64{StaleRead: 1}},
		{"a debit proves the writes before it", func(c *checker) {
			debitVersion(c, 0, 2)
			readVersion(c, c.getFloor(0), 1)
		}, map[ViolationKind]int64{StaleRead: 1}},
		{"two debits create one version", func(c *checker) {
			debitVersion(c, 0, 1)
			debitVersion(c, 0, 1)
			c.checkFinalValue(0, c.keys.appendValue(nil, 0, 1, 0))
		}, map[ViolationKind]int64{LostWrite: 1}},
		{"a refused write appears", func(c *checker) {
			c.cancelWrite(0)
			readVersion(c, 0, 2)
		}, map[ViolationKind]int64{FutureRead: 1}},
	} {
		options := NewDefaultOptions()
		options.KeyCount = 1
		c, err := newChecker(newTestKeyspace(t, &options, 1), 0, func() time.Duration { return 0 })
		require.NoError(t, err)
		c.beginWrite(0)
		c.beginWrite(0)
		test.run(c)
		if !maps.Equal(c.violationCounts, test.expected) {
			t.Errorf("%s: expected %v, actual %v", test.name, test.expected, c.violations)
		}
		require.NoError(t, c.releaseMemory())
	}
}

func FuzzDecodeValue(f *testing.F) {
	options := NewDefaultOptions()
	keys := newTestKeyspace(f, &options, 1)
	f.Add(keys.appendValue(nil, 5, 3, 0))
	f.Add(keys.appendValue(nil, 5, 3, 40))
	f.Add([]byte("-00000000001"))
	f.Add([]byte("-99999999999x"))
	f.Fuzz(func(t *testing.T, expected []byte) {
		if decoded, isValid := keys.decodeValue(5, expected); isValid {
			if actual := keys.appendValue(nil, 5, decoded, len(expected)); string(actual) != string(expected) {
				t.Errorf("expected %q, actual %q", expected, actual)
			}
		}
	})
}
