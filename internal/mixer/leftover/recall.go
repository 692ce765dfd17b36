package leftover

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A keeper learns who was on air from the room's seats. Those list only the latest revocations, and a mixer may hear of a change
// late. So before it keeps a packet out of its track, a keeper that may lack the deciding interval asks the ledger for the room's air log.
// The packet stays unsettled meanwhile, and holds its source's offset back.

// A Question asks the driver to read a room's seats from the ledger, with every change that has been acknowledged by now.
type Question struct {
	// History asks for the room's whole air log too.
	History bool
	number  uint32
}

// recall is the state of a keeper's questions.
type recall struct {
	wanted, wantsHistory bool
	asked, answered      uint32     // the numbers of the last questions
	keepsAllUntil        clock.Time // The keeper forgets nothing of the air log before this, so that it need not ask again.
}

// Question returns what the keeper needs to know, if anything. The driver should call Answer before it calls Question again.
// After a failed read it need not, since the keeper then asks anew.
func (k *Keeper) Question() (q Question, ok bool) {
	r := &k.recall
	if !r.wanted {
		return q, false
	}
	k.sort() // The answer speaks for the packets that have come so far.
	r.asked++
	q, r.wanted, r.wantsHistory = Question{r.wantsHistory, r.asked}, false, false
	return q, true
}

// Answer takes the version of the seats that were read for a question, and the air log up to that version if it was asked for.
func (k *Keeper) Answer(q Question, version uint64, log room.AirLog) {
	a := &k.air
	if version <= a.version {
		k.recall.answered = max(k.recall.answered, q.number)
	}
	if !q.History || version < a.lacksVersion {
		return
	}
	a.Revocations = recalled(log.Revocations, a.Revocations, a.version, func(x room.Revocation) uint64 { return x.Version })
	a.Pauses = recalled(log.Pauses, a.Pauses, a.version, func(p room.VideoPause) uint64 { return p.Version })
	a.lacksBefore, a.missed, k.recall.keepsAllUntil = 0, room.ForgottenPauses{}, k.now.Add(memory)
}

// recalled returns the entries of the ledger's log up to a version, and those of the keeper's own that the log lacks.
func recalled[T any](read, own []T, upTo uint64, versionOf func(T) uint64) []T {
	listed := map[uint64]bool{}
	read = slices.DeleteFunc(read, func(entry T) bool { return versionOf(entry) > upTo })
	for _, entry := range read {
		listed[versionOf(entry)] = true
	}
	return append(read, slices.DeleteFunc(own, func(entry T) bool { return listed[versionOf(entry)] })...)
}
