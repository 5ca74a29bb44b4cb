package sharedread

import (
	"github.com/bellhaven-pay/leasekv/internal/protocol/readlink"
	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
)

// OfferKind is the servicelink.Kind of an Offer. It also stands for the layout of the table's memory.
const OfferKind = 43

// Offer accompanies the memory of a leader's key table. It is valid for the leases of Term.
type Offer struct {
	Term raft.Term
	// Token names the node in the requests of read links.
	Token readlink.ProcessToken
	// RequiresClientLease excludes the readers that are Untimed.
	RequiresClientLease bool
	slots               [slot.Count / 8]byte
	// Info holds the node's identity, in the format of INFO.
	Info string
}

// SetSlots sets the slots that the node owns.
func (o *Offer) SetSlots(slots slot.Set) {
	for number := range slot.Count {
		if slots.Contains(number) {
			o.slots[number/8] |= 1 << (number % 8)
		}
	}
}

func (o *Offer) ownsSlot(number int) bool { return o.slots[number/8]>>(number%8)&1 != 0 }

// EncodeOffer returns the argument of DecodeOffer.
func (o *Offer) EncodeOffer() []byte {
	data := wire.AppendBool(wire.AppendUint(wire.AppendUint(nil, o.Term), o.Token), o.RequiresClientLease)
	return wire.AppendBytes(wire.AppendBytes(data, o.slots[:]), []byte(o.Info))
}

// DecodeOffer returns an Offer that does not alias data.
func DecodeOffer(data []byte) (*Offer, error) {
	reader := wire.NewReader(data)
	offer := &Offer{Term: raft.Term(reader.ReadUint()), Token: readlink.ProcessToken(reader.ReadUint()), RequiresClientLease: reader.ReadBool()}
	copy(offer.slots[:], reader.ReadBytes())
	offer.Info = string(reader.ReadBytes())
	return offer, reader.Finish()
}
