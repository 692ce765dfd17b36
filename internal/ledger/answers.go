package ledger

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room keeps the answer to each change under a key of its own, so that a change reads and writes
// the same few hundred bytes however much the room remembers. No clock forgets an answer: a copy of
// its request may wait in a paused node or a socket for any length of time, and must then find it.
//
// The answers of hosts and guests last as long as the room, and control bounds their number. Those of
// viewers fill one of two generations, and so do those of timed messages. When one has AnswersKept, the other is emptied and takes
// the next, and only a trace of its answers is left (filter.go).
// In format 3 every [Side] had two generations, so both are read.
//
// These keys lie outside the state, so that recording a refusal wakes no mirror. They
// outlast the state, and go when the head moves to the catalog.
const answersPrefix = "answers/"

// AnswersKept is how many of its viewers' latest answers a room remembers at least, and how many of its messages'.
// It may have twice as many.
const AnswersKept = 4096

func answersOf(id room.ID) string { return answersPrefix + string(id) + "/" }

func tallyKey(id room.ID) string { return answersOf(id) + "tally" }

func generationOf(id room.ID, side Side, generation int) string {
	return fmt.Sprintf("%s%d.%d/", answersOf(id), side, generation%2)
}

// accountsOf the viewers is emptied with each of their generations, which bounds their accounts too.
func accountsOf(id room.ID, side Side) string {
	return fmt.Sprintf("%saccounts/%d/", answersOf(id), side)
}

// listKey holds all the answers that format 2 gave in a room, as one list. It is no longer written.
func listKey(id room.ID) string { return answersPrefix + string(id) }

// A Side is those callers whose answers are counted together. Nobody's answer is pushed out by someone less trusted.
type Side int

// The sides.
const (
	Hosts    Side = iota // speaker 1, and the operator
	Guests               // once they are invited
	Viewers              // with those who wait for a seat
	Messages             // the timed messages of the hosts and the operator, from format 9 on
	sides
)

// A Caller is someone who has idempotency keys of their own in a room.
type Caller struct {
	By room.Speaker
	// ID tells apart those who act as the same speaker.
	ID uint64
}

func (c Caller) name() string { return fmt.Sprintf("%d.%x", c.By, c.ID) }

// sides returns those on which the caller may have been, the one that counts last.
func (c Caller) sides() []Side {
	// The host may ask for a seat on a viewer's behalf, and the viewers' side has their declines beyond their quota.
	if c.By == room.Host || c.By == room.Nobody {
		return []Side{Viewers, Hosts}
	}
	return []Side{Viewers, Guests}
}

// A Question is what all tries of one change have in common.
type Question struct {
	Room   room.ID
	Caller Caller
	Key    uint64 // a hash of the idempotency key
	// Roams says that the caller's ID is only an address, which may change between tries. The key then includes a secret of theirs.
	Roams bool
	// Message says that the change is a timed message, whose answer may have been forgotten.
	Message bool
}

// Filed returns the question under which q's answer is kept.
func (q Question) Filed() Question {
	if q.Roams {
		q.Caller.ID = 0
	}
	q.Message = false
	return q
}

func (q Question) name() string { return fmt.Sprintf("%s.%x", q.Filed().Caller.name(), q.Key) }

func (q Question) keyIn(side Side, generation int) string {
	return generationOf(q.Room, side, generation) + q.name()
}

func (q Question) accountKey(side Side) string { return accountsOf(q.Room, side) + q.Caller.name() }

// reads returns the reads of the two keys that may hold q's trace, and then for each side those of the caller's
// account and of the two keys that may hold the answer. Last come those that may hold the answer to a message, which has no account.
func (q Question) reads(salts Salts) []Op {
	t := q.trace(salts)
	reads := []Op{Get(t.shard), Get(t.bloom)}
	for _, side := range q.Caller.sides() {
		reads = append(reads, Get(q.accountKey(side)), Get(q.keyIn(side, 0)), Get(q.keyIn(side, 1)))
	}
	if q.Caller.By != room.Nobody {
		reads = append(reads, Get(q.keyIn(Messages, 0)), Get(q.keyIn(Messages, 1)))
	}
	return reads
}

// An Answer is how a change or an opening was decided, kept for whoever asks again.
type Answer struct {
	// Asked is a hash of what was asked for. Format 2 kept none for an opening.
	Asked uint64 `json:"asked,omitempty"`
	// Event is the change as it happened, but for its name, which every try brings.
	Event  room.Event `json:"event,omitzero"`
	Code   string     `json:"code,omitempty"` // of a refusal
	Reason string     `json:"reason,omitempty"`
	// Signed is when the life of an invitation's or an ask's token began. A repeat gets the same token, and not a newer one.
	Signed clock.Time `json:"signed,omitempty"`
	// Inviter is the host whom that token names, if it names one.
	Inviter room.Speaker `json:"inviter,omitempty"`
}

