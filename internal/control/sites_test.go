package control

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// addFarRelay starts relay-far at the site ohio.
func (f *front) addFarRelay() {
	near, _ := f.servers[0].mirror.Node("relay-0")
	far := ledger.Node{Name: "relay-far", Role: ledger.Relay, Addr: near.Addr, Site: "ohio", Far: true, Probe: "192.0.2.7:7000"}
	rev := must(ledger.Register(f.Context(), f.kv, far)).Rev
	for _, s := range f.servers {
		if err := s.mirror.WaitFor(f.Context(), rev); err != nil {
			f.Fatal(err)
		}
		s.signals.updateSites()
		beat(s)
	}
}

func TestAnOfferGoesToTheSiteThatItNames(t *testing.T) {
	f := newFront(t, Config{})
	f.addFarRelay()
	id, tokens := f.show(1)
	guest := f.operator.As(tokens[2])
	for _, c := range [][2]string{{"", "relay-0"}, {"ohio", "relay-far"}, {"", "relay-0"}, {"ohio", "relay-far"}} {
		if got := must(guest.SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Site: c[0]})).Relay.Node; got != c[1] {
			t.Errorf("an offer from %q is answered by %s, want %s", c[0], got, c[1])
		}
	}
	if _, err := guest.SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Site: "nowhere"}); api.CodeOf(err) != api.AtCapacity {
		t.Errorf("an offer from an unknown site gets %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var sites []api.RelaySite
	_ = guest.Follow(ctx, id, func(s api.Signal) {
		if s.Sites != nil {
			sites = s.Sites.List
		} else if s.Relays != nil {
			stop()
		}
	})
	if len(sites) != 2 || sites[1].Name != "ohio" || sites[1].Primary.Node != "relay-far" || len(sites[1].Probes) != 1 {
		t.Errorf("signaling lists the sites %+v", sites)
	}
}

func TestKicksAndMutesWaitForAFarRelay(t *testing.T) {
	for _, op := range []room.Op{room.Kick, room.Mute} {
		f := newFront(t, Config{})
		f.addFarRelay()
		id, tokens := f.show(1)
		must(f.operator.As(tokens[2]).SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Site: "ohio"}))
		s, r := f.servers[0], &Request{Room: id, Key: "key", Change: room.Change{Op: op, Speaker: 2, By: room.Host}}
		s.sendSeats = func(_ context.Context, _ string, to room.Assignment, _ *ledger.Room) error {
			if to.Node == "relay-far" {
				return errors.New("no route")
			}
			return nil
		}
		if refusal := s.queue.submit(t.Context(), r); refusal != nil {
			t.Fatal(refusal)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*room.NoticeTime)
		if refusal := s.notify(ctx, r); refusal == nil || refusal.Code != api.Unavailable {
			t.Errorf("a %s that the far relay has not heard of gets %v", op, refusal)
		}
		cancel()
		p, cutoff := &r.State.Placement, r.State.Seats.Revocations.Latest[0].Cutoff
		if far := p.At("ohio").Relay; !cutoff.Covers(p.SourceOf(far.Node, far.Run), cutoff.At) {
			t.Errorf("the cutoff %+v does not cover the far relay", cutoff)
		}
	}
}

func TestARefusedOfferLeavesItsSpeakerAtTheirSite(t *testing.T) {
	f := newFront(t, Config{})
	f.addFarRelay()
	id, tokens := f.show(1)
	guest := f.operator.As(tokens[2])
	must(guest.SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Site: "ohio"}))
	_, err := guest.SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Relay: "none"})
	f.catchUp()
	r, _ := f.servers[0].mirror.Room(id)
	kick := &notice{event: room.Event{Op: room.Kick, Speaker: 2}, state: r}
	if far := r.Placement.At("ohio").Relay; far.Vacant() || kick.bypasses(far) {
		t.Errorf("after an offer that got %q, a kick need not reach the relay that has the guest", api.CodeOf(err))
	}
}

func TestTheSitesAreAListWhenTheLastFarRelayHasGone(t *testing.T) {
	news := siteNews{told: []api.RelaySite{{}, {Name: "ohio"}}}
	if text := news.append(nil, 1, &room.Placement{}); bytes.Contains(text, []byte("null")) {
		t.Errorf("signaling sends %s", text)
	}
}

