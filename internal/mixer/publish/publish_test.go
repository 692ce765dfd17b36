package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A world is a ledger and a bucket that fail when they are told to.
type world struct {
	t      *testing.T
	ledger *memory.Ledger
	packs  map[feed.PackID][]byte
	now    clock.Time
	// mu guards packs against the reads that a claim has begun ahead of need, which may outlast it.
	mu sync.Mutex

	storesDown bool
	// The next transaction's answer is lost, or the transaction is delayed into late.
	loseAnswer, delay bool
	late              ledger.Txn
}

var errTimeout = errors.New("timed out")

func newWorld(t *testing.T) *world {
	return &world{t: t, ledger: memory.New(), packs: map[feed.PackID][]byte{}, now: 1}
}

func (w *world) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if w.delay {
		w.delay, w.late = false, t
		return ledger.Result{}, errTimeout
	}
	res, err := w.ledger.Do(ctx, t)
	if w.loseAnswer {
		w.loseAnswer = false
		return ledger.Result{}, errTimeout
	}
	return res, err
}

func (w *world) Write(_ context.Context, p pack.Pack) error {
	if w.storesDown {
		return errTimeout
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.packs[p.ID] = bytes.Join(p.Chunks, nil)
	return nil
}

func (w *world) Read(_ context.Context, ref feed.Ref) ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if data := pack.Slice(w.packs[ref.Pack], ref); ref.Proves(data) {
		return data, nil
	}
	return nil, errors.New("announced, but not saved")
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) kick(id room.ID) {
	_, err := w.ledger.Do(w.t.Context(), ledger.Txn{
		Then: []ledger.Op{ledger.Put(ledger.SeatsKey(id), nil), ledger.Put(ledger.RevocationKey(id), nil)},
	})
	w.must(err)
}

// kickAt is a kick whose position is after so many of a mixer's parts.
func (w *world) kickAt(id room.ID, mixer, composed uint64) {
	seats := room.Seats{Version: 1, Revocations: room.Revocations{
		Latest: []room.Revocation{{Version: 1, Position: room.Position{Mixer: mixer, Composed: composed}}},
	}}
	_, err := w.ledger.Do(w.t.Context(), ledger.Txn{
		Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey(id), seats), ledger.Put(ledger.RevocationKey(id), nil)},
	})
	w.must(err)
}

// wantFeed checks what a viewer would get of a room.
func (w *world) wantFeed(id room.ID, want string) ledger.Head {
	w.t.Helper()
	heads, err := ledger.Heads(w.t.Context(), w.ledger, []room.ID{id})
	w.must(err)
	read := func(ref feed.Ref) ([]byte, error) { return w.Read(w.t.Context(), ref) }
	got, err := read(heads[0].Init)
	w.must(err)
	got = bytes.Clone(got)
	for part := range heads[0].Next {
		ref, err := feed.LocateMix(&heads[0].Head, part, read)
		w.must(err)
		data, err := read(ref)
		w.must(err)
		got = append(got, data...)
	}
	if string(got) != want {
		w.t.Fatalf("the feed of %s is %q, want %q", id, got, want)
	}
	return heads[0]
}

// A mixer keeps what each of its rooms was last told.
type mixer struct {
	*Publisher
	w    *world
	next map[room.ID]Part
	lag  time.Duration // with which parts are cut
}

func (w *world) mixer(writer, epoch uint64, rooms ...room.ID) *mixer {
	m := &mixer{New(writer), w, map[room.ID]Part{}, 0}
	for _, id := range rooms {
		_, err := w.ledger.Do(w.t.Context(), ledger.Txn{
			If: []ledger.Compare{ledger.Absent(ledger.HeadKey(id))}, Then: []ledger.Op{ledger.NewFeed(id, &feed.Head{Profile: feed.Standard})},
		})
		w.must(err)
		m.Claim(ledger.Bid{Room: id, Epoch: epoch}, []byte("^"))
	}
	return m
}

