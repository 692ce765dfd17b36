package publish

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// useLog lists the mixer as a node that is up, and has it commit to a log. The stores witness whatever they can save.
func (m *mixer) useLog() *mixer {
	w := m.w
	node, err := ledger.Register(w.t.Context(), w.ledger, ledger.Node{Name: fmt.Sprint("mixer-", m.writer), Role: ledger.Mixer})
	w.must(err)
	witness := func(context.Context) error {
		if w.storesDown {
			return errTimeout
		}
		return nil
	}
	if !m.UseLog(LogConfig{Holder: ledger.Holder{Node: node.Name, Run: node.Run}, Witness: witness, ParallelReads: 4}) {
		w.t.Fatal("the publisher takes no log")
	}
	return m
}

func (m *mixer) log() *ledger.Log { return &m.committer.(*logCommitter).log }

func (m *mixer) closeLog() { m.w.must(ledger.CloseLog(m.w.t.Context(), m.w.ledger, m.log().ID)) }

// startedLog has announced one part in each of two rooms.
func startedLog(t *testing.T) (*world, *mixer) {
	w := newWorld(t)
	m := w.mixer(1, 1, "red", "blue").useLog()
	m.want("blue resume 0, red resume 0")
	m.add("red", "a")
	m.add("blue", "x")
	m.want("red committed 1, blue committed 1")
	return w, m
}

// wantLogged checks what a viewer would get of a room, by a reader that knows nothing yet.
func (w *world) wantLogged(id room.ID, want string) commitlog.Found {
	w.t.Helper()
	found, err := (&commitlog.Reader{Read: w.Read}).Heads(w.t.Context(), w.ledger, []room.ID{id})
	w.must(err)
	w.must(found[0].Err)
	var got []byte
	read := func(ref feed.Ref) ([]byte, error) { return w.Read(w.t.Context(), ref) }
	for part := range found[0].Next {
		ref, err := feed.LocateMix(&found[0].Head.Head, part, read)
		w.must(err)
		data, err := read(ref)
		w.must(err)
		got = append(got, data...)
	}
	if string(got) != want {
		w.t.Fatalf("the feed of %s is %q, want %q", id, got, want)
	}
	return found[0]
}

func (w *world) key(id room.ID) ledger.Head {
	heads, err := ledger.Heads(w.t.Context(), w.ledger, []room.ID{id})
	w.must(err)
	return heads[0]
}

// savedParts returns the parts of a room that any pack has, in order.
func (w *world) savedParts(id room.ID) string {
	var parts []byte
	for packID, data := range w.packs {
		entries, err := pack.Contents(packID, data)
		w.must(err)
		for _, e := range entries {
			if e.Room == id && e.Kind == pack.Part {
				parts = append(parts, pack.Slice(data, e.Ref)...)
			}
		}
	}
	slices.Sort(parts)
	return string(bytes.Clone(slices.Compact(parts)))
}

func (w *world) puts(since int64) (n int) {
	for _, e := range w.ledger.Since("", since).Events {
		if !e.Deleted {
			n++
		}
	}
	return n
}

func (w *world) rev() int64 { return w.ledger.Since("-", 0).Rev }

func manyRooms(n int) (ids []room.ID) {
	for i := range n {
		ids = append(ids, room.ID(fmt.Sprint("room-", i)))
	}
	return ids
}

func TestALogAnnouncesPartsWithoutWritingTheirHeads(t *testing.T) {
	w, m := startedLog(t)
	key := w.key("red")
	w.storesDown = true
	m.add("red", "bcdefghijklmnopqrst")
	m.want("")
	w.wantLogged("red", "a")
	w.storesDown = false
	for range 5 {
		m.settle()
	}
	if w.wantLogged("red", "abcdefghijklmnopqrst"); w.key("red").Rev != key.Rev {
		t.Error("the head's key was written")
	}
	w.wantLogged("blue", "x")
}

func TestASlowPackHoldsOnlyItsOwnRooms(t *testing.T) {
	w, m := startedLog(t)
	m.add("red", "b")
	slow := m.poll()
	m.add("red", "c")
	m.add("blue", "y")
	m.want("blue committed 2")
	m.run(slow...)
	m.want("red committed 2, red committed 3")
	w.wantLogged("red", "abc")
}

