package bench

// In the workloads with holds, consecutive rows of a slot form an account: first its own limit, then for each card
// that card's limit and its daily limit.
const (
	keysPerCard = 2
	// limitCount is the number of keys of an authorization.
	limitCount = keysPerCard + 1
)

// countAccountKeys returns the number of keys that must share a slot.
func (o *Options) countAccountKeys() int {
	if !o.hasHolds() {
		return 1
	}
	return 1 + keysPerCard*o.CardsPerAccount
}

// findCard returns the card of key, or the first card if key is an account. The rows after the last complete
// account of a slot stand for its first rows.
func (k *keyspace) findCard(key keyID) keyID {
	column, row := int(uint32(key)/k.rowCount), int(uint32(key)%k.rowCount)
	row %= k.countRows(column) / k.accountKeyCount * k.accountKeyCount
	offset := row % k.accountKeyCount
	return k.getKey(column, row-offset+1+max(offset-1, 0)/keysPerCard*keysPerCard)
}

// listLimits returns card, its daily limit and its account.
func (k *keyspace) listLimits(card keyID) [limitCount]keyID {
	return [limitCount]keyID{card, card + 1, card - card%keyID(k.rowCount)%keyID(k.accountKeyCount)}
}