// add adds a part for each letter. A full stop ends the feed.
func (m *mixer) add(id room.ID, letters string) {
	for _, letter := range letters {
		part := m.next[id]
		if part.Last = letter == '.'; !part.Last {
			part.Data = []byte{byte(letter)}
		}
		if part.Number == 0 {
			part.Anchor = 1
		}
		part.Position = room.Position{Mixer: m.writer, Composed: uint64(part.Number) + 1}
		part.Deadline, part.Late = deadline.Of(m.w.now.Add(-m.lag)), m.lag > deadline.Tolerance
		m.Add(part)
		m.next[id] = Part{Room: id, Turn: part.Turn, SeatsRev: part.SeatsRev, Number: part.Number + 1}
	}
}

func (m *mixer) poll() []Job {
	m.w.now = m.w.now.Add(packInterval)
	jobs, _ := m.Poll(m.w.now)
	return jobs
}

func (m *mixer) run(jobs ...Job) {
	for _, job := range jobs {
		_ = job.Run(m.w.t.Context(), m.w, m.w)
		m.Finish(m.w.now, job)
	}
}

// settle runs jobs for a while, and returns the outcomes as a transcript.
func (m *mixer) settle() string {
	for range 10 {
		m.run(m.poll()...)
	}
	var lines []string
	for _, o := range m.Outcomes() {
		if o.Kind == Spooled {
			continue
		}
		if o.Kind == Resume {
			m.next[o.Room] = Part{Room: o.Room, Turn: o.Turn, SeatsRev: o.SeatsRev, Number: o.Head.Next}
		}
		lines = append(lines,
			fmt.Sprint(o.Room, [...]string{Resume: " resume ", Committed: " committed ", Deposed: " deposed "}[o.Kind], o.Head.Next))
	}
	return strings.Join(lines, ", ")
}

func (m *mixer) want(transcript string) {
	m.w.t.Helper()
	if got := m.settle(); got != transcript {
		m.w.t.Fatalf("outcomes: %q, want %q", got, transcript)
	}
}

func started(t *testing.T) (*world, *mixer) {
	w := newWorld(t)
	m := w.mixer(1, 1, "red", "blue")
	m.want("red resume 0, blue resume 0")
	return w, m
}

func TestNothingIsAnnouncedUntilItIsDurable(t *testing.T) {
	w, m := started(t)
	w.storesDown = true
	m.add("red", "ab")
	m.want("")
	w.wantFeed("red", "")
	w.storesDown = false
	m.want("red committed 2")
	w.wantFeed("red", "^ab")
}

func TestPartsFromBeforeAKickOutliveAnOutageOfTheStores(t *testing.T) {
	w, m := started(t)
	w.storesDown = true
	m.add("red", "abcdefghijk")
	m.want("")
	m.want("")
	m.add("red", "l") // It may have been captured after the kick.
	w.kick("red")
	m.want("red resume 11")
	m.add("red", "L")
	w.storesDown = false
	m.want("red committed 2, red committed 8, red committed 12")
	w.wantFeed("red", "^abcdefghijkL")
}

func TestAKickThatOvertakesABacklogRefusesOnlyThePartsAfterItsPosition(t *testing.T) {
	for _, storesDown := range []bool{false, true} { // The commit finds the kick, or else a seat check does.
		w, m := started(t)
		w.storesDown = storesDown
		m.add("red", "abcdefghijkl")
		m.add("blue", "xy")
		w.kickAt("red", 1, 10)
		w.kickAt("blue", 7, 10) // It says nothing of this mixer's parts.
		m.settle()
		m.settle()
		w.storesDown = false
		m.add("red", "KL")
		m.add("blue", "XY")
		m.settle()
		m.settle()
		w.wantFeed("red", "^abcdefghijKL")
		w.wantFeed("blue", "^XY")
	}
}

func TestAKickThatTheMixerHearsOfDoesNotWaitForASlowCommit(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	slow := m.poll()
	m.add("red", "bc")
	m.Seat("red", room.Seats{
		Version: 1, Revocations: room.Revocations{Latest: []room.Revocation{{Version: 1, Position: room.Position{Mixer: 1, Composed: 2}}}},
	}, 1)
	m.want("red resume 2")
	m.run(slow...)
	m.want("red committed 1, red committed 2")
	w.wantFeed("red", "^ab")
}