func TestAnAppendWhoseAnswerIsLostOrThatComesLateAppliesOnce(t *testing.T) {
	w, m := startedLog(t)
	for i, fault := range []*bool{&w.loseAnswer, &w.delay} {
		m.add("red", "bc"[i:i+1])
		m.run(m.poll()...)
		*fault = true
		m.want(fmt.Sprint("red committed ", i+2))
	}
	m.add("red", "d")
	m.want("red committed 4")
	_, err := w.ledger.Do(t.Context(), w.late)
	w.must(err)
	w.wantLogged("red", "abcd")
}

func TestAVoidPackOfALogIsPackedAgainOnceThatIsWitnessed(t *testing.T) {
	w, m := startedLog(t)
	m.add("red", "b")
	m.run(m.poll()...)
	writers, err := ledger.Writers(t.Context(), w.ledger)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w.ledger, writers[0], m.nextSeq, m.nextSeq))
	sealed := m.nextSeq
	w.storesDown = true
	if m.want(""); m.nextSeq != sealed {
		t.Error("a pack was made before the stores had witnessed the void")
	}
	w.storesDown = false
	m.want("red committed 2")
	if h := w.wantLogged("red", "ab"); h.Recent[1].Pack.Seq != sealed {
		t.Errorf("the part is in pack %s", h.Recent[1].Pack)
	}
}

func TestNoPackPrecedesTheWitnessesOfItsClaim(t *testing.T) {
	w := newWorld(t)
	w.storesDown = true
	m := w.mixer(1, 1, "red").useLog()
	m.want("red resume 0")
	m.add("red", "a")
	if m.want(""); m.nextSeq != 0 {
		t.Error("a pack was made")
	}
	w.storesDown = false
	m.want("red committed 1")
}

func TestAPlannedMoveWaitsForTheReleaseAndClosesNothing(t *testing.T) {
	w, m := startedLog(t)
	successor := w.mixer(2, 2, "red").useLog()
	successor.want("")
	m.add("red", "b")
	m.run(m.poll()...)
	appending := m.poll()
	m.Release("red")
	m.run(appending...)
	m.want("")
	successor.want("red resume 2")
	successor.add("red", "C")
	successor.want("red committed 3")
	w.wantLogged("red", "abC")
	m.add("blue", "y")
	if m.want("blue committed 2"); m.log().ID.Term != 1 {
		t.Error("the first mixer's log was closed")
	}
}

func TestASuccessorClosesTheLogOfAMixerThatIsDownOrDoesNotRelease(t *testing.T) {
	for state, pollsWaited := range map[ledger.State]int{ledger.Down: 0, ledger.Degraded: 4, ledger.Up: 10} {
		w, m := startedLog(t)
		nodes, err := ledger.Nodes(t.Context(), w.ledger)
		w.must(err)
		_, err = w.ledger.Do(t.Context(), ledger.SetState(nodes[0], state))
		w.must(err)
		successor := w.mixer(2, 2, "red").useLog()
		for range pollsWaited {
			successor.run(successor.poll()...)
		}
		if news := successor.Outcomes(); len(news) > 0 {
			t.Fatalf("a mixer that is %s is given no time to release its room", state)
		}
		successor.want("red resume 1")
		m.add("red", "bcd")
		m.add("blue", "y")
		m.want("red deposed 1, blue committed 2")
		w.wantLogged("red", "a")
		w.wantLogged("blue", "xy")
	}
}

func TestAMixerWhoseLogIsClosedSavesOnlyOneMorePart(t *testing.T) {
	w, m := startedLog(t)
	m.closeLog()
	m.add("red", "bcd")
	for range 10 {
		m.run(slices.DeleteFunc(m.poll(), func(j Job) bool { _, writes := j.(*writeJob); return !writes })...)
	}
	if got := w.savedParts("red"); got != "ab" {
		t.Errorf("the packs have %q", got)
	}
}

