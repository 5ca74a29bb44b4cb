package slot

import "testing"

func TestShortestKeyIsInItsSlot(t *testing.T) {
	for expected := range Count {
		if key := BuildShortestKey(expected); ComputeSlot(key[:]) != expected {
			t.Fatalf("key %q: expected slot %d, actual %d", key, expected, ComputeSlot(key[:]))
		}
	}
}