func TestBacklogsDrainInTurnAndHoldUpNoLiveRoom(t *testing.T) {
	w := newWorld(t)
	m := w.mixer(1, 1, "red", "green", "blue", "live")
	m.settle()
	for _, id := range []room.ID{"red", "green", "blue"} {
		m.add(id, strings.Repeat("a", 40))
	}
	m.add("live", "x")
	m.want("red committed 2, green committed 2, blue committed 2, live committed 1, red committed 8, green committed 8, blue committed 8")
	second := m.settle()
	if !strings.HasPrefix(second, "red committed 16, red committed 24, red committed 32") || strings.Contains(second, "blue") {
		t.Errorf("the second turns begin with: %s", second)
	}
	for range maxDrainTime/(10*packInterval) - 1 {
		m.settle()
	}
	w.wantFeed("blue", "^"+strings.Repeat("a", 40))
}

func TestAPartThatNoSeatCheckCoveredIsRefusedByItsCommit(t *testing.T) {
	w, m := started(t)
	w.storesDown = true
	m.add("red", "a")
	var check Job
	for check == nil {
		for _, job := range m.poll() {
			if _, ok := job.(*checkJob); ok {
				check = job
			} else {
				m.run(job)
			}
		}
	}
	w.must(check.Run(t.Context(), w, w))
	w.kick("red")
	m.add("red", "b") // after the ledger answered, and before the publisher hears the answer
	m.Finish(w.now, check)
	w.storesDown = false
	m.want("red resume 1, red committed 1")
	w.wantFeed("red", "^a")
}

func TestAPackWaitsOnlyForItsOwnRoomsEarlierPacks(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	slow := m.poll()
	m.add("red", "b")
	m.want("")
	m.add("blue", "x")
	m.want("blue committed 1")
	m.run(slow...)
	m.want("red committed 1, red committed 2")
	w.wantFeed("red", "^ab")
}

func TestARoomThatCatchesUpGathersItsPartsAndHoldsUpNoOther(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	first := m.poll()
	m.add("red", "b")
	m.add("blue", "x")
	m.run(m.poll()...)
	m.add("red", "c")
	m.run(m.poll()...)
	w.wantFeed("blue", "^x")

	m.run(first...)
	m.want("blue committed 1, red committed 1, red committed 3")
	w.wantFeed("red", "^abc")
}

func TestASeatChangeRefusesOneRoomAndAllBehindIt(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.add("blue", "x")
	first := m.poll()
	m.add("red", "b")
	m.add("blue", "y")
	w.now = w.now.Add(deadline.Tolerance)
	second := m.poll()
	m.add("red", "c")
	w.kick("red")
	m.run(append(first, second...)...)
	m.want("red resume 0, blue committed 1, blue committed 2")
	m.add("red", "AB")
	m.want("red committed 2")
	w.wantFeed("red", "^AB")
	w.wantFeed("blue", "^xy")
}

func TestADeposedMixerPublishesNothingAndItsPackIsCollected(t *testing.T) {
	w, old := started(t)
	old.add("red", "a")
	old.want("red committed 1")
	old.add("red", "b")

	successor := w.mixer(2, 2, "red")
	successor.want("red resume 1")
	old.want("red deposed 1")
	w.mixer(3, 1, "red").want("red deposed 1")
	successor.add("red", "B")
	successor.want("red committed 2")
	w.wantFeed("red", "^aB")

	writers, err := ledger.Writers(t.Context(), w)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w, writers[0], 2, 2))
	if voids, err := ledger.Voids(t.Context(), w, 1, 0, 2); fmt.Sprint(voids, err) != "[1] <nil>" {
		t.Errorf("the void packs are %v, %v; want the second", voids, err)
	}
}

func TestACommitThatTimedOutIsReadBack(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	w.loseAnswer = true
	m.run(m.poll()...)
	w.kick("red")
	m.want("red committed 1")
	w.wantFeed("red", "^a")
}

func TestATimedOutCommitKeepsItsPackWhenTheRoomIsLost(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	w.loseAnswer = true
	m.run(m.poll()...)
	w.mixer(2, 2, "red").want("red resume 1")
	m.want("red deposed 1")
	if writers, err := ledger.Writers(t.Context(), w); err != nil || len(writers[0].Marked) != 1 {
		t.Errorf("the pack that holds an announced part is not marked: %+v, %v", writers, err)
	}
}

