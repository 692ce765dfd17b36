package edge

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// followBans keeps a list of bans for each cell of the directory, until ctx ends. That of this cell is own.
func (s *hls) followBans(ctx context.Context, client *http.Client, own *bans.List) {
	lists := map[string]*bans.List{}
	for again := true; again; again = clock.Sleep(ctx, bans.Interval) {
		d := s.others.known.Load().directory
		for _, cell := range d.Cells {
			if lists[cell.ID] != nil {
				continue
			}
			list := own
			if cell.ID != d.Self {
				list = new(bans.List)
			}
			lists[cell.ID] = list
			s.bans.Store(new(maps.Clone(lists)))
			go func() {
				source := list.Renew(ctx, client, s.banSources(cell.ID), "")
				for clock.Sleep(ctx, bans.Interval) {
					source = list.Renew(ctx, client, s.banSources(cell.ID), source)
				}
			}()
		}
	}
}

// banSources returns the URLs of a cell's list. Another cell is asked only at its edges, as for its feeds.
func (s *hls) banSources(cellID string) (urls []string) {
	url := func(addr string) string { return "https://" + addr + bans.Path(cellID) }
	d := s.others.known.Load().directory
	if cellID == d.Self {
		for _, role := range []ledger.Role{ledger.Control, ledger.Edge} {
			for _, n := range s.cell.Nodes(role) {
				if n.Name != s.name {
					urls = append(urls, url(n.Addr))
				}
			}
		}
	} else if cell, _ := d.ByID(cellID); d.IsMember(cellID) {
		for _, i := range rand.Perm(len(cell.Edges)) {
			urls = append(urls, url(cell.Edges[i].Addr))
		}
	}
	return urls
}
