package recovery

import (
	"os"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const longShow = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQR"

func TestAShowThatWentOnAfterTheBackupKeepsWhatTheBackupHas(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.publish("show", longShow[:20])
	backedUp := c.written
	c.publish("show", longShow[20:]+".")
	for seq := backedUp; seq < c.written; seq++ {
		c.lose(feed.PackID{Writer: 1, Seq: uint64(seq)}, 3)
	}
	r := c.recovery()
	r.force = true
	check(r.run(t.Context()))
	if got := c.feeds("show"); got != "show="+longShow[:20] {
		t.Errorf("recovered %s", got)
	}
}

func TestALostIndexPageCostsNoPartOfAnotherPack(t *testing.T) {
	t.Parallel()
	c, ctx := newCell(t), t.Context()
	c.publish("show", longShow+".")
	want, pages := []byte(longShow), 0
	for seq := range uint64(c.written) {
		id := feed.PackID{Writer: 1, Seq: seq}
		entries := must(newInventory(c.sources).table(ctx, id))
		if !slices.ContainsFunc(entries, func(e pack.Entry) bool { return e.Kind == pack.IndexPage }) {
			continue
		}
		if pages++; pages%2 == 0 { // These lead to other pages.
			c.lose(id, 3)
			want[entries[slices.IndexFunc(entries, func(e pack.Entry) bool { return e.Kind == pack.Part })].Part] = '-'
		}
	}
	for range 2 { // The second recovery starts from the head that the first has made.
		c.replaceLedger(memory.New())
		r, report := c.recovery(), new(strings.Builder)
		r.force, r.out = true, report
		check(r.run(ctx))
		c.superblock.Identity = r.rebuilt
		head, _, err := catalog.New(c.Read).Head(ctx, must(ledger.ReadCatalog(ctx, c.kv)).Root, "show")
		check(err)
		read, got := func(ref feed.Ref) ([]byte, error) { return c.Read(ctx, ref) }, []byte(strings.Repeat("-", int(head.Next)))
		for part := range head.Next {
			ref, _ := feed.Locate(&head, part, read)
			data, _ := read(ref)
			copy(got[part:], data)
		}
		if string(got) != string(want) || !head.Gapped || !strings.Contains(report.String(), "show (2 of 44 parts)") {
			t.Errorf("recovered %s\nwant      %s\n%s", got, want, report)
		}
	}
}

// halfErased returns a backup in which the middle of room red is erased, and that lacks the tombstone.
func halfErased(t *testing.T, gone func(room.ID) bool) *cell {
	c := newCell(t)
	c.publish("red", "abcdef.")
	c.publish("green", "gh.")
	id := feed.PackID{Writer: 1, Seq: 2}
	for _, d := range c.disks {
		if data, err := os.ReadFile(d.Path(id)); err == nil {
			b := pack.NewBuilder(id)
			for _, e := range must(pack.Contents(id, data)) {
				b.Add(e.Label, pack.Slice(data, e.Ref))
			}
			b.Add(pack.Label{Room: "green", Kind: pack.Image}, []byte("shares the pack"))
			erased, _, err := pack.Erase(id, slices.Concat(b.Finish().Chunks...), gone)
			check(err)
			check(d.Replace(id, erased))
		}
	}
	c.replaceLedger(memory.New())
	return c
}

func TestARoomThatABackupHasHalfErasedStaysDeleted(t *testing.T) {
	c := halfErased(t, func(id room.ID) bool { return id == "red" })
	check(c.recovery().run(t.Context()))
	if got := c.feeds("red", "green"); got != "red=deleted green=gh" {
		t.Errorf("recovered %s", got)
	}
}

func TestARecordingWithAnEmptiedPackDoesNotPassForWhole(t *testing.T) {
	r, report := halfErased(t, func(room.ID) bool { return true }).recovery(), new(strings.Builder)
	if r.out = report; r.run(t.Context()) == nil || !strings.Contains(report.String(), "red (1 of 6 parts)") {
		t.Errorf("the recovery went on, or did not name the room:\n%s", report)
	}
}

// sections returns the initialization sections that a recovered room's head leads to.
func (c *cell) sections(id room.ID) (text string) {
	head, _, err := catalog.New(c.Read).Head(c.Context(), must(ledger.ReadCatalog(c.Context(), c.kv)).Root, id)
	check(err)
	for _, ref := range sectionsOf(&head) {
		section, _ := c.Read(c.Context(), *ref)
		text += string(section) + "|"
	}
	return text
}

func TestAShowPlaysFromAnyOneOfItsParts(t *testing.T) {
	t.Parallel()
	const parts = 5
	for kept := range uint64(parts) {
		c := newCell(t)
		c.do(ledger.NewFeed("show", &feed.Head{Profile: feed.Standard}))
		ladder := []feed.Opening{{Section: []byte("best")}, {Section: []byte("audio")}}
		c.publisher.Claim(ledger.Bid{Room: "show", Epoch: 1}, ladder[0].Section, ladder...)
		c.settle()
		c.publish("show", longShow[:parts]+".")
		for seq := range uint64(parts) {
			if seq != kept {
				c.lose(feed.PackID{Writer: 1, Seq: seq}, 3)
			}
		}
		for range 2 { // The second recovery starts from the head that the first has made.
			c.replaceLedger(memory.New())
			r := c.recovery()
			r.force = true
			check(r.run(t.Context()))
			if c.superblock.Identity = r.rebuilt; c.sections("show") != "best|best|audio|" {
				t.Fatalf("with only part %d left, the show has the sections %q", kept, c.sections("show"))
			}
		}
	}
}

// The packs of format 9 have no spares.
func TestALostSectionIsTakenFromAnotherShowAndOutlastsIt(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.publish("show", "a.")
	c.lose(feed.PackID{Writer: 1}, 3)
	recoverCell := func() string {
		c.replaceLedger(memory.New())
		r, report := c.recovery(), new(strings.Builder)
		r.force, r.out = true, report
		check(r.run(t.Context()))
		c.superblock.Identity = r.rebuilt
		return report.String()
	}
	if report := recoverCell(); !strings.Contains(report, "initialization section no store holds") {
		t.Errorf("the recovery does not say that the show cannot be played:\n%s", report)
	}
	c.publisher = publish.New(2)
	c.publish("other", "b.")
	recoverCell()
	if c.lose(feed.PackID{Writer: 2}, 3); c.sections("show") != "^|" {
		t.Errorf("the show has the sections %q", c.sections("show"))
	}
}

func TestTheLostLastPacksOfAMixerThatWasReplacedAreGivenUp(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	c.publish("show", "abc")
	c.publisher = publish.New(2)
	c.publisher.Claim(ledger.Bid{Room: "show", Epoch: 2}, []byte("^"))
	c.settle()
	c.publish("show", "de.")
	last := feed.PackID{Writer: 1, Seq: 2}
	c.lose(last, 3)
	c.replaceLedger(memory.New())
	r := c.recovery()
	r.force = true
	check(r.run(t.Context()))
	if !must(bucket.NewGivenUp(c.kv, c).Has(t.Context(), last)) {
		t.Error("the pack is not given up, so no download gets past it")
	}
}

func TestARecoveryThatFindsAPackWithdrawsEveryRecordOfItsAbsence(t *testing.T) {
	c, server, _ := unsavedOnS3(t)
	ctx, s3, id := t.Context(), c.sources[0].(s3Source), feed.PackID{Writer: 1}
	const name = "0000000000000001/00000000000000000000"
	whole := server.Objects[name]
	for _, held := range []bool{false, true} {
		if delete(server.Objects, name); held {
			server.Objects[name] = whole
			check(s3.NoteAbsent(ctx, pack.RangeOf(id), []ledger.Span{{To: 1}})) // A recovery of format 9 has left this.
		}
		c.replaceLedger(memory.New())
		r := c.recovery()
		r.force = true
		check(r.run(ctx))
		c.superblock.Identity = r.rebuilt
		delete(server.Objects, name)
		lacks := must(s3.Lacks(ctx, c.kv, pack.RangeOf(id)))
		if givenUp := must(bucket.NewGivenUp(c.kv, s3.S3).Has(ctx, id)); givenUp == held || slices.Contains(lacks, id) != held {
			t.Errorf("the recovery found the pack: %v; it is given up: %v; an audit misses %v", held, givenUp, lacks)
		}
	}
}
