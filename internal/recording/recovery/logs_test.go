package recovery

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func TestALostEndOfAFeedIsFinishedWithItsLastTracks(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	older, last := c.snapshot(), c.next["red"]
	last.Last, last.Data = true, []byte("goodbye")
	last.Table.Add(feed.SpeakerMedia, 1, "", last.Data)
	c.publisher.Add(last)
	c.settle()
	c.kv = older
	if head := c.wantLive("red", "ab."); len(head.Addenda) != 1 || len(must(feed.Tracks(head.Addenda[0], c.readRef))) != 1 {
		t.Errorf("the head has the addenda %v", head.Addenda)
	}
}

func (c *cell) readRef(ref feed.Ref) ([]byte, error) { return c.Read(c.Context(), ref) }

func (c *cell) useLog() {
	c.publisher.UseLog(publish.LogConfig{Witness: func(context.Context) error { return nil }})
}

func TestAColdStartRaisesALogOverItsSavedPacksAndClosesIt(t *testing.T) {
	for _, lost := range []string{"", "c", "cd.", "cdefghijklmnopqrstuvwxyz"} {
		c := newCell(t)
		c.useLog()
		c.publish("red", "ab")
		older := c.snapshot()
		c.publish("red", lost)
		c.kv, c.sources = older, c.sources[1:]
		for range 2 {
			check(finishCommits(t.Context(), c.kv, c.sources))
		}
		w := must(ledger.Writers(t.Context(), c.kv))[0]
		check(ledger.Settle(t.Context(), c.kv, w, uint64(c.written), uint64(c.written)))
		for _, seq := range must(ledger.Voids(t.Context(), c.kv, w.ID, 0, uint64(c.written))) {
			c.lose(feed.PackID{Writer: w.ID, Seq: seq}, 3)
		}
		h, got := must((&commitlog.Reader{Read: c.Read}).Heads(t.Context(), c.kv, []room.ID{"red"}))[0], ""
		for part := range h.Next {
			got += string(must(c.readRef(must(feed.Locate(&h.Head.Head, part, c.readRef)))))
		}
		if h.Ended {
			got += "."
		}
		if logs := must(ledger.ReadLogs(t.Context(), c.kv)).Logs; got != "ab"+lost || h.Err != nil || logs[0].IsOpen() {
			t.Errorf("the feed is %q (%v), want %q, and the logs are %+v", got, h.Err, "ab"+lost, logs)
		}
	}
}

func TestARecoveryFollowsALogAcrossAnUpgradeAndAClose(t *testing.T) {
	c := newCell(t)
	c.publish("live", "ab")
	c.useLog()
	c.publish("live", "cd")
	check(ledger.CloseLog(t.Context(), c.kv, must(ledger.ReadLogs(t.Context(), c.kv)).Logs[0].ID))
	c.add("live", "e")
	for range 3 { // One of these jobs finds the log closed.
		c.now = c.now.Add(feed.SegmentDuration)
		jobs, _ := c.publisher.Poll(c.now)
		for _, job := range jobs {
			_ = job.Run(t.Context(), c.kv, c)
			c.publisher.Finish(c.now, job)
		}
	}
	c.settle()
	c.publish("live", "f")
	if got := c.recovered("live"); got != "abcdef" {
		t.Errorf("the recording is %q", got)
	}
}

// A room whose last committed pack is lost on every store cannot be continued, since nothing says what was announced.
func TestARecoveryEndsALogsRoomBeforeAPackThatIsLost(t *testing.T) {
	c := newCell(t)
	c.useLog()
	c.publish("live", "abc")
	c.lose(must(ledger.ReadLogs(t.Context(), c.kv)).Logs[0].Directories[0].Pack, 3)
	if h := must((&commitlog.Reader{Read: c.Read}).Heads(t.Context(), c.kv, []room.ID{"live"}))[0]; h.Err == nil {
		t.Errorf("a reader finds %d parts", h.Next)
	}
	r := c.recovery()
	r.force = true
	check(r.run(t.Context()))
	if got := c.feeds("live"); got != "live=ab" {
		t.Errorf("the recording is %q", got)
	}
}

// loseClaim has a mixer announce a part under a claim that a cold start then lacks. It returns that mixer's publisher,
// and leaves the room to another, under the same epoch.
func (c *cell) loseClaim(id room.ID) (*publish.Publisher, publish.Part) {
	claim := func(writer uint64) {
		c.publisher = publish.New(writer)
		c.publisher.Claim(ledger.Bid{Room: id, Epoch: 2}, nil)
		c.settle()
	}
	c.publish(id, "ab")
	older := c.snapshot()
	claim(2)
	c.publish(id, "cd")
	lost, next := c.publisher, c.next[id]
	c.kv = older
	check(finishCommits(c.Context(), c.kv, c.sources))
	claim(3)
	return lost, next
}

func TestARecoveryFollowsTheMixerThatGotALostClaimsEpoch(t *testing.T) {
	c := newCell(t)
	c.loseClaim("live")
	c.publish("live", "e")
	if got := c.recovered("live"); got != "abcde" {
		t.Errorf("the recording is %q", got)
	}
}