// A Decision is an answer that is yet to be written.
type Decision struct {
	Question
	Answer
	Side Side
}

// A Rate counts the answers of one minute, which began with the first of them.
type Rate struct {
	Since clock.Time `json:"since"`
	Count int        `json:"count"`
}

// With returns the rate after one more answer.
func (r Rate) With(now clock.Time) Rate {
	if now.Sub(r.Since).Abs() > room.AnswerLife {
		return Rate{now, 1}
	}
	return Rate{r.Since, r.Count + 1}
}

// An Account is what a room knows of one caller's changes.
type Account struct {
	Rate
	// Total counts all their answers. A viewer's starts again with each generation.
	Total int `json:"total,omitempty"`
	// BackAt is when a guest who has taken themselves off the air may go on it again.
	BackAt clock.Time `json:"back_at,omitempty"`
	// Spent says that a guest has been refused for want of quota. No later role gives them more.
	Spent bool `json:"spent,omitempty"`
}

// A Tally sums up a room's answers. It is written with each, so its revision fences them all.
type Tally struct {
	// At is when the latest was given, or when the room ended.
	At    clock.Time        `json:"at"`
	Sides [sides]Generation `json:"sides"`
	// Classes has the rate of each class of callers.
	Classes map[string]Rate `json:"classes,omitempty"`
	// RevocationsUntil is when the guests' own revocations would have ended, had they come at the pace that is allowed.
	RevocationsUntil clock.Time              `json:"exits_until,omitempty"`
	Sessions         [room.MaxSeats]Sessions `json:"sessions,omitzero"`
	// Encoders has the session of the last RTMP or WHIP encoder that joined in each seat.
	Encoders [room.MaxSeats]uint64 `json:"encoders,omitzero"`
	// Raised counts, by class, those of the guests' answers that went to a moderator or to a later host.
	Raised map[string]int `json:"raised,omitempty"`
	// ParticipantBytes is the size of the room's list of participants, in bytes.
	ParticipantBytes int `json:"participant_bytes,omitempty"`
	// Added is how many bytes the room's changes have put under keys of their own, such as its details and its log of on-air times.
	// It never falls, though some of those are deleted again. A node of format 9 drops it, which only restarts the count.
	Added int `json:"added,omitempty"`
	// Backlog is what the webhook has yet to accept.
	Backlog Backlog `json:"backlog,omitempty"`
}

// Sessions are a seat's last two clients, or WHIP sessions. A client that gives no name is session 0.
type Sessions struct {
	Latest  uint64 `json:"latest,omitempty"`
	Earlier uint64 `json:"earlier,omitempty"`
	// Refused says that the relay refused the latest, so the earlier may still be connected.
	Refused bool `json:"refused,omitempty"`
	// Taken says that the seat's [room.Takeover] is the latest's.
	Taken bool `json:"taken,omitempty"`
	// Maker is the host who made the token of every client that has had the seat, if one did.
	Maker room.Speaker `json:"maker,omitempty"`
}

// A Generation is the one that a side is filling.
type Generation struct {
	Number int `json:"number,omitempty"`
	Count  int `json:"count,omitempty"`
}

// Bytes returns about how much of the ledger's database the room's changes take for as long as it lives, or more.
func (t Tally) Bytes() int {
	const perAnswer = 300 // with its key, and what etcd adds
	return perAnswer*t.Kept() + t.Added
}

// Kept returns about how many answers the room has.
func (t Tally) Kept() (n int) {
	for _, g := range t.Sides {
		n += g.Count + min(g.Number, 1)*AnswersKept
	}
	return n
}

// AllRaised returns how many of the guests' answers went to a moderator or to a later host.
func (t Tally) AllRaised() (n int) {
	for _, count := range t.Raised {
		n += count
	}
	return n
}

// Old reports whether the answers of a room that has been retired may be forgotten.
func (t Tally) Old(now clock.Time) bool { return now.Sub(t.At) > room.AnswerLife }

// KeepAnswers adds to the transaction in which a timeout ends the room, so that its answers last for [room.AnswerLife] from then.
func (f *File) KeepAnswers(t *Txn, end clock.Time) {
	if t.If = append(t.If, Unchanged(tallyKey(f.ID), f.TallyRev)); f.Tally.At != 0 {
		tally := f.Tally
		tally.At = end
		t.Then = append(t.Then, PutJSON(tallyKey(f.ID), tally))
	}
}

