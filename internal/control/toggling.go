package control

import (
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Every revocation makes the room's mixer do its latest work again, so guests who went off the air and on again faster
// than that would stop the feed. No revocation may be refused or delayed. Instead a room's guests share one token bucket
// for their own revocations, and one who finds it empty stays off the air until it has made up for theirs.
const (
	revocationInterval = time.Second
	revocationBurst    = 3
	// longestOffAir bounds that wait, which a step of the room clock could lengthen.
	longestOffAir = 20 * time.Second
)

// paceRevocation charges a plain guest whose change takes them off the air.
func (u *update) paceRevocation(caller ledger.Caller, next *room.Seats) {
	operator := caller.ID != 0
	if operator || u.Seats.Moderates(caller.By) || !next.Silences(&u.Seats) {
		return
	}
	u.Tally.RevocationsUntil = min(max(u.Tally.RevocationsUntil, u.now).Add(revocationInterval), u.now.Add(longestOffAir))
	account := u.Accounts[caller]
	account.BackAt = u.Tally.RevocationsUntil.Add(-revocationBurst * revocationInterval)
	u.Accounts[caller] = account
}

// offAirFor returns how long a change that leads to next must wait, if it puts its own caller on the air.
func (u *update) offAirFor(caller ledger.Caller, next *room.Seats) time.Duration {
	live := func(s *room.Seats) bool { i := s.Find(caller.By); return i >= 0 && s.Seat[i].Live() }
	if wait := u.Accounts[caller].BackAt.Sub(u.now); wait <= longestOffAir && live(next) && !live(&u.Seats) {
		return wait
	}
	return 0
}

func tooSoon(id room.ID, wait time.Duration) *api.Error {
	refusal := refuse(api.RateLimited,
		"the guests of room %s are going off the air and on again too often; ask again shortly, with the same key", id)
	refusal.RetryAfter = max(time.Second, wait.Round(time.Second))
	return refusal
}
