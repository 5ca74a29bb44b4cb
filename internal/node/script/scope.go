package script

// localScope holds the names of the visible local variables. It may also hold one that the current statement declares.
type localScope struct {
	names  []string
	counts map[string]int
}

func (s *localScope) containsName(name string) bool { return s.counts[name] > 0 }

func (s *localScope) declareNames(names []string) {
	for _, name := range names {
		s.names = append(s.names, name)
		s.counts[name]++
	}
}

// enterBlock declares names. leave removes them, and those declared later.
func (s *localScope) enterBlock(names ...string) (leave func()) {
	outerCount := len(s.names)
	s.declareNames(names)
	return func() {
		for _, name := range s.names[outerCount:] {
			s.counts[name]--
		}
		s.names = s.names[:outerCount]
	}
}
