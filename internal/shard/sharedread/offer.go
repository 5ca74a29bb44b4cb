package sharedread

import (
	"encoding/binary"
	"fmt"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OfferKind is the servicelink.Kind of an Offer. It also stands for the layout of the table's memory.
const OfferKind = 32

// Offer accompanies the memory of a leader's key table. It is valid for the leases of Term.
type Offer struct {
	Term  raft.Term
	slots [slot.Count / 8]byte
	// Info holds the node's identity, in the format of INFO.
	Info string
}

// NewOffer returns the offer of a node that owns slots.
func NewOffer(term raft.Term, slots slot.Set, info string) *Offer {
	offer := &Offer{Term: term, Info: info}
	for number := range slot.Count {
		if slots.Contains(number) {
			offer.slots[number/8] |= 1 << (number % 8)
		}
	}
	return offer
}

func (o *Offer) ownsSlot(number int) bool { return o.slots[number/8]>>(number%8)&1 != 0 }

// EncodeOffer returns the argument of DecodeOffer.
func (o *Offer) EncodeOffer() []byte {
	return append(append(binary.LittleEndian.AppendUint64(nil, uint64(o.Term)), o.slots[:]...), o.Info...)
}

// DecodeOffer returns an Offer that does not alias data.
func DecodeOffer(data []byte) (*Offer, error) {
	const termSize, minSize = 8, 8 + slot.Count/8
	if len(data) < minSize {
		return nil, fmt.Errorf("the offer of a key table has %d bytes, expected at least %d", len(data), minSize)
	}
	return &Offer{Term: raft.Term(binary.LittleEndian.Uint64(data)), slots: [slot.Count / 8]byte(data[termSize:]), Info: string(data[minSize:])}, nil
}
