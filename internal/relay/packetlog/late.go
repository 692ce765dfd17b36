package packetlog

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// An Upload is packets to hand in: the feed has passed them without saving them, so no mixer will take them any more.
type Upload struct {
	Logs []addendum.Log

	shares []share
}

// A share is what an upload has of one room.
type share struct {
	room     *roomLog
	saved    map[*block]clock.Time // see block.savedUpTo
	blocks   []*block
	later    []*block // the first of the blocks that are left for the next upload
	attested room.AirLog
	skipped  bool // the offsets prove nothing about one of the blocks
	cut      bool // the next upload goes on with the room
}

// Late returns the next upload, of at most so many rooms, or nil if nothing is late. It may wait for the disk.
// Until HandedIn is called, the same packets stay late.
func (s *Store) Late(rooms int) *Upload {
	u := new(Upload)
	for _, sh := range s.lateShares(rooms) {
		var runs []trunk.Run
		sh.blocks = slices.DeleteFunc(sh.blocks, func(b *block) (staysLate bool) {
			data, err := s.load(b)
			for run := range b.runs(data) {
				run.Saved = run.Arrived <= sh.saved[b]
				runs = append(runs, run)
			}
			return err != nil
		})
		if len(sh.blocks) > 0 {
			u.shares = append(u.shares, sh)
		}
		slices.SortStableFunc(runs, func(a, b trunk.Run) int { return cmp.Compare(a.Arrived, b.Arrived) })
		leadsIn := sh.cut && unsaveLastPictures(runs)
		offsetsApply := !leadsIn && !sh.skipped
		if unsaved := addendum.WithContext(runs); len(unsaved) > 0 {
			u.Logs = append(u.Logs, addendum.Log{
				Room: sh.room.id, Runs: unsaved, Later: s.lastPackets(sh.later), Vouched: sh.attested, OffsetsApply: offsetsApply,
			})
		}
	}
	if len(u.shares) == 0 {
		return nil
	}
	return u
}

// lookahead is how many bytes past an upload's end are read for its [addendum.Log.Later]. It holds 30 s of a camera at 3 Mbit/s.
const lookahead = 3 * addendum.MaxBytes

// lastPackets returns, from each of some blocks, the last packet of each audio track and each video layer, without its payload. A store
// node dates the start of a stalled link's backlog by its end, and the two may fall in different uploads.
func (s *Store) lastPackets(blocks []*block) (last []addendum.Run) {
	type flow struct {
		trunk.Source
		video bool
	}
	for _, b := range blocks {
		data, _ := s.load(b) // After an error, the upload's packets keep the relay's dates.
		indexes := map[flow]int{}
		for run := range b.runs(data) {
			for p := range run.Packets() {
				id := flow{trunk.Source{Stream: run.Stream, Layer: p.Layer}, p.Video}
				if _, ok := indexes[id]; !ok {
					indexes[id], last = len(last), append(last, addendum.Run{})
				}
				one := &last[indexes[id]]
				records := one.Records[:0]
				p.Payload, *one = nil, addendum.Run{Run: run, Arrived: run.Arrived}
				one.Records = p.Append(records)
			}
		}
	}
	return last
}

// unsaveLastPictures marks the last run of each layer as unsaved, and reports whether any had been saved. The upload then includes the
// frames back to those layers' keyframes, on which the next upload's frames may depend.
func unsaveLastPictures(runs []trunk.Run) (changed bool) {
	last := map[trunk.Source]*trunk.Run{}
	for i, run := range runs {
		for p := range run.Packets() {
			if p.Video {
				last[trunk.Source{Stream: run.Stream, Layer: p.Layer}] = &runs[i]
			}
		}
	}
	for _, run := range last {
		changed, run.Saved = changed || run.Saved, false
	}
	return changed
}

// lateShares takes the rooms in no fixed order, so that none holds up the others.
func (s *Store) lateShares(rooms int) (shares []share) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := addendum.MaxBytes
	for _, r := range s.rooms {
		sh := share{room: r, saved: map[*block]clock.Time{}, attested: r.attested}
		for _, b := range r.late() {
			if left -= max(b.size(), int(b.Size)); left < -lookahead {
				sh.cut = true
				break
			} else if left < 0 {
				sh.cut, sh.later = true, append(sh.later, b)
				continue
			}
			sh.blocks, sh.saved[b] = append(sh.blocks, b), b.savedUpTo(r.offsets)
			sh.skipped = sh.skipped || b.skipped || b.mayMendLoss(r.offsets)
		}
		if len(sh.blocks) > 0 {
			shares = append(shares, sh)
		}
		if left < 0 || len(shares) == rooms {
			break
		}
	}
	return shares
}

// late returns the room's blocks to hand in. A source has some if the feed has passed one of its owed blocks. They are then all of the
// source's blocks that arrived before the safe time, and have not been handed in.
func (r *roomLog) late() (blocks []*block) {
	var sources []uint64
	for _, b := range r.blocks {
		if r.passed(b) && r.owes(b) && !slices.Contains(sources, b.Source) {
			sources = append(sources, b.Source)
		}
	}
	if sources == nil {
		return nil
	}
	for _, b := range r.blocks {
		if !b.handedIn && b.Arrived < r.safe && slices.Contains(sources, b.Source) {
			blocks = append(blocks, b)
		}
	}
	slices.SortStableFunc(blocks, byFirst)
	return blocks
}

// HandedIn lets go of an upload that a store has taken.
func (s *Store) HandedIn(u *Upload) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, log := range u.Logs {
		for _, run := range log.Runs {
			s.counts.HandedIn += int64(len(run.Records))
		}
	}
	for _, sh := range u.shares {
		sh.markHandedIn()
		s.tidy(sh.room)
	}
}

// markHandedIn marks the share's blocks, but for the saved ones that may hold the keyframe of video which has come too recently
// for this upload. An upload leaves out the saved video that it does not need itself, so the next must read those blocks again.
// One that is cut short leaves out no such video: see unsaveLastPictures.
func (sh *share) markHandedIn() {
	r := sh.room
	for _, b := range sh.blocks {
		b.handedIn = b.handedIn || sh.cut || b.Arrived > sh.saved[b]
	}
	owedFrom := r.owedFrom(never)
	for _, b := range sh.blocks {
		b.handedIn = b.handedIn || !b.mayBeContextOf(owedFrom)
	}
}
