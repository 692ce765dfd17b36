package speaker

import (
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// anyRelay stands for the room's primary at a site where it has none yet. Our offer makes control appoint one.
var anyRelay = room.Assignment{Node: "*"}

// A locator is what a speaker knows of the cell's sites. The site without a name is the cell's own region.
type locator struct {
	home  api.Relays
	sites []api.RelaySite
	full  []string // the sites that have refused us

	located bool
	site    string

	probes             []probe
	probeAt, probingTo clock.Time
}

// A probe is a way to one relay of a site.
type probe struct {
	*connection
	site string
}

func (l *locator) siteNamed(name string) api.RelaySite {
	if i := slices.IndexFunc(l.sites, func(s api.RelaySite) bool { return s.Name == name }); i >= 0 {
		return l.sites[i]
	}
	return api.RelaySite{}
}

// usable reports whether a site is up, and may have space for us.
func (l *locator) usable(site api.RelaySite) bool {
	return len(site.Probes) > 0 && !slices.Contains(l.full, site.Name)
}

// locate connects to the room's relays at our site, or first finds out which that is.
func (s *speaker) locate(now clock.Time) {
	if !s.located && len(s.sites) > 0 && s.Site == "" {
		s.startProbes(now)
		return
	}
	if !s.located {
		s.located, s.site = true, s.Site
	}
	s.site = s.siteNamed(s.site).Name // A site that is not listed, or no longer, means the cell's own region.
	relays := s.home
	if site := s.siteNamed(s.site); s.site != "" {
		relays = api.Relays{Primary: site.Primary, Standby: site.Standby, TurnMS: site.TurnMS}
		if c := s.connection(anyRelay); site.Primary.Vacant() {
			relays.Primary = anyRelay
		} else if c != nil && (!c.bound || c.answered == site.Primary) {
			c.assignment = site.Primary
		}
	}
	s.place(now, relays)
}

// startProbes begins to look for the nearest usable site, unless that is under way.
func (s *speaker) startProbes(now clock.Time) {
	if s.probingTo != 0 {
		return
	}
	usable := slices.DeleteFunc(slices.Clone(s.sites), func(site api.RelaySite) bool { return !s.usable(site) })
	if len(usable) == 1 {
		s.settle(now, usable[0].Name)
		return
	}
	s.probeAt, s.probingTo = now, now.Add(unsteadyGap)
	for _, site := range usable {
		for _, text := range site.Probes {
			if addr, err := netip.ParseAddrPort(text); err == nil {
				c := newConnection(s, room.Assignment{}, never)
				if c.stock, c.relay.Addr = nil, addr; s.loop.open(c) == nil { // We may have no route to that kind of address.
					s.probes = append(s.probes, probe{c, site.Name})
				}
			}
		}
	}
}

// probe sends the probes that are due, and returns when the next are. A speaker leaves a site that is down only
// if they do not hear it either: it may be cut off from control, and still serve its region.
func (s *speaker) probe(now clock.Time) (next clock.Time) {
	if len(s.sites) == 0 && s.site == "" && s.probingTo == 0 {
		return never
	}
	if stranded := s.active == nil || s.silentAt() <= now; stranded && !s.usable(s.siteNamed(s.site)) {
		s.startProbes(now)
	}
	switch {
	case s.probingTo == 0:
		return never
	case s.probingTo <= now:
		s.settle(now, "")
		return now
	case s.probeAt <= now:
		s.probeAt = now.Add(firstChecks)
		for _, p := range s.probes {
			p.send(rtc.Probe())
		}
	}
	return s.probeAt
}

// probed takes the answer to a probe. The first decides.
func (s *speaker) probed(now clock.Time, c *connection) {
	if i := slices.IndexFunc(s.probes, func(p probe) bool { return p.connection == c }); i >= 0 {
		s.settle(now, s.probes[i].site)
		s.loop.wake(s)
	}
}

func (s *speaker) settle(now clock.Time, site string) {
	s.endProbes()
	s.located, s.site = true, site
	s.locate(now)
}

func (s *speaker) endProbes() {
	for _, p := range s.probes {
		p.close()
	}
	s.probes, s.probingTo = nil, 0
}
