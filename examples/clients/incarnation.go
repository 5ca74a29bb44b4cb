package clients

import (
	"fmt"
	"sync"
)

// incarnationVerifier accepts the gateways of one init or restore of one cluster.
type incarnationVerifier struct {
	mutex    sync.Mutex
	expected string
	stated   map[int]string // by the index of the address
}

// PinIncarnation takes the incarnation of the cluster file, before the first call.
func (s Store) PinIncarnation(incarnation string) Store {
	s.verifier.expected = incarnation
	return s
}

// verifyGateway pins the incarnation of a majority of the addresses, or of half if the others were silent.
func (v *incarnationVerifier) verifyGateway(addressIndex, addressCount int, actual string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.stated == nil {
		v.stated = map[int]string{}
	}
	v.stated[addressIndex%addressCount] = actual
	counts := map[string]int{}
	for _, incarnation := range v.stated {
		counts[incarnation]++
	}
	if v.expected == "" && (2*counts[actual] > addressCount || 2*counts[actual] == addressCount && len(counts) == 1 && addressIndex >= addressCount) {
		v.expected = actual
	}
	if actual != v.expected {
		return fmt.Errorf("the gateway has the incarnation %q, but the store has pinned %q", actual, v.expected)
	}
	return nil
}
