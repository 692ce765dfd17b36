package publish

import "kiteline.dev/kiteline/internal/sys/clock"

// A committer is the ledger's side of a publisher: it claims rooms, says which parts a pack may propose, and commits durable packs.
// The publisher keeps the parts, spills them, and packs and writes them in the order of their urgency, whichever committer it has.
type committer interface {
	// claims returns jobs for the publisher's unclaimed rooms. Those that it cannot claim yet stay unclaimed.
	claims(now clock.Time) []Job
	// poll returns the committer's own jobs. due reports whether a time has come, and otherwise has the publisher polled then.
	poll(now clock.Time, due func(clock.Time) bool) []Job
	// admit and review drop those of a room's parts that a revocation refuses. They are called when it has a new part, and new seats.
	admit(f *feedState)
	review(f *feedState)
	// holdsBack reports whether a room's next parts must wait before they line up for a pack.
	holdsBack(f *feedState, now clock.Time) bool
	// shareOf returns how many of a room's parts the next pack may take, which may be none.
	shareOf(f *feedState) int
	// propose has a pack propose the head that a room will have after its share, which is the last that it has packed.
	propose(job *writeJob, s share)
	// seal adds a pack's last entries.
	seal(job *writeJob)
	// commit returns the job that commits one durable pack, or nil if poll sees to that.
	commit(fl *flight, now clock.Time) Job
	// release is told that the publisher has forgotten a room.
	release(f *feedState)
}
