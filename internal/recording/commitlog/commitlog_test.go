package commitlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A cell is a ledger, a bucket and one log. Its heads differ in Messaged, which stands for their progress.
type cell struct {
	t      *testing.T
	ledger *memory.Ledger
	packs  map[feed.PackID][]byte
	log    ledger.Log
	slots  map[room.ID]uint64

	keysRead, packReads int
}

func newCell(t *testing.T, ids ...room.ID) *cell {
	c := &cell{t: t, ledger: memory.New(), packs: map[feed.PackID][]byte{}, slots: map[room.ID]uint64{}}
	c.log = c.open(1)
	for i, id := range ids {
		c.do(ledger.NewFeed(id, &feed.Head{Profile: feed.Standard}))
		if c.slots[id] = uint64(i + 1); c.bid(&c.log, Bid{Bid: ledger.Bid{Room: id, Epoch: 1}, Slot: c.slots[id]}).Standing != Won {
			t.Fatalf("room %s was not won", id)
		}
	}
	return c
}

func (c *cell) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cell) do(ops ...ledger.Op) {
	_, err := c.ledger.Do(c.t.Context(), ledger.Txn{Then: ops})
	c.must(err)
}

func (c *cell) open(writer uint64) ledger.Log {
	node, err := ledger.Register(c.t.Context(), c.ledger, ledger.Node{Name: fmt.Sprint("mixer-", writer), Role: ledger.Mixer})
	c.must(err)
	l, err := ledger.OpenLog(c.t.Context(), c.ledger, ledger.LogID{Writer: writer, Term: 1}, ledger.Holder{Node: node.Name, Run: node.Run})
	c.must(err)
	return l
}

func (c *cell) bid(own *ledger.Log, b Bid) Answer {
	answers, _ := Claim(c.t.Context(), c.ledger, &Reader{Read: c.Read}, own, []Bid{b})
	return answers[0]
}

func (c *cell) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	c.keysRead += len(t.Then)
	return c.ledger.Do(ctx, t)
}

func (c *cell) Read(_ context.Context, ref feed.Ref) ([]byte, error) {
	c.packReads++
	if data := pack.Slice(c.packs[ref.Pack], ref); ref.Proves(data) {
		return data, nil
	}
	return nil, errors.New("not now")
}

func headAt(progress uint64) feed.Head {
	return feed.Head{Profile: feed.Standard, Epoch: 1, Messaged: progress}
}

// commit saves a pack that proposes a room's head and carries some rows, and lists it last. It returns the room's row.
func (c *cell) commit(seq uint64, id room.ID, progress uint64, carried ...Row) Row {
	b, head := pack.NewBuilder(feed.PackID{Writer: 1, Seq: seq}), headAt(progress)
	row := Row{c.slots[id], b.Add(pack.Label{Room: id, Kind: pack.Proposal}, head.Encode())}
	a := &ledger.Append{Log: c.log, Next: c.log.LogState, Packs: []uint64{seq}}
	a.Next.Directories = append(a.Next.Directories, append(Directory{row}, carried...).AddTo(b, c.log.ID))
	c.packs[row.Proposal.Pack] = bytes.Join(b.Finish().Chunks, nil)
	c.append(a)
	return row
}

func (c *cell) append(a *ledger.Append) {
	a.Next.Commits++
	v, err := SequencerIn(c.ledger).Append(c.t.Context(), a)
	c.must(err)
	c.log.LogState, c.log.StateRev = a.Next, v.StateRev
}

// release ends a room's tenure, and so many others after it.
func (c *cell) release(id room.ID, progress uint64, others int) {
	a := &ledger.Append{Log: c.log, Next: c.log.LogState}
	a.Heads = []ledger.HeadCopy{{Room: id, Slot: c.slots[id], Head: headAt(progress), Release: true}}
	a.Next.NoteRelease(c.slots[id])
	for range others {
		a.Next.NoteRelease(1 << 20)
	}
	c.append(a)
}

func (c *cell) want(f *Follower, ids []room.ID, want string) {
	c.t.Helper()
	found, err := f.Poll(c.t.Context(), c, ids)
	c.must(err)
	var got []any
	for _, h := range found {
		switch {
		case h.Err != nil:
			got = append(got, "error")
		case h.Deleted:
			got = append(got, "deleted")
		default:
			got = append(got, h.Messaged)
		}
	}
	if fmt.Sprint(got) != want {
		c.t.Fatalf("the follower finds %v, want %s", got, want)
	}
}

func (c *cell) follower() *Follower { return &Follower{Reader: Reader{Read: c.Read}} }

var redAndBlue = []room.ID{"red", "blue"}

func TestTheLatestProposalHoldsInWhateverOrderPacksAreListed(t *testing.T) {
	c := newCell(t, redAndBlue...)
	c.want(c.follower(), redAndBlue, "[0 0]")
	old := c.commit(1, "red", 1)
	c.commit(2, "red", 2)
	c.commit(3, "blue", 7, old)
	c.want(c.follower(), redAndBlue, "[2 7]")
}

func TestAPollOfManyRoomsReadsOnlyTheLogsAndWhatIsNew(t *testing.T) {
	var ids []room.ID
	for i := range 250 {
		ids = append(ids, room.ID(fmt.Sprint("room-", i)))
	}
	c := newCell(t, ids...)
	f := c.follower()
	c.commit(0, ids[0], 1)
	_, err := f.Poll(t.Context(), c, ids)
	c.must(err)
	c.commit(1, ids[249], 5)
	c.keysRead, c.packReads = 0, 0
	found, err := f.Poll(t.Context(), c, ids)
	if c.must(err); found[0].Messaged != 1 || found[249].Messaged != 5 || c.keysRead != 2 || c.packReads != 2 {
		t.Errorf("%d reads of keys and %d of packs find %d and %d", c.keysRead, c.packReads, found[0].Messaged, found[249].Messaged)
	}
}

