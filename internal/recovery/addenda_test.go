package recovery

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

func TestAddendaAndAirLogsComeBackFromTheStoresAlone(t *testing.T) {
	c := newCell(t)
	c.publish("show", "ab.")
	var table feed.Bundle
	table.Add(feed.SpeakerMedia, 2, "", []byte("late"))
	b := pack.NewBuilder(feed.PackID{Writer: 77})
	late := b.AddBundle(pack.Label{Room: "show", Part: pack.Late}, table, []byte("late"))
	air := b.Add(pack.Label{Room: "show", Kind: pack.AirLog}, []byte("{}"))
	check(c.Write(t.Context(), b.Finish()))

	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	head, _, err := catalog.New(c.Read).Head(t.Context(), must(ledger.ReadCatalog(t.Context(), c.kv)).Root, "show")
	if err != nil || !slices.Equal(head.Addenda, []feed.Ref{late}) || head.AirLog != air || head.Next != 2 {
		t.Errorf("the recovered head is %+v, %v", head, err)
	}
}
