package synthetic

// A slab hands out values that never change once they are set, from one allocation for many.
// The collector frees an allocation when the last of its values is out of use.
type slab[T any] struct{ rest []T }

// take returns n zero values. If it must allocate, it does so for as many requests as the given batch.
func (s *slab[T]) take(n, batch int) []T {
	if len(s.rest) < n {
		s.rest = make([]T, n*batch)
	}
	taken := s.rest[:n:n]
	s.rest = s.rest[n:]
	return taken
}

// keep returns a pointer to a copy of v.
func (s *slab[T]) keep(v T) *T {
	const batch = 16
	kept := &s.take(1, batch)[0]
	*kept = v
	return kept
}