func TestACommitThatArrivesLateChangesNothing(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	w.delay = true
	m.want("red committed 1")
	m.add("red", "b")
	m.want("red committed 2")
	_, err := w.ledger.Do(t.Context(), w.late)
	w.must(err)
	w.wantFeed("red", "^ab")
}

func TestAPackGivenUpForLostIsPackedAgain(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	writers, err := ledger.Writers(t.Context(), w)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w, writers[0], 1, 1))
	m.want("red committed 1")
	w.wantFeed("red", "^a")
}

func TestAfterAVoidNoPackOvertakesAnother(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	m.add("red", strings.Repeat("a", 3*maxShare-1))
	writers, err := ledger.Writers(t.Context(), w)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w, writers[0], 1, 1))
	m.run(m.poll()...)
	var slow []Job
	for range 20 {
		slow = append(slow, m.poll()...)
	}
	if writes := flightsAt[*writeJob](m.Publisher); writes != 1 {
		t.Errorf("%d packs share the link", writes)
	}
	m.run(slow...)
	m.want("red committed 2, red committed 8, red committed 16, red committed 24")
}

func TestAfterAVoidSlowWritesOfSmallPacksStayOneAtATime(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	m.add("red", strings.Repeat("a", 12*maxShare))
	writers, err := ledger.Writers(t.Context(), w)
	w.must(err)
	w.must(ledger.Settle(t.Context(), w, writers[0], 1, 1))
	m.run(m.poll()...)
	for range 5 * slowSaves {
		slow := m.poll()
		w.now = w.now.Add(2 * quickSave)
		if m.run(slow...); m.writeLimit(w.now) != 1 {
			t.Fatalf("%d packs may share the link", m.writeLimit(w.now))
		}
	}
	for range maxWrites {
		m.add("red", "b")
		m.settle()
	}
	if limit := m.writeLimit(w.now); limit != maxWrites {
		t.Errorf("after quick writes the limit is %d", limit)
	}
}

func TestAfterAVoidNoWriteStartsBesideOneThatWasOvertaken(t *testing.T) {
	w, m := started(t)
	m.voidAt = w.now
	write := func(letter string) (jobs []Job) {
		m.add("red", letter)
		for range 8 {
			jobs = append(jobs, slices.DeleteFunc(m.poll(), func(j Job) bool { _, is := j.(*writeJob); return !is })...)
		}
		return jobs
	}
	slow := write("a")
	m.run(write("b")...)
	if len(write("c")) > 0 {
		t.Fatal("a third pack takes the link from the first")
	}
	if m.run(slow...); !strings.HasSuffix(m.settle(), "red committed 3") {
		t.Error("the feed has not gone on")
	}
}

func TestPartsBeyondTheWindowAreDropped(t *testing.T) {
	w, m := started(t)
	m.add("red", strings.Repeat("a", Window)+"bc")
	if got := m.settle(); !strings.HasPrefix(got, fmt.Sprint("red resume ", Window)) || m.Counts().Overflowed != 1 {
		t.Errorf("outcomes: %q; counts: %+v", got, m.Counts())
	}
	for range 5 {
		m.settle()
	}
	if h := w.wantFeed("red", "^"+strings.Repeat("a", Window)); len(h.Recent) > 4*maxShare || m.Backlog() != 0 {
		t.Errorf("the head has %d parts, and %d bytes are still held", len(h.Recent), m.Backlog())
	}
}

func TestALongFeedIsFoldedAcrossMixersAndEnds(t *testing.T) {
	w := newWorld(t)
	want := "^"
	var m *mixer
	for epoch := range uint64(5) {
		m = w.mixer(epoch, epoch+1, "red")
		m.settle()
		for _, letters := range []string{"a", "bcdefgh", "ij", "klmnopqr", "stu", "vwxyz"} {
			m.add("red", letters)
			m.settle()
			want += letters
		}
	}
	m.add("red", ".")
	m.want("red committed 130")
	if h := w.wantFeed("red", want); !h.Ended || len(h.Recent) > 3*maxShare {
		t.Errorf("ended is %v, with %d parts in the head", h.Ended, len(h.Recent))
	}
	w.mixer(9, 9, "red").want("red deposed 130")
}

