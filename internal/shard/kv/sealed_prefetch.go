package kv

import (
	"bytes"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/protocol/wire"
	"github.com/bellhaven-pay/leasekv/internal/shard/defect"
	"github.com/bellhaven-pay/leasekv/internal/shard/idfile"
)

// Prefetch pins the sealed records that some commands or reads will look up, so that those need no I/O. The caller adds them,
// runs the results of State.TakePageReads until IsReady, executes them, and calls Release. The zero value is empty.
type Prefetch struct {
	state   *State
	lookups []*idLookup
	// links holds the IDs whose records may name further ones.
	links []linkedID
}

type linkedID struct {
	name   requestName
	lookup *idLookup
	// depth is 0 for an ID that a command names, 1 for the hold of that, and then counts the elements of a changeList.
	depth int
}

const (
	firstElementDepth = 2
	// maxLinkDepth is that of the element which State.updateListExpiry turns into a cursor.
	maxLinkDepth = firstElementDepth + maxExtendedRaiseCount
)

// HasSealedIDs reports whether a Prefetch can be necessary.
func (s *State) HasSealedIDs() bool { return len(s.sealed.sets) > 0 }

// IsAddedTo reports whether p has pinned its records in s.
func (p *Prefetch) IsAddedTo(s *State) bool { return p.state == s }

// AddBatch adds the commands of an argument of State.ApplyBatch. s must not execute other commands before those.
func (p *Prefetch) AddBatch(s *State, batch []byte) {
	p.state = s
	for reader := wire.NewReader(batch); reader.Len() > 0; {
		element := reader.ReadBytes()
		if IsAnnotation(element) || DecodeCommand(element, &s.command) != nil {
			continue
		}
		if s.command.Op != OpTransaction {
			p.addCommand(&s.command)
			continue
		}
		for step := range s.command.Transaction.decodeSteps() {
			p.addCommand(step)
		}
	}
}

func (p *Prefetch) addCommand(command *Command) {
	if len(command.Keys) == 0 {
		return
	}
	owner := command.Keys[0]
	if command.Op == OpImportKey {
		owner = new(slot.BuildShortestKey(slot.ComputeSlot(owner)))[:]
	}
	switch {
	case len(command.KeyAccess) > 0:
		p.addLink(newRequestName(owner, command.RequestID), 0)
	case len(command.RequestID) > 0 || getOperation(command.Op).requestSign != 0:
		p.pinID(new(newRequestName(owner, command.RequestID)))
	}
	if len(command.TargetID) > 0 && defect.Sealed != defect.PrefetchOmitsTarget {
		p.addLink(newRequestName(owner, command.TargetID), 0)
	}
}

// AddOutcome adds a call of State.GetOutcome. s may change before that.
func (p *Prefetch) AddOutcome(s *State, key, requestID []byte) {
	p.state = s
	p.pinID(new(newRequestName(key, requestID)))
}

// addLink needs no lookup for an open hold. If the batch ends that, its payment stays in memory until the batch is applied.
func (p *Prefetch) addLink(name requestName, depth int) {
	link := linkedID{name: name, depth: depth}
	if _, isOpen := p.state.holds.findEntry(name.owner, name.digest.getPosition(), name.id); !isOpen {
		link.lookup = p.pinID(&name)
	}
	p.links = append(p.links, link)
}

func (p *Prefetch) pinID(name *requestName) *idLookup {
	t, key := &p.state.sealed, name.computeRecordKey()
	lookup := t.lookups.pinned[key]
	if lookup == nil {
		lookup = t.lookups.addLookup(key)
		for _, set := range t.listCandidates(&key) {
			lookup.readCount++
			t.lookups.reads = append(t.lookups.reads, &PageRead{set: set.retainSet(), lookup: lookup, key: key})
		}
	}
	lookup.pinCount++
	p.lookups = append(p.lookups, lookup)
	return lookup
}

func (t *lookupTable) addLookup(key paymentKey) (lookup *idLookup) {
	if t.pinned == nil {
		t.pinned = map[paymentKey]*idLookup{}
	}
	if last := len(t.free) - 1; last >= 0 {
		lookup, t.free = t.free[last], t.free[:last]
	} else {
		lookup = new(idLookup)
	}
	*lookup = idLookup{key: key}
	t.pinned[key] = lookup
	return lookup
}

// IsReady reports whether no lookup of the added commands needs I/O. Otherwise it may have caused more page reads.
func (p *Prefetch) IsReady() bool {
	for len(p.links) > 0 {
		link := p.links[len(p.links)-1]
		if link.lookup != nil && link.lookup.readCount > 0 {
			return false
		}
		p.links = p.links[:len(p.links)-1]
		p.followLinks(&link)
	}
	for _, lookup := range p.lookups {
		if lookup.readCount > 0 {
			return false
		}
	}
	return true
}

// followLinks adds the hold of a raise or a cursor, and the elements that State.updateListExpiry visits. Pinned ones are never sealed.
func (p *Prefetch) followLinks(link *linkedID) {
	stored := &p.state.target
	if !p.state.loadPayment(link.name, stored) {
		return
	}
	addLink := func(id []byte, depth int) {
		if len(id) > 0 && depth <= maxLinkDepth {
			p.addLink(newRequestName(link.name.owner, bytes.Clone(id)), depth)
		}
	}
	switch holdID, previousID := stored.getListLinks(); {
	case link.depth >= firstElementDepth:
		if !stored.isPinned && !stored.isOpenHold {
			addLink(previousID, link.depth+1)
		}
	case stored.isOpenHold && !stored.kind.isCursor():
		addLink(decodeChangeList(stored.payload).lastID, firstElementDepth)
	case link.depth > 0:
	case stored.isOpenHold:
		addLink(holdID, 1)
		addLink(previousID, firstElementDepth)
	case stored.kind == kindRaise:
		addLink(holdID, 1)
	}
}

// Release unpins the records, and empties p.
func (p *Prefetch) Release() {
	const maxFreeCount = 1024
	for _, lookup := range p.lookups {
		t := &p.state.sealed.lookups
		if lookup.pinCount--; lookup.pinCount > 0 {
			continue
		}
		if delete(t.pinned, lookup.key); lookup.readCount == 0 && len(t.free) < maxFreeCount {
			lookup.records, t.free = nil, append(t.free, lookup)
		}
	}
	clear(p.lookups)
	*p = Prefetch{lookups: p.lookups[:0], links: p.links[:0]}
}

// PageRead finds one request ID in one file. The caller must call ReadPage on any goroutine, and then State.CompletePageRead.
type PageRead struct {
	set     *SealedSet
	lookup  *idLookup
	key     paymentKey
	records []idfile.Record
	err     error
}

// TakePageReads returns the reads that have not been started.
func (s *State) TakePageReads() (reads []*PageRead) {
	reads, s.sealed.lookups.reads = s.sealed.lookups.reads, nil
	return reads
}

// ReadPage blocks.
func (r *PageRead) ReadPage() {
	r.records, r.err = r.set.file.FindRecords(r.key.getSlot(), (*[idfile.DigestSize]byte)(r.key[:]))
	r.set.Release()
}

// CompletePageRead takes a read of s. If that has failed, so does CheckIntegrity.
func (s *State) CompletePageRead(r *PageRead) {
	r.lookup.records = s.sealed.appendRecords(r.lookup.records, r.set, r.records, r.err)
	r.lookup.readCount--
}
