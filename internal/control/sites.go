package control

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// probesPerSite is how many of a site's relays a client probes. With 5% loss each way, one round in a thousand loses them all.
const probesPerSite = 3

// sitesOf returns the cell's own region and its far sites, or nil if it has none of those.
func sitesOf(relays []ledger.Node) []api.RelaySite {
	sites := []api.RelaySite{{}}
	for _, n := range relays {
		i := slices.IndexFunc(sites, func(s api.RelaySite) bool { return s.Name == n.FarSite() })
		if i < 0 {
			i, sites = len(sites), append(sites, api.RelaySite{Name: n.Site})
		}
		if n.State != ledger.Down && n.Probe != "" && len(sites[i].Probes) < probesPerSite {
			sites[i].Probes = append(sites[i].Probes, n.Probe)
		}
	}
	if len(sites) == 1 {
		return nil
	}
	return sites
}

// updateSites wakes every stream if the cell's sites have changed.
func (s *signals) updateSites() {
	sites := sitesOf(s.mirror.Nodes(ledger.Relay))
	if was := s.sites.Swap(&sites); was == nil || slices.EqualFunc(*was, sites, api.RelaySite.Equal) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for id := range s.streams {
		s.wake(id)
	}
}

// siteNews is what a stream knows of the sites.
type siteNews struct{ cell, told []api.RelaySite }

// append appends the sites if the client has yet to hear of them.
func (n *siteNews) append(text []byte, now clock.Time, p *room.Placement) []byte {
	sites := append([]api.RelaySite{}, n.cell...)
	for i := 1; i < len(sites); i++ {
		at := p.At(sites[i].Name)
		if sites[i].Primary, sites[i].Standby = at.Relay, at.Standby; at.ConnectBy > now {
			sites[i].TurnMS = at.Turn.Milliseconds()
		}
	}
	if slices.EqualFunc(sites, n.told, api.RelaySite.Equal) {
		return text
	}
	n.told = sites
	return api.AppendSignal(text, api.Signal{Sites: &api.Sites{Version: p.Version, List: sites}})
}

// prepareSite gives a room a leaf at the site that an offer names, if it needs one, and lists the request's holder there.
func (s *server) prepareSite(ctx context.Context, id room.ID, o api.Offer) *api.Error {
	if o.Site == "" {
		return nil
	}
	full := false
	refusal := s.amendPlacement(ctx, id, func(r *cell.Room, who room.Speaker) bool {
		i := r.Placement.LeafAt(o.Site)
		if i >= 0 && r.Placement.Leaves[i].Serves(who) {
			return false
		}
		s.cell.Open()
		defer s.cell.Close()
		full = !placement.Locate(s.cell, r, who, o.Site, s.clock.Now()) || !s.admission.AdmitAtSite(r, o.Site, i < 0)
		return !full
	})
	up := func(site api.RelaySite) bool { return site.Name == o.Site && len(site.Probes) > 0 }
	if refusal == nil && (full || o.Relay == "" && !slices.ContainsFunc(*s.signals.sites.Load(), up)) {
		return refuse(api.AtCapacity, "no far relay at %q is up and has space for room %s; use another site", o.Site, id)
	}
	return refusal
}

// recordAnswer notes what the other regions must know of an offer that a relay has taken.
func (s *server) recordAnswer(ctx context.Context, id room.ID, o api.Offer) *api.Error {
	if *s.signals.sites.Load() == nil {
		return nil
	}
	return s.amendPlacement(ctx, id, func(r *cell.Room, who room.Speaker) bool {
		changed := recordCodec(r, who, o.SDP)
		s.cell.Open()
		defer s.cell.Close()
		return placement.NoteMove(s.cell, r, who, o.Site) || changed
	})
}

// amendPlacement writes a room's placement if amend changes it for the request's holder, and returns once the mirror shows that.
func (s *server) amendPlacement(ctx context.Context, id room.ID, amend func(*cell.Room, room.Speaker) bool) *api.Error {
	seated := func(r *ledger.Room) bool { return r.Seats.Find(holder(ctx).in(&r.Seats)) >= 0 }
	for enough := seated; ; enough = nothing {
		r, refusal := s.lookUp(ctx, id, enough)
		next := cell.NewRoom(r)
		next.Placement.SkipLostVersions(s.mirror.ColdStart())
		if refusal != nil || !seated(&r) || !amend(next, holder(ctx).in(&r.Seats)) {
			return refusal
		}
		if res, err := s.ledger.Do(ctx, ledger.Reassign(id, r.PlacementRev, next.Placement)); err != nil {
			return refusalOf(id, err)
		} else if res.OK {
			return refusalOf(id, s.mirror.WaitFor(ctx, res.Rev))
		}
	}
}

// recordCodec brings a room's SoleCodecs up to date with a speaker's offer, and reports whether that has changed them.
func recordCodec(r *cell.Room, who room.Speaker, sdp string) bool {
	p, sole := &r.Placement, ""
	if p.Engine != room.Real {
		return false
	}
	offer, err := rtc.ParseOffer(sdp, rtc.Opus)
	if err != nil {
		return false // The relay will say what is wrong with it.
	}
	lacks := func(c rtc.Codec) bool { return !offer.Formats.SlotVideo.Has(c) }
	if decodes := slices.DeleteFunc(slices.Clone(rtc.VideoCodecs[:]), lacks); len(decodes) == 1 {
		sole = decodes[0].String()
	}
	if p.SoleCodecs[who] == sole {
		return false
	}
	codecs := map[room.Speaker]string{}
	maps.Copy(codecs, p.SoleCodecs)
	codecs[who] = sole
	maps.DeleteFunc(codecs, func(s room.Speaker, codec string) bool { return codec == "" || !r.Seats(s) })
	p.SoleCodecs = codecs
	return true
}

// clientFor returns the way to a node. A new connection to a far relay costs two more crossings of the
// ocean and back, so its offers share the one that the requests for its presence keep open.
func (s *server) clientFor(n *ledger.Node) *http.Client {
	if n.Far {
		return cmp.Or(s.farPeers, s.peers)
	}
	return s.peers
}
