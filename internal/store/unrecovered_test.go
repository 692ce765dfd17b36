package store

import (
	"cmp"
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

func TestAStoreWithALastSegmentABanOrAHostThatNoRecoveryFoundAsksForAnother(t *testing.T) {
	news := pack.Label{Room: "show", Kind: pack.AirNews}
	for name, test := range map[string]struct {
		pack.Label
		room.Participants
		asks bool
	}{
		"a further segment": {Label: pack.Label{Room: "show", Kind: pack.Proposal, Part: 2}, asks: true},
		"a ban":             {news, room.Participants{Verdicts: map[room.UserKey]room.Ruling{room.KeyOf("troll"): {Version: 3}}}, true},
		"another host":      {news, room.Participants{Host: 2, HostSince: 3}, true},
		"the same host":     {news, room.Participants{Host: room.Host, HostSince: 3}, false},
	} {
		c, b := newCell(t, 3), pack.NewBuilder(feed.PackID{Writer: writer + 1})
		_, err := c.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.NewFeed("show", &feed.Head{Profile: feed.Standard, Ended: true})}})
		c.must(err)
		text, _ := json.Marshal(test.Participants)
		b.Add(test.Label, text)
		p, m := b.Finish(), c.stores[0]
		c.must(m.disk.Put(p.ID, slices.Concat(p.Chunks...)))
		if c.must(m.checkRecovery(t.Context())); (m.needsRecovery() != nil) != test.asks {
			t.Errorf("with %s: %v", name, m.needsRecovery())
		}
	}
}

func TestARunningStoreNoticesPacksThatAreCopiedInAfterARecovery(t *testing.T) {
	m, b := newCell(t, 3).stores[0], pack.NewBuilder(feed.PackID{Writer: writer + 1})
	b.Add(pack.Label{Room: "show", Kind: pack.Proposal, Part: 2}, []byte("a head"))
	p := b.Finish()
	synctest.Test(t, func(t *testing.T) {
		watch := m.watchForUnrecovered()
		if err := cmp.Or(watch(t.Context()), m.needsRecovery(), m.disk.Put(p.ID, slices.Concat(p.Chunks...))); err != nil {
			t.Fatal(err)
		}
		time.Sleep(recoveryCheckEvery + time.Second)
		if err := watch(t.Context()); err != nil || m.needsRecovery() == nil {
			t.Errorf("the store does not ask for another recovery: %v", err)
		}
	})
}

func TestADiskThatComesWithPacksAndNoSuperblockIsComparedThoughNoRecoveryWasRun(t *testing.T) {
	c, b := newCell(t, 3), pack.NewBuilder(feed.PackID{Writer: writer + 1})
	b.Add(pack.Label{Room: "show", Kind: pack.Proposal, Part: 2}, []byte("a head"))
	p, restored, empty := b.Finish(), c.stores[0], c.stores[1]
	c.must(restored.disk.Put(p.ID, slices.Concat(p.Chunks...)))
	restored.diskState.added(p.ID)
	if c.must(empty.noteComparison(t.Context(), true)); empty.mustCompare() {
		t.Error("an empty disk is compared")
	}
	for _, folderIsNew := range []bool{true, false} { // The second is a restart.
		if c.must(restored.noteComparison(t.Context(), folderIsNew)); !restored.mustCompare() || restored.dispensable(t.Context()) == nil {
			t.Errorf("the store can be drained before its comparison (new folder: %v)", folderIsNew)
		}
		if c.must(restored.checkRecovery(t.Context())); restored.needsRecovery() == nil {
			t.Error("the store does not ask for a recovery")
		}
	}
}

func TestARelaysAttestationGivesARecordingTheHostThatItsBackupLacked(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	saved := s.savedUntil(30)
	s.change(room.HandOver, room.Host, 38)
	attested := s.read(50)
	s.recoverWith(saved)
	for _, cell := range []*show{s, newCellWithoutTheShow(t)} {
		cell.must(cell.handInWith(attested, sent('a', joined, 40)))
		if annex, err := cell.intake.annex(t.Context(), showID); err != nil || annex.AirLog.LastHost() != guest {
			t.Errorf("the recording has %+v, %v", annex.AirLog.Participants, err)
		}
	}
}