func TestAWrongCloseLosesNoPartUnlessAnUnheardKickRefusesIt(t *testing.T) {
	w, m := startedLog(t)
	m.add("blue", "y")
	m.run(m.poll()...)
	w.loseAnswer = true
	m.run(m.poll()...)
	w.kick("red")
	m.closeLog()
	m.add("red", "bc")
	m.add("blue", "z")
	m.want("blue committed 2, red resume 1, blue committed 3")
	if m.next["red"].SeatsRev == 0 {
		t.Error("the room may go on under its old seats")
	}
	m.add("red", "B")
	m.want("red committed 2")
	w.wantLogged("red", "aB")
	w.wantLogged("blue", "xyz")
}

func TestAWrongCloseKeepsThePartsThatPrecedeAKick(t *testing.T) {
	w, m := startedLog(t)
	m.closeLog()
	m.add("red", "bcde")
	w.kickAt("red", m.writer, 3)
	f, err := ledger.ReadRoom(t.Context(), w.ledger, "red")
	w.must(err)
	m.Seat("red", f.Seats, f.SeatsRev)
	m.want("red resume 3, red committed 2, red committed 3")
	w.wantLogged("red", "abc")
}

func TestAFeedsEndIsInItsKeyWhoeverFinishesIt(t *testing.T) {
	w, m := startedLog(t)
	m.add("red", "b.")
	m.want("red committed 2, red committed 2")
	if key := w.key("red"); !key.Ended || key.Next != 2 || key.Tenure != (ledger.Tenure{}) {
		t.Errorf("the key has %+v", key)
	}
	m.add("blue", "y")
	m.want("blue committed 2")
	m.add("blue", ".")
	m.run(m.poll()...)
	directory := m.flights[0].listing.directory
	w.must(ledger.RaiseLog(t.Context(), w.ledger, m.log(), []feed.Ref{directory}))
	w.mixer(2, 2, "blue").useLog().want("blue deposed 2")
	if key := w.key("blue"); !key.Ended || key.Next != 2 || key.Tenure != (ledger.Tenure{}) {
		t.Errorf("after a cold start, the key has %+v", key)
	}
}

func TestABidThatIsInDoubtIsReleased(t *testing.T) {
	w, m := startedLog(t)
	w.mixer(9, 1, "green")
	m.Claim(ledger.Bid{Room: "green", Epoch: 1}, nil)
	job := m.poll()[0]
	_ = job.Run(t.Context(), answersOnlyReads{w.ledger}, w)
	m.Finish(w.now, job)
	if m.Release("green"); w.key("green").Tenure == (ledger.Tenure{}) {
		t.Fatal("the bid has not won")
	}
	if m.want(""); w.key("green").Tenure != (ledger.Tenure{}) {
		t.Error("the log keeps a room that nobody mixes")
	}
}

type answersOnlyReads struct{ ledger.KV }

func (kv answersOnlyReads) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if res, err := kv.KV.Do(ctx, t); !t.Writes() {
		return res, err
	}
	return ledger.Result{}, errTimeout
}

func TestARunningPublisherMovesItsRoomsIntoALog(t *testing.T) {
	for _, lateCommitApplies := range []bool{true, false} {
		w, m := started(t)
		m.add("red", "a")
		m.want("red committed 1")
		m.add("red", "b")
		m.run(m.poll()...)
		w.delay = true
		m.run(m.poll()...)
		m.add("red", "c")
		if m.useLog(); lateCommitApplies {
			_, err := w.ledger.Do(t.Context(), w.late)
			w.must(err)
		}
		if outcomes := m.settle(); strings.Contains(outcomes, "resume") {
			t.Errorf("the outcomes are %q", outcomes)
		}
		_, err := w.ledger.Do(t.Context(), w.late)
		w.must(err)
		if h := w.wantLogged("red", "abc"); h.Tenure.Log.Writer != m.writer {
			t.Errorf("the tenure is %+v", h.Tenure)
		}
	}
}