// A ledger that has gone back may give a claim's epoch out again. A log saves no pack under a claim that such a ledger can lack.
func TestALogHasNoLatePackOfALostClaimForARecoveryToFollow(t *testing.T) {
	c := newCell(t)
	claim := func(writer uint64, witnessed error) {
		c.publisher = publish.New(writer)
		c.publisher.UseLog(publish.LogConfig{Witness: func(context.Context) error { return witnessed }})
		c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
	}
	// The lost mixer goes on with the ledger that it knows, and only its witnesses fail.
	goOn := func(p *publish.Publisher, kv ledger.KV) {
		for range 6 {
			c.now = c.now.Add(feed.SegmentDuration)
			jobs, _ := p.Poll(c.now)
			for _, job := range jobs {
				_ = job.Run(t.Context(), kv, c)
				p.Finish(c.now, job)
			}
		}
	}
	c.useLog()
	c.publish("live", "abcd")
	older := c.snapshot()
	claim(2, errors.New("the stores have approved a ledger that lacks the claim"))
	lost, lostLedger := c.publisher, c.kv
	goOn(lost, lostLedger)
	resumed := lost.Outcomes()[0]

	c.kv = older
	check(finishCommits(t.Context(), c.kv, c.sources))
	claim(1<<63, nil)
	c.settle()
	c.publish("live", "e")
	saved := c.written
	lost.Add(publish.Part{Room: "live", Turn: resumed.Turn, Number: resumed.Head.Next, Data: []byte("X")})
	goOn(lost, lostLedger)
	if got := c.recovered("live"); resumed.Kind != publish.Resume || got != "abcde" || c.written != saved {
		t.Errorf("after %+v and %d late packs, the recording is %q", resumed, c.written-saved, got)
	}
}

// forkAfterLostClaim has the second mixer of an epoch announce some parts, and then the first save a pack of others.
func forkAfterLostClaim(t *testing.T, announced, late string) *cell {
	c := newCell(t)
	lost, next := c.loseClaim("live")
	c.add("live", announced)
	c.settle()
	c.publisher, c.next["live"] = lost, next
	c.add("live", late)
	c.step()
	c.replaceLedger(memory.New())
	return c
}

func TestARecoveryStopsAtALatePackOfALostClaimOfFormat9(t *testing.T) {
	for _, late := range []string{"X", "XY"} {
		c := forkAfterLostClaim(t, "e", late)
		got := fmt.Sprint(c.recovery().run(t.Context()))
		if !strings.Contains(got, "two mixers saved different last parts") || !strings.Contains(got, "live, from part 4") {
			t.Errorf("with %q in the late pack, the recovery gives %s", late, got)
		}
	}
}

func TestARecoveryFollowsTwoMixersOfOneEpochThatAgree(t *testing.T) {
	for _, c := range []struct{ announced, late string }{{"e", "e"}, {"ef", "e"}, {"e", "ef"}} {
		cell := forkAfterLostClaim(t, c.announced, c.late)
		if got, want := cell.recovered("live"), "abcd"+max(c.announced, c.late); got != want {
			t.Errorf("%+v: the recording is %q", c, got)
		}
	}
}

// The packs are the same whichever of the two mixers lost its claim.
func TestAForcedRecoveryServesNeitherVersionAfterALatePackOfALostClaimOfFormat9(t *testing.T) {
	bug := knownbug.Expect(t, "Until an upgrade is finished, a recovery just after a cold start may not know a room's last parts")
	c := forkAfterLostClaim(t, "e", "X")
	for range 2 { // A second recovery knows no better.
		r := c.recovery()
		r.force = true
		check(r.run(t.Context()))
		switch got := c.feeds("live"); got {
		case "live=abcde":
		case "live=abcd":
			bug.Errorf("the recording is %q", got)
		default:
			t.Errorf("the recording is %q", got)
		}
		c.replaceLedger(memory.New())
	}
}

// The ledger has lost the placement too, and the room stays with its former mixer. The packs are those of an ordinary failover,
// in which the former mixer's last part was never committed, and its successor's first was announced.
func TestARecoveryIgnoresALatePackOfALostClaimOfFormat9AndOfALaterEpoch(t *testing.T) {
	bug := knownbug.Expect(t, "Until an upgrade is finished, a recovery just after a cold start may not know a room's last parts")
	c := newCell(t)
	c.publish("live", "ab")
	older, former, next := c.snapshot(), c.publisher, c.next["live"]
	c.publisher = publish.New(2)
	c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
	c.settle()
	lost, lostNext := c.publisher, c.next["live"]
	c.kv, c.publisher, c.next["live"] = older, former, next
	c.publish("live", "c")
	c.publisher, c.next["live"] = lost, lostNext
	c.add("live", "X")
	c.step()
	switch got := c.recovered("live"); got {
	case "abc":
	case "abX":
		bug.Errorf("the recording is %q", got)
	default:
		t.Errorf("the recording is %q", got)
	}
}
