package check

import "kiteline.dev/kiteline/internal/lab/record"

var (
	savedSame = clause{"saved", "what was announced has the same bytes everywhere, and after the restart"}
	savedBack = clause{"saved", "what was announced can be read back after the restart"}
)

// saved judges all the copies that anyone got of a room's files.
func (v verdicts) saved(room string, files map[record.File]*record.Copies) {
	v.checked(savedSame, len(files))
	for file, copies := range files {
		if copies.Lost != "" {
			v.broken(savedBack, room, copies.Seen, "%v: %s", file, copies.Lost)
		}
		if len(copies.Prints) > 1 {
			a, b := copies.Prints[0], copies.Prints[1]
			v.broken(savedSame, room, copies.Seen, "%v was %016x from %s at %s, and %016x from %s at %s",
				file, a.Hash, a.Source, brief(a.At), b.Hash, b.Source, brief(b.At))
		}
	}
}

// addShared adds what one process got of a room's files to what others did.
func (s *sums) addShared(room string, files map[record.File]*record.Copies) {
	if s.Shared[room] == nil {
		s.Shared[room] = map[record.File]*record.Copies{}
	}
	for file, copies := range files {
		all := s.Shared[room][file]
		if all == nil {
			all = &record.Copies{Seen: copies.Seen}
			s.Shared[room][file] = all
		}
		all.Seen, all.Lost = min(all.Seen, copies.Seen), max(all.Lost, copies.Lost) // Any reason will do.
		for _, p := range copies.Prints {
			all.Add(p)
		}
	}
}

func (j *judgment) savedShared() {
	for room, files := range j.Shared {
		j.saved(room, files)
	}
}
