package kv

// IsRestored reports whether RestoreChunk has reached the trailer of a snapshot.
func (s *State) IsRestored() bool { return s.lastRestored == RecordTrailer }
