package publish

import (
	"slices"

	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room is in at most one pack that is not committed. So every proposal extends a committed head, packs are committed in any order,
// and a slow one holds only its own rooms.
//
// A cold start or a recovery may announce any proposal, even that of a mixer whose log was closed without its knowing, so that a kick
// could be acknowledged. So a part is proposed only if it starts before any such close. That holds for the parts that were composed
// before a commit began that then succeeded, which are the cleared ones, and for the next part, which starts where they end.

// roomsPerListed bounds the directories that a log lists, by one for so many of its rooms. A reader needs them all, and each room
// that has fallen idle would otherwise keep one listed. A mixer with 2,000 rooms lists about 25 in its stride, and may list 81.
const roomsPerListed = 25

// A listing is a pack's directory, and its rows. The first rows are those of the pack's shares, in their order.
type listing struct {
	directory feed.Ref
	rows      []listedRow
}

type listedRow struct {
	tenure   *tenure
	proposal feed.Ref
	head     *feed.Head // or nil, if the row is carried forward from an older directory
}

// announceable returns how many of the room's uncommitted parts may be proposed to a log.
func (f *feedState) announceable() int {
	n := min(f.clearedParts(), len(f.parts))
	if n < len(f.parts) && f.parts[n].Anchor == 0 {
		n++
	}
	return n
}

func (c *logCommitter) holdsBack(f *feedState, _ clock.Time) bool {
	return f.packable() && c.shareOf(f) == 0
}

func (c *logCommitter) shareOf(f *feedState) int {
	if f.tenure == nil || !f.tenure.witnessed || f.packed > 0 {
		return 0
	}
	return min(f.announceable(), f.shareLimit())
}

func (c *logCommitter) propose(job *writeJob, s share) {
	f, l := s.feed, &job.flight.listing
	head := s.extend(f.head.Head, f.parts)
	l.rows = append(l.rows, listedRow{tenure: f.tenure, head: &head})
}

// seal adds the pack's proposals, side by side so that one request to S3 can read them all, and then its directory.
// If the log lists too many directories, the new one also takes over the rows of the oldest.
func (c *logCommitter) seal(job *writeJob) {
	l := &job.flight.listing
	if len(l.rows) == 0 {
		return
	}
	for i, row := range l.rows {
		label := pack.Label{Room: row.tenure.feed.bid.Room, Kind: pack.Proposal, Part: row.head.Next}
		l.rows[i].proposal = job.builder.Add(label, row.head.Encode())
	}
	if excess := len(c.log.Directories) - 1 - len(c.tenures)/roomsPerListed; excess > 0 {
		for _, t := range c.tenures {
			if t.feed.packed == 0 && slices.Contains(c.log.Directories[:excess], t.committed.directory) {
				l.rows = append(l.rows, listedRow{tenure: t, proposal: t.committed.proposal})
			}
		}
	}
	directory := make(commitlog.Directory, len(l.rows))
	for i, row := range l.rows {
		directory[i] = commitlog.Row{Slot: row.tenure.slot, Proposal: row.proposal}
	}
	l.directory = directory.AddTo(job.builder, c.log.ID)
}
