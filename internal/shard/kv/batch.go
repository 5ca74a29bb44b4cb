package kv

import "github.com/bellhaven-pay/leasekv/internal/protocol/wire"

// ApplyBatch has the effect of ApplyCommand for each length-prefixed command of batch, but overlaps
// their cache misses (journal/restart-time.md). If onResult is not nil, it runs after each command.
func (s *State) ApplyBatch(batch []byte, result *Result, onResult func()) (err error) {
	for reader := wire.NewReader(batch); reader.Len() > 0 && err == nil; {
		var commands []Command
		commands, err = s.decodeCommands(&reader)
		s.prefetchCommands(commands)
		for i := range commands {
			if *result = s.executeCommand(&commands[i]); onResult != nil {
				onResult()
			}
		}
	}
	return err
}

// decodeCommands returns the next prefetchBatchSize commands, or those before a malformed one with its error.
func (s *State) decodeCommands(reader *wire.Reader) ([]Command, error) {
	count := 0
	for ; count < prefetchBatchSize && reader.Len() > 0; count++ {
		if count == len(s.batch) {
			s.batch = append(s.batch, Command{})
		}
		if err := decodeLogCommand(reader.ReadBytes(), &s.batch[count]); err != nil {
			return s.batch[:count], err
		}
	}
	return s.batch[:count], nil
}

// prefetchCommands computes the digests of commands, and prefetches those and the first keys.
func (s *State) prefetchCommands(commands []Command) {
	var requestAddresses prefetchList
	keyHashes, digestHashes := make([]keyHash, 0, prefetchBatchSize), make([]keyHash, 0, prefetchBatchSize)
	for i := range commands {
		command := &commands[i]
		if command.fillDigest(); command.Digest != (RequestDigest{}) {
			requestAddresses.addHome(&s.requests.index, s.requests.computeHash(command.Digest))
			if s.hasMutableTransactions() {
				digestHashes = append(digestHashes, s.holds.seed.computeHash(command.Digest[:]))
			}
		}
		for _, key := range command.Keys[:min(len(command.Keys), MaxAuthorizationKeys)] {
			if keyHashes = append(keyHashes, s.keys.seed.computeHash(key)); len(keyHashes) == prefetchBatchSize {
				s.keys.prefetchHashes(keyHashes)
				keyHashes = keyHashes[:0]
			}
		}
	}
	requestAddresses.loadAll()
	s.keys.prefetchHashes(keyHashes)
	if len(digestHashes) > 0 {
		s.holds.prefetchHashes(digestHashes)
		s.transactions.prefetchHashes(digestHashes)
	}
}
