package room

import "slices"

// A Remark has what the packed [History] cannot say of one of its events. Few events need one.
type Remark struct {
	Version uint64 `json:"v"`
	// By is who asked, if that is neither speaker 1 nor the event's own speaker.
	By        Speaker `json:"by,omitempty"`
	Moderator bool    `json:"moderator,omitempty"`
	Banned    bool    `json:"banned,omitempty"`
	// Detail says that the event has a [Detail] under its version.
	Detail bool `json:"detail,omitempty"`
	Staged
}

// remembers reports whether the history has the event of a version.
func (s *Seats) remembers(version uint64) bool { return version+Remembered > s.Version }

// noteRemark adds the remark that the latest event needs, if any, and drops those that the history has outrun.
func (s *Seats) noteRemark(e *Event) {
	r := Remark{Moderator: e.Moderator, Banned: e.Reason == Banned, Detail: e.Op.hasDetail(), Staged: e.Staged}
	if e.By != Host && e.By != e.Speaker {
		r.By = e.By
	}
	remarks := withoutAny(s.Identities.Remarks, func(r Remark) bool { return !s.remembers(r.Version) })
	if r != (Remark{}) {
		r.Version = e.Version
		remarks = slices.Concat(remarks, []Remark{r})
	}
	s.Identities.Remarks = remarks
}

// recall completes an event of the history with its remark.
func (s *Seats) recall(e *Event) {
	i := slices.IndexFunc(s.Identities.Remarks, func(r Remark) bool { return r.Version == e.Version })
	if i < 0 {
		return
	}
	r := s.Identities.Remarks[i]
	if e.Moderator, e.Staged = r.Moderator, r.Staged; r.By != Nobody {
		e.By = r.By
	}
	if r.Banned {
		e.Reason = Banned
	}
}
