package kv

import "github.com/bellhaven-pay/leasekv/internal/shard/raft"

// Hold describes an open hold.
type Hold struct {
	ID []byte
	// Held is the largest amount that is held on one of Shares, apart from those with IsCount.
	Held, Settled int64
	// Deadline is the log time after which the leader ends the hold.
	Deadline raft.LogTime
	// Shares begins with the key that owns the hold.
	Shares []HoldShare
}

// HoldShare is the part of a key's held amount that one hold causes.
type HoldShare struct {
	Key     []byte
	IsCount bool
	Held    int64
	// Generation is that of the balance which the hold has charged.
	Generation Generation
}

// CountHolds returns the number of open holds.
func (s *State) CountHolds() int { return s.holds.holdCount }

// GetTime returns the log time.
func (s *State) GetTime() raft.LogTime { return s.keys.now.value }

// ListHolds visits the open holds that key owns, from cursor (0 at first) until it has visited at least count, and returns the
// next cursor (0 at the end). A whole iteration visits no hold twice, and each one that is open throughout, even if it continues
// on another replica. The hold is valid only during visit, which must not use s.
func (s *State) ListHolds(key []byte, cursor uint64, count int, visit func(*Hold)) (next uint64) {
	stored, start := &s.target, holdPosition(cursor)
	count = max(count, 1)
	position, isStopped := s.holds.visitLeaves(key, 0, 0, start, func(leaf *keyRecord) bool {
		if count <= 0 {
			return false
		}
		for _, entry := range s.holds.readEntries(leaf) {
			if stored.id = entry.id.unpackID(&s.holds.uuidText); start > 0 && computeRequestDigest(key, stored.id).getPosition() < start {
				continue
			}
			if stored.decodeHold(key, &entry) != nil {
				s.holds.isCorrupt = true
				return false
			}
			if !stored.kind.isCursor() {
				visit(s.describeHold(stored))
				count--
			}
		}
		return true
	})
	if !isStopped {
		return 0
	}
	return uint64(position)
}

func (p *storedPayment) decodeHold(owner []byte, entry *holdEntry) error {
	p.expiry = entry.deadline
	return p.decodePayment(entry.payment, owner)
}

// describeHold returns stored as it bears on the present balances. The result is valid until the next call.
func (s *State) describeHold(stored *storedPayment) *Hold {
	s.readChargedBalances(&stored.payment)
	stored.convertToHold(&s.listedHold, func(index int) bool { return s.updates[index].isChargedBy(&stored.charges[index]) })
	return &s.listedHold
}

// convertToHold reuses hold.Shares. isPresent reports whether the balance of a charge has not ended.
func (p *storedPayment) convertToHold(hold *Hold, isPresent func(chargeIndex int) bool) {
	*hold = Hold{ID: p.id, Settled: p.Settled, Deadline: p.expiry, Shares: hold.Shares[:0]}
	for index, link := range p.charges {
		share := HoldShare{Key: link.key, IsCount: link.isCount, Generation: link.generation}
		switch {
		case !isPresent(index):
		case link.isCount:
			_, share.Held = p.computeCountShare()
		default:
			share.Held = p.Held - link.excluded
			hold.Held = max(hold.Held, share.Held)
		}
		hold.Shares = append(hold.Shares, share)
	}
}

// HoldDecoder reuses its memory for the holds of each record.
type HoldDecoder struct {
	entries []holdEntry
	holds   []Hold
	// payments is parallel to entries.
	payments []*decodedHold
}

type decodedHold struct {
	storedPayment
	idText [uuidTextSize]byte
	hold   Hold
}

// ListHolds returns the holds of a RecordHolds, which alias the chunk, and are valid until the next call. A record does not
// show which balances have ended: a share counts only if the key's Balance has its Generation.
func (d *HoldDecoder) ListHolds(record *Record) (_ []Hold, err error) {
	if d.holds = d.holds[:0]; record.holdCount == 0 {
		return nil, nil
	}
	d.entries, err = appendHoldEntries(d.entries[:0], &keyRecord{value: record.stored.value, expiry: record.Time})
	for index := 0; index < len(d.entries) && err == nil; index++ {
		if index == len(d.payments) {
			d.payments = append(d.payments, new(decodedHold))
		}
		stored, entry := d.payments[index], &d.entries[index]
		if stored.id, err = entry.id.unpackID(&stored.idText), stored.decodeHold(record.Key, entry); !stored.kind.isCursor() {
			stored.convertToHold(&stored.hold, func(int) bool { return true })
			d.holds = append(d.holds, stored.hold)
		}
	}
	return d.holds, err
}
