package control

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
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
	sites := slices.Clone(n.cell)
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

// recordSite records in a room's placement that the request's holder is at a site, and returns once the mirror shows that.
func (s *server) recordSite(ctx context.Context, id room.ID, site, sdp string) *api.Error {
	sites := *s.signals.sites.Load()
	if sites == nil {
		return nil
	}
	if !slices.ContainsFunc(sites, func(far api.RelaySite) bool { return far.Name == site }) {
		site = ""
	}
	seated := func(r *ledger.Room) bool { return r.Seats.Find(holder(ctx).in(&r.Seats)) >= 0 }
	for enough := seated; ; enough = nothing {
		r, refusal := s.lookUp(ctx, id, enough)
		who := holder(ctx).in(&r.Seats)
		if refusal != nil || !seated(&r) {
			return refusal
		}
		next := cell.NewRoom(r)
		if changed := recordCodec(next, who, sdp); !changed && r.Placement.SiteOf(who) == site {
			return nil
		}
		s.cell.Open()
		fits := placement.Locate(s.cell, next, who, site, s.clock.Now()) &&
			s.admission.AdmitAtSite(next, site, r.Placement.LeafAt(site) < 0)
		s.cell.Close()
		if !fits {
			return refuse(api.AtCapacity, "no relay at %s has space for room %s; use another site", site, id)
		}
		if res, err := s.ledger.Do(ctx, ledger.Place(id, r.PlacementRev, next.Placement)); err != nil {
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
