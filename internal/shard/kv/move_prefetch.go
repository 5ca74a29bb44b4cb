package kv

// recordPrefetcher loads the cache lines for the records of a step of a move, whose lookups would otherwise miss one after another.
type recordPrefetcher struct {
	state *State
	// table, or the requests if that is nil, has the first count of hashes.
	table  *keyTable
	hashes [prefetchBatchSize]keyHash
	count  int
}

// addRecord takes the key of a cell, or a name that begins with the digest of a request. loadPending must follow the last call.
func (p *recordPrefetcher) addRecord(kind RecordKind, name []byte) {
	var table *keyTable
	if kind != RecordRequest {
		table = p.state.getTable(kind)
	}
	if table != p.table || p.count == len(p.hashes) {
		p.loadPending()
	}
	if p.table = table; table == nil {
		p.hashes[p.count] = p.state.requests.computeHash(requestDigest(name))
	} else {
		p.hashes[p.count] = table.seed.computeHash(name)
	}
	p.count++
}

func (p *recordPrefetcher) loadPending() {
	hashes := p.hashes[:p.count]
	if p.count = 0; p.table != nil {
		p.table.prefetchHashes(hashes)
		return
	}
	var addresses prefetchList
	for _, hash := range hashes {
		addresses.addHome(&p.state.requests.index, hash)
	}
	addresses.loadAll()
}