func TestOnlyWhatALostLeafCouldDisobeyWaitsForIt(t *testing.T) {
	t.Parallel()
	const stayed, moved, near = room.Speaker(2), room.Speaker(3), room.Speaker(4)
	seats, details := room.Open(room.User{}, "")
	change := func(c room.Change) room.Decision {
		c.By, c.Operator = cmp.Or(c.By, room.Host), c.By == room.Nobody
		return must(seats.Decide(c, details))
	}
	for i, user := range []string{"stayed", "moved", "near"} {
		for _, c := range []room.Change{{Op: room.Invite, User: room.User{ID: user}}, {Op: room.Join, Speaker: stayed + room.Speaker(i)}} {
			d := change(c)
			seats, details = d.Seats, d.Details
		}
	}
	far := room.Assignment{Node: "relay-far"}
	lost := []room.Leaf{{Site: "ohio", Relay: far, Speakers: []room.Speaker{stayed, moved}, Elsewhere: []room.Speaker{moved}}}
	expect := func(waits bool, changes ...room.Change) {
		t.Helper()
		for _, c := range changes {
			d := change(c)
			n := notice{event: d.Event, state: ledger.Room{Seats: d.Seats, Placement: room.Placement{Lost: lost}}}
			if got := slices.Contains(n.assignments(), far) && !n.bypasses(far); got != waits {
				t.Errorf("the %s of speaker %d, user %q waits: %v", c.Op, c.Speaker, c.User.ID, got)
			}
		}
	}
	for _, op := range []room.Op{room.Kick, room.Mute, room.Backstage, room.MuteVideo} {
		expect(true, room.Change{Op: op, Speaker: stayed}, room.Change{Op: op, Speaker: moved})
		expect(false, room.Change{Op: op, Speaker: near})
	}
	ban := func(user string) room.Change { return room.Change{Op: room.BanUser, User: room.User{ID: user}} }
	expect(true, ban("stayed"), room.Change{Op: room.VideoOff, Speaker: stayed, By: stayed})
	expect(false, ban("near"), ban("a viewer"), room.Change{Op: room.Spotlight, Speaker: stayed}, room.Change{Op: room.End})
	expect(false, room.Change{Op: room.HandOver, Speaker: near})

	seats = change(room.Change{Op: room.Leave, Speaker: stayed, By: stayed}).Seats
	expect(true, room.Change{Op: room.Kick, Speaker: stayed}, ban("stayed"))
	expect(false, room.Change{Op: room.Mute, Speaker: moved})
	seats = change(room.Change{Op: room.HandOver, Speaker: stayed}).Seats
	expect(true, room.Change{Op: room.HandOver, Speaker: near, By: stayed})
}

func TestAFarRelaysRoomsAreExposedOnceTheyCouldHaveAStandby(t *testing.T) {
	t.Parallel()
	f := newFront(t, Config{})
	f.addFarRelay()
	id, tokens := f.show(1)
	must(f.operator.As(tokens[2]).SendOffer(t.Context(), id, api.Offer{SDP: "v=0", Site: "ohio"}))
	before, alone := f.servers[0].exposedRooms()
	if alone["relay-far"] != 1 {
		t.Errorf("the rooms that are listed as alone are %v", alone)
	}
	must(ledger.Register(t.Context(), f.kv, ledger.Node{Name: "relay-other", Role: ledger.Relay, Site: "ohio", Far: true}))
	f.catchUp()
	if exposed, _ := f.servers[0].exposedRooms(); before["relay-far"] != 0 || exposed["relay-far"] != 1 || exposed["relay-0"] != 1 {
		t.Errorf("the site's only relay had %d exposed rooms, and beside another the counts are %v", before["relay-far"], exposed)
	}
}

func TestTheMetricsCountFarRelaysApart(t *testing.T) {
	t.Parallel()
	f, registry := newFront(t, Config{}), prometheus.NewRegistry()
	f.addFarRelay()
	registry.MustRegister(census{f.servers[0]})
	roles := map[string]float64{}
	for _, family := range must(registry.Gather()) {
		for _, m := range family.GetMetric() {
			if strings.HasSuffix(family.GetName(), "_nodes") {
				roles[m.GetLabel()[0].GetValue()] += m.GetGauge().GetValue()
			}
		}
	}
	if roles["relay"] != 1 || roles["far_relay"] != 1 {
		t.Errorf("the nodes are counted as %v", roles)
	}
}
