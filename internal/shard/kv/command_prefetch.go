package kv

// A payment makes about ten lookups in tables that exceed the caches. Their addresses follow from the command, so they are
// loaded together, in one round for the indexes and one for the records (journal/restart-time.md).

// maxPrefetchedKeyCount bounds the keys of one command that commandPrefetch loads.
const maxPrefetchedKeyCount = 4

// commandPrefetch collects the lookups of up to prefetchBatchSize commands.
type commandPrefetch struct {
	addresses prefetchList
	// The records of keyHashes and holdHashes probably exist.
	keyHashes           [prefetchBatchSize * maxPrefetchedKeyCount]keyHash
	holdHashes          [prefetchBatchSize]keyHash
	keyCount, holdCount int
}

func (p *commandPrefetch) addKey(s *State, hash keyHash) {
	p.addresses.addHome(&s.keys.index, hash)
	p.keyHashes[p.keyCount] = hash
	p.keyCount++
}

// addRequestID adds the index entries at which loadRequestID begins, apart from that of the owner's holds.
func (p *commandPrefetch) addRequestID(s *State, name *requestName) {
	p.addresses.addHome(&s.requests.index, s.requests.computeHash(name.digest))
	if s.payments.cells.cellCount > 0 {
		key := name.computeRecordKey()
		p.addresses.addHome(&s.payments.index, s.payments.seed.computeHash(key[:]))
	}
}

func (p *commandPrefetch) addHolds(s *State, owner []byte) {
	if s.holds.cells.cellCount > 0 {
		p.holdHashes[p.holdCount] = s.holds.seed.computeHash(s.holds.formatNodeKey(owner, 0, 0))
		p.addresses.addHome(&s.holds.index, p.holdHashes[p.holdCount])
		p.holdCount++
	}
}

// addRequest is addCommand for a prepared debit or credit.
func (p *commandPrefetch) addRequest(s *State, request *preparedRequest) {
	p.addKey(s, request.keyHash)
	p.addRequestID(s, &request.requestName)
	p.addHolds(s, request.owner)
}

// addCommand needs a command with a key.
func (p *commandPrefetch) addCommand(s *State, command *Command) {
	for _, key := range command.Keys[:min(len(command.Keys), maxPrefetchedKeyCount)] {
		p.addKey(s, s.keys.seed.computeHash(key))
	}
	if len(command.RequestID)+len(command.TargetID) == 0 {
		return
	}
	p.addHolds(s, command.Keys[0])
	for _, id := range [...][]byte{command.RequestID, command.TargetID} {
		if len(id) > 0 {
			name := newRequestName(command.Keys[0], id)
			p.addRequestID(s, &name)
		}
	}
}

// loadAll loads the index entries, and then the records.
func (p *commandPrefetch) loadAll(s *State) {
	p.addresses.loadAll()
	p.addresses.addRecords(&s.keys, p.keyHashes[:p.keyCount])
	p.addresses.addRecords(&s.holds.keyTable, p.holdHashes[:p.holdCount])
	p.addresses.loadAll()
}