// learn takes in the results of q's reads.
func (f *File) learn(q Question, found []Result) (err error) {
	t := q.trace(f.salts)
	f.shards[t.shard], f.shards[t.bloom] = found[0].Entry().Value, found[1].Entry().Value
	for side := range slices.Chunk(found[2:], 3) {
		account, answers := side[:len(side)-2], side[len(side)-2:]
		if len(account) > 0 && account[0].Entry().Rev != 0 && err == nil {
			f.Accounts[q.Caller], err = Decode[Account](account[0].Entry())
		}
		for _, got := range answers {
			if e := got.Entry(); e.Rev != 0 && err == nil {
				f.Answers[q.Filed()], err = Decode[Answer](e)
			}
		}
	}
	return err
}

// learnList takes in the value of the room's listKey.
func (f *File) learnList(e Entry) error {
	list, err := Decode[[]struct {
		Answer
		Key    uint64     `json:"key"`
		Caller uint64     `json:"caller"`
		At     clock.Time `json:"at"`
	}](e)
	for _, a := range list {
		a.Asked = a.Event.Change().Digest() // The event of a refusal was the change that was asked for.
		f.Answers[Question{Room: f.ID, Caller: Caller{a.Event.By, a.Caller}, Key: a.Key}], f.Tally.At = a.Answer, max(f.Tally.At, a.At)
	}
	return err
}

// remember returns the steps that write the decisions, the accounts, the webhook's events and the tally.
func (a *Amendment) remember(added int) []Op {
	steps, tally := a.traces(), a.Tally
	tally.Added += added
	for _, d := range a.Decisions {
		steps = append(steps, PutJSON(d.keyIn(d.Side, tally.Sides[d.Side].Number), d.Answer))
		tally.Sides[d.Side].Count++
	}
	viewers := &tally.Sides[Viewers]
	full := viewers.Count >= AnswersKept
	if full {
		*viewers = Generation{Number: viewers.Number + 1}
		steps = append(steps, deletePrefix(generationOf(a.ID, Viewers, viewers.Number)), deletePrefix(accountsOf(a.ID, Viewers)))
	}
	if messages := &tally.Sides[Messages]; messages.Count >= AnswersKept {
		*messages = Generation{Number: messages.Number + 1}
		steps = append(steps, deletePrefix(generationOf(a.ID, Messages, messages.Number)))
	}
	for i, d := range a.Decisions {
		written := slices.ContainsFunc(a.Decisions[:i], func(earlier Decision) bool {
			return earlier.Caller == d.Caller && earlier.Side == d.Side
		})
		if !written && d.Side != Messages && (!full || d.Side != Viewers) {
			steps = append(steps, PutJSON(d.accountKey(d.Side), a.Accounts[d.Caller]))
		}
	}
	queued := QueueEvents(a.ID, a.Events)
	if len(queued) > 0 {
		tally.Backlog = tally.Backlog.with(a.Seats.Version, Txn{Then: queued}.Size())
	}
	return append(append(bundle(steps), queued...), PutJSON(tallyKey(a.ID), tally))
}

// TrimAnswers deletes the answers of a room that is retired, and whose tally is [Tally.Old], until fewer than
// [AnswersKept] are left. The ledger does nothing else during a deletion, so it makes many small ones.
func TrimAnswers(ctx context.Context, kv KV, id room.ID) error {
	for {
		res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(answersOf(id), tallyKey(id), AnswersKept)}})
		if err == nil && len(res.Ops[0].Entries) < AnswersKept {
			return nil
		}
		if err == nil {
			_, err = kv.Do(ctx, Txn{Then: []Op{DeleteRange(answersOf(id), res.Ops[0].Entries[AnswersKept-1].Key+"\x00")}})
		}
		if err != nil {
			return fmt.Errorf("delete the answers of room %s: %w", id, err)
		}
	}
}

// forgetAnswers is the step that deletes all of a room's answers. It also deletes the webhook's outbox,
// which is still there if a control node of 0.6.0 has retired the room.
func forgetAnswers(id room.ID) Op {
	return Nest(Txn{Then: []Op{Delete(listKey(id)), deletePrefix(answersOf(id)), deletePrefix(outboxOf(id))}})
}

func deletePrefix(prefix string) Op { return DeleteRange(prefix, PrefixEnd(prefix)) }

// bundle nests steps in short lists. Then [RoomsPerTxn] requests stay within [MaxOps], however they are shared among rooms.
func bundle(steps []Op) (bundles []Op) {
	for few := range slices.Chunk(steps, 8) {
		bundles = append(bundles, Nest(Txn{Then: few}))
	}
	if len(bundles) > MaxOps/8 { // A ban has steps for each speaker that it kicks.
		return bundle(bundles)
	}
	return bundles
}