func TestAKeyIsCheckpointedEachMinuteAndWhenControlNeedsIt(t *testing.T) {
	w, m := startedLog(t)
	for range 130 {
		m.add("red", "b")
		m.settle()
	}
	if key := w.key("red"); key.Next != 120 || key.Tenure == (ledger.Tenure{}) {
		t.Errorf("after 131 parts the key has %d, under %+v", key.Next, key.Tenure)
	}
	part := m.next["red"]
	part.Data, part.Messaged = []byte("m"), 5
	m.Add(part)
	if m.settle(); w.key("red").Messaged != 5 {
		t.Error("control would not learn that a message is saved")
	}
	revocations := slices.Repeat([]room.Revocation{{Position: room.Position{Relayed: 2}}}, maxUnpassed)
	m.Seat("blue", room.Seats{Revocations: room.Revocations{Latest: revocations}}, 1)
	for _, letter := range []string{"y", "z"} {
		m.add("blue", letter)
		m.settle()
	}
	if next := w.key("blue").Next; next != 2 {
		t.Errorf("a room with many revocations has %d parts in its key, want as many as pass them", next)
	}
}

func TestIdleRoomsKeepFewDirectoriesListed(t *testing.T) {
	w, ids := newWorld(t), manyRooms(60)
	m := w.mixer(1, 1, ids...).useLog()
	m.settle()
	for _, id := range ids {
		m.add(id, "a")
		if m.settle(); len(m.log().Directories) > 2+len(ids)/roomsPerListed {
			t.Fatalf("the log lists %d directories", len(m.log().Directories))
		}
	}
	for _, id := range ids {
		w.wantLogged(id, "a")
	}
}

func TestTwoThousandRoomsAreTakenOverEndedAndKickedIn(t *testing.T) {
	w, ids := newWorld(t), manyRooms(2000)
	m := w.mixer(1, 1, ids...).useLog()
	addToAll := func(m *mixer, letter string) {
		for _, id := range ids {
			m.add(id, letter)
		}
		m.settle()
		m.settle()
	}
	m.settle()
	before := w.rev()
	if addToAll(m, "a"); w.puts(before) > len(ids)/50 {
		t.Errorf("a part of each room took %d puts", w.puts(before))
	}
	m.closeLog()

	// A kick is acknowledged with no wait, whether its room's claim has not begun, has applied unanswered, or is yet to be witnessed.
	successor := w.mixer(2, 2, ids...).useLog()
	kick := func(id room.ID) {
		t.Helper()
		w.kick(id)
		revoker := commitlog.Revoker{KV: w.ledger, Now: func() clock.Time { return w.now }}
		revoker.Ask = func(_ context.Context, _ ledger.Holder, q commitlog.Question) bool {
			if !successor.Confirm(q) {
				t.Fatalf("a kick in %s waits", id)
			}
			return true
		}
		w.must(revoker.Await(t.Context(), id, w.rev()))
	}
	successor.run(successor.poll()...)
	claims := successor.poll()
	kick(ids[0])
	for _, job := range claims {
		w.must(job.Run(t.Context(), w, w))
	}
	kick(ids[1])
	for _, job := range claims {
		successor.Finish(w.now, job)
	}
	kick(ids[2])

	successor.settle()
	for _, id := range ids[:3] {
		part := successor.next[id]
		part.SeatsRev = w.rev()
		successor.next[id] = part
	}
	addToAll(successor, "B")
	addToAll(successor, ".")
	for range 5 {
		successor.settle()
	}
	for _, id := range ids {
		if key := w.key(id); !key.Ended || key.Next != 2 {
			t.Fatalf("the key of %s has %+v", id, key)
		}
	}
	w.wantLogged(ids[1234], "aB")
}

func TestAMixerConfirmsAKickThatItHasNotHeardOfAndHoldsOnlyThatRoom(t *testing.T) {
	w, m := startedLog(t)
	q := commitlog.Question{Room: "red", Tenure: w.key("red").Tenure, SeatsRev: 50}
	m.add("red", "bc")
	if !m.Confirm(q) || w.mixer(2, 2).useLog().Confirm(q) {
		t.Fatal("the log's own publisher does not confirm, or the mixer's next run does")
	}
	m.add("red", "d")
	m.add("blue", "y")
	m.want("red resume 3, red committed 2, blue committed 2, red committed 3")
	if m.next["red"].SeatsRev != 50 {
		t.Errorf("the room may go on under the seats of revision %d", m.next["red"].SeatsRev)
	}
	m.add("red", "D")
	m.want("red committed 4")
	w.wantLogged("red", "abcD")
}