func TestAFollowerMissesNoReleaseAndNoDeletion(t *testing.T) {
	for _, others := range []int{0, 200} {
		c := newCell(t, redAndBlue...)
		f := c.follower()
		c.commit(0, "red", 1)
		c.want(f, redAndBlue, "[1 0]")
		c.release("red", 2, others)
		c.want(f, redAndBlue, "[2 0]")
		c.must(ledger.DeleteRecordings(t.Context(), c.ledger, feed.PackID{Writer: 9}, "blue"))
		c.want(f, redAndBlue, "[2 deleted]")
	}
}

func TestAHeadThatCannotBeReadIsAnErrorAndNeverAnOlderHead(t *testing.T) {
	c := newCell(t, redAndBlue...)
	f := c.follower()
	c.commit(0, "blue", 1)
	row := c.commit(1, "red", 1)
	c.packs[row.Proposal.Pack][0] ^= 1
	c.want(f, redAndBlue, "[error 1]")

	successor := c.open(2)
	c.must(ledger.CloseLog(t.Context(), c.ledger, c.log.ID))
	bid := Bid{Bid: ledger.Bid{Room: "red", Epoch: 2}, Slot: 1}
	if got := c.bid(&successor, bid); got.Standing != Undecided {
		t.Errorf("a bid gets %+v", got)
	}
	saved := c.packs[row.Proposal.Pack]
	delete(c.packs, row.Proposal.Pack)
	c.want(c.follower(), redAndBlue, "[error error]")
	saved[0] ^= 1
	c.packs[row.Proposal.Pack] = saved
	c.want(f, redAndBlue, "[1 1]")
	if got := c.bid(&successor, bid); got.Standing != Won || got.Messaged != 1 || got.Epoch != 2 {
		t.Errorf("once the pack is back, the bid gets %+v", got)
	}
}

func TestALostDirectoryLeavesInDoubtOnlyTheRoomsThatHaveNoLaterProposal(t *testing.T) {
	ids := []room.ID{"before", "in", "after", "never"}
	c := newCell(t, ids...)
	c.commit(0, "before", 1)
	lost := c.commit(1, "in", 1)
	c.commit(2, "after", 1)
	delete(c.packs, lost.Proposal.Pack)
	c.want(c.follower(), ids, "[error error 1 error]")
	successor := c.open(2)
	c.must(ledger.CloseLog(t.Context(), c.ledger, c.log.ID))
	for id, want := range map[room.ID]Standing{"before": Undecided, "after": Won} {
		if got := c.bid(&successor, Bid{Bid: ledger.Bid{Room: id, Epoch: 2}, Slot: c.slots[id]}); got.Standing != want {
			t.Errorf("the bid for %q gets %+v", id, got)
		}
	}
}

func TestARevocationWaitsForItsMixerOrClosesTheLog(t *testing.T) {
	for _, tc := range []struct {
		name string
		// mixer is what happens during each question, and reports whether the mixer confirms.
		mixer  func(c *cell, asked int) bool
		answer time.Duration // how long the ledger takes
		took   time.Duration
		closed bool
	}{
		{"it confirms", func(_ *cell, asked int) bool { return asked == 3 }, 0, 300 * time.Millisecond, false},
		{"it releases", func(c *cell, _ int) bool { c.release("red", 0, 0); return false }, 0, 100 * time.Millisecond, false},
		{"it restarts", func(c *cell, _ int) bool { c.open(1); return false }, 0, 100 * time.Millisecond, true},
		{"it is silent", func(*cell, int) bool { return false }, 0, Patience + 100*time.Millisecond, true},
		{"the ledger is slow too", func(*cell, int) bool { return false }, 2 * time.Second, patientAnswers * 2100 * time.Millisecond, true},
	} {
		c, asked := newCell(t, "red"), 0
		var now clock.Time
		r := Revoker{KV: c.ledger, Now: func() clock.Time { return now }, Ask: func(context.Context, ledger.Holder, Question) bool {
			asked, now = asked+1, now.Add(100*time.Millisecond+tc.answer)
			return tc.mixer(c, asked)
		}}
		c.must(r.Await(t.Context(), "red", 1))
		view, err := ledger.ReadLogs(t.Context(), c.ledger)
		c.must(err)
		if closed := !view.Logs.Of(c.log.ID).IsOpen(); closed != tc.closed || (now.Sub(0)-tc.took).Abs() > 100*time.Millisecond {
			t.Errorf("if %s, it takes %v and closes the log: %v", tc.name, now.Sub(0), closed)
		}
	}
}

func TestAHeadThatIsLeftToItsKeyOutranksAnOlderRow(t *testing.T) {
	c := newCell(t, redAndBlue...)
	old := c.commit(1, "red", 1)
	follower := c.follower()
	c.want(follower, redAndBlue, "[1 0]")
	further := headAt(2)
	further.Next, further.Recent, further.Anchors = 1, []feed.Ref{old.Proposal}, []feed.Anchor{{At: 1}}
	a := &ledger.Append{Log: c.log, Next: c.log.LogState, Heads: []ledger.HeadCopy{{Room: "red", Slot: old.Slot, Head: further}}}
	a.Next.Directories = nil
	a.Next.NoteRelease(old.Slot)
	c.append(a)
	c.want(follower, redAndBlue, "[2 0]")
	c.commit(2, "blue", 1, old) // It was sealed before that, and carries red's old row.
	c.want(follower, redAndBlue, "[2 1]")
	c.want(c.follower(), redAndBlue, "[2 1]")
}