func TestManyRoomsAreSplitToFitTheLedger(t *testing.T) {
	var rooms []room.ID
	for i := range 250 {
		rooms = append(rooms, room.ID(fmt.Sprint(i)))
	}
	m := newWorld(t).mixer(1, 1, rooms...)
	m.settle()
	for _, id := range rooms {
		m.add(id, "a")
	}
	m.settle()
	if want := (Counts{Packs: 3, Committed: 250}); m.Counts() != want {
		t.Errorf("counts are %+v, want %+v", m.Counts(), want)
	}
}

func TestASlowLedgerGetsFewerCommitsAndKeepsUp(t *testing.T) {
	const rooms, parts, commitTicks = 250, 40, 9 // A commit takes 900 ms, and a part lasts 500.
	var ids []room.ID
	for i := range rooms {
		ids = append(ids, room.ID(fmt.Sprint("r", i)))
	}
	m := newWorld(t).mixer(1, 1, ids...)
	m.settle()
	var commits, advances int
	atLedger := map[int][]Job{}
	for tick := range 5 * parts {
		for i := tick % 5; i < rooms; i += 5 {
			m.add(ids[i], "x")
			if waiting := len(m.feeds[ids[i]].parts); waiting > 6 {
				t.Fatalf("after %d ms, %d parts of one room await their commit", tick*100, waiting)
			}
		}
		m.run(atLedger[tick]...)
		for _, job := range m.poll() {
			if commit, ok := job.(*commitJob); ok {
				commits, advances = commits+1, advances+len(commit.advances)
				atLedger[tick+commitTicks] = append(atLedger[tick+commitTicks], job)
			} else {
				m.run(job)
			}
		}
	}
	if commits > 5*parts/2 || advances > rooms*parts*6/10 {
		t.Errorf("%d parts took %d commits and %d writes of a head", rooms*parts, commits, advances)
	}
}

func TestPartsShareOnePackWhileACommitIsUnanswered(t *testing.T) {
	w := newWorld(t)
	m := w.mixer(1, 1, "red", "blue", "green")
	m.settle()
	m.add("red", "a")
	m.run(m.poll()...)
	slow := m.poll()
	m.add("blue", "x")
	m.want("")
	m.add("green", "y")
	m.want("")
	m.run(slow...)
	m.want("red committed 1, blue committed 1, green committed 1")
	if packs := m.Counts().Packs; packs != 2 {
		t.Errorf("the parts took %d packs, want 2", packs)
	}
}

func TestASlowLedgerIsAskedOnlyOnceForEachAnnouncement(t *testing.T) {
	for _, callTicks := range []int{7, 13, 25} {
		m := newWorld(t).mixer(1, 1, "red", "blue")
		m.settle()
		red, atLedger := m.feeds["red"], map[int][]Job{}
		var announced, longest, waiting int
		for tick := range 1200 {
			switch tick % 5 {
			case 0:
				m.add("red", "x")
			case 2:
				m.add("blue", "x")
			}
			before := red.head.Next
			if m.run(atLedger[tick]...); red.head.Next > before {
				announced = tick
			}
			if tick > 600 {
				longest, waiting = max(longest, tick-announced), max(waiting, len(red.parts))
			}
			for _, job := range m.poll() {
				if write, ok := job.(*writeJob); ok && len(write.unproven) == 0 {
					m.run(job)
				} else {
					atLedger[tick+callTicks] = append(atLedger[tick+callTicks], job)
				}
			}
		}
		if round := callTicks + 1; longest > round || 5*waiting > 3*round+5 {
			t.Errorf("with calls of %d ms, announcements were %d ms apart, and %d parts waited", 100*callTicks, 100*longest, waiting)
		}
	}
}

func TestACommitClearsOnlyThePartsThatWaitedBehindItWhenItBegan(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.run(m.poll()...)
	m.add("red", "b")
	commit := m.poll()[0]
	w.must(commit.Run(t.Context(), w, w))
	w.kick("red")
	m.add("red", "c")
	m.Finish(w.now, commit)
	m.settle()
	w.wantFeed("red", "^ab")
}