func TestAfterAWrongCloseAMixerReadsNoHeadBackFromTheStores(t *testing.T) {
	w, m := startedLog(t)
	m.closeLog()
	for _, row := range m.committer.(*logCommitter).tenures {
		clear(pack.Slice(w.packs[row.committed.proposal.Pack], row.committed.proposal))
	}
	m.add("red", "b")
	m.want("red committed 2")
	w.wantLogged("red", "ab")
}

func TestARoomThatComesBackWhileItsBidIsInDoubtIsClaimedAfterThat(t *testing.T) {
	w, m := startedLog(t)
	w.mixer(9, 1, "green")
	m.Claim(ledger.Bid{Room: "green", Epoch: 1}, nil)
	w.delay = true
	m.run(m.poll()...)
	m.Claim(ledger.Bid{Room: "green", Epoch: 3}, nil)
	m.want("green resume 0")
}

func TestAQuestionAboutAnEarlierTenureHoldsNoRoom(t *testing.T) {
	w, m := startedLog(t)
	late := commitlog.Question{Room: "red", Tenure: w.key("red").Tenure, SeatsRev: 1 << 40} // A cold start has lost those seats.
	m.closeLog()
	m.add("red", "b")
	m.want("red committed 2")
	if !m.Confirm(late) {
		t.Error("the question is not confirmed")
	}
	m.add("red", "c")
	m.want("red committed 3")
}

func TestAKeyPassesADismissedRelayWithinSecondsAndInFewWrites(t *testing.T) {
	w, m := startedLog(t)
	dismissed := new(w.wantLogged("red", "a")).End()
	m.NoteDismissal("red", dismissed)
	var passed []time.Duration
	for rev := w.key("red").Rev; len(passed) < 5; {
		m.add("red", "b")
		m.settle()
		if key := w.key("red"); key.Rev != rev {
			rev, passed = key.Rev, append(passed, key.End().Sub(dismissed).Round(feed.PartLength))
		}
	}
	if got := fmt.Sprint(passed); got != "[3.5s 7s 14s 28s 56s]" {
		t.Errorf("the key has passed the dismissal by %s", got)
	}
}

func TestAPublisherHoldsARoomUntilTheLedgerHasItsRelease(t *testing.T) {
	w, m := startedLog(t)
	m.Release("red")
	m.Release("blue")
	if !m.HoldsRooms() {
		t.Error("the mixer may stop before its releases")
	}
	if m.settle(); m.HoldsRooms() || w.key("red").Tenure != (ledger.Tenure{}) {
		t.Errorf("after its releases, the mixer holds rooms: %v, and a key names %+v", m.HoldsRooms(), w.key("red").Tenure)
	}
}

func TestInAnOutageOfTheStoresHeadsAreFoundAndClaimedWithoutThem(t *testing.T) {
	w, ids := newWorld(t), manyRooms(300)
	m := w.mixer(1, 1, ids...).useLog()
	addToAll := func(letter string) {
		for _, id := range ids {
			m.add(id, letter)
		}
		m.settle()
	}
	m.settle()
	addToAll("a")
	follower := &commitlog.Follower{Reader: commitlog.Reader{Read: w.Read}}
	_, err := follower.Poll(t.Context(), w.ledger, ids)
	w.must(err)
	addToAll("b") // The follower misses this commit.

	w.storesDown = true
	follower.Read = func(context.Context, feed.Ref) ([]byte, error) { return nil, errTimeout }
	addToAll("c")
	m.settle()
	since := w.rev()
	if m.settle(); w.puts(since) > 0 {
		t.Errorf("the outage goes on costing puts: %d in a second", w.puts(since))
	}
	found, err := follower.Poll(t.Context(), w.ledger, ids)
	w.must(err)
	for i, h := range found {
		if h.Err != nil || h.Next != 2 {
			t.Fatalf("in the outage, %s has %d parts: %v", ids[i], h.Next, h.Err)
		}
	}

	w.storesDown = false
	m.settle()
	w.wantLogged(ids[7], "abc")
	w.storesDown = true
	addToAll("d")
	m.settle()
	m.closeLog()
	for _, data := range w.packs {
		clear(data)
	}
	w.mixer(2, 2, ids[7]).useLog().want("room-7 resume 3")
}
