package room

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestHistoryGivesBackTheLatestEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var seats Seats
		var all []Event
		speakers := rapid.SampledFrom([]Speaker{Nobody, Host, Host, Host, 2, 3, 4, 5})
		for range rapid.IntRange(0, 8*Remembered).Draw(t, "changes") {
			c := Change{Op: rapid.SampledFrom(ops[:len(ops)-1]).Draw(t, "op"), Speaker: speakers.Draw(t, "who"), By: speakers.Draw(t, "by")}
			c.Name = rapid.StringN(0, maxName, -1).Draw(t, "name")
			c.Timeout = rapid.SampledFrom([]Reason{"", "", "", Disconnected, Empty}).Draw(t, "timeout")
			if next, e, err := seats.Apply(c); err == nil {
				seats, all = next, append(all, e)
			}
		}
		for version := range len(all) + 2 {
			events, ok := seats.EventsAfter(uint64(version))
			if want := version <= len(all) && len(all)-version <= Remembered; ok != want || ok && !slices.Equal(events, all[version:]) {
				t.Fatalf("after version %d of %d: %v, %v", version, len(all), events, ok)
			}
		}
	})
}

func TestARecentKickIsOwedToAClientHoweverFarBehind(t *testing.T) {
	var s Seats
	for range 2 * Remembered {
		s, _, _ = s.Apply(Change{Op: Invite, By: Host})
	}
	s, _, _ = s.Apply(Change{Op: Kick, Speaker: 2, By: Host})
	if before, after := s.Owes(2, 1), s.Owes(2, s.Version); !before || after {
		t.Errorf("the kick is owed to a client from long before it: %v, and to one that has heard it: %v", before, after)
	}
}
