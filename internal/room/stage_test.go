package room

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A production is a room whose changes are made as control makes them, a second apart. Its relays are half a second behind.
type production struct {
	*testing.T
	Seats
	now    clock.Time
	events []Event
}

const performer, producer Speaker = 2, 3

func newProduction(t *testing.T, rehearsal bool) *production {
	p := &production{T: t, Seats: Seats{Staging: Staging{Rehearsal: rehearsal}}, now: clock.Time(time.Hour)}
	p.make(Change{Op: Invite, By: Host})
	p.make(Change{Op: Invite, By: Host, Moderator: true})
	for _, who := range []Speaker{Host, performer, producer} {
		p.host(Join, who)
	}
	return p
}

// make writes some changes at once.
func (p *production) make(changes ...Change) {
	p.Helper()
	p.now = p.now.Add(time.Second)
	before := p.Version
	for _, c := range changes {
		next, e, err := p.Apply(c)
		if err != nil || !p.CanRemember(e, &next) {
			p.Fatalf("%+v is refused: %v", c, err)
		}
		next.Date(&p.Seats, p.now)
		p.Seats, p.events = next, append(p.events, e)
	}
	p.PlaceRevocations(before, Position{Relayed: p.relayed()})
}

func (p *production) relayed() clock.Time { return p.now.Add(-time.Second / 2) }

func (p *production) host(op Op, who Speaker) {
	p.Helper()
	p.make(Change{Op: op, Speaker: who, By: Host})
}

// videoOn reports whether the air log lets a frame of the performer's present interval be saved.
func (p *production) videoOn(captured clock.Time) bool {
	log := p.AirNews(0)
	for _, x := range log.Revocations {
		if x.Speaker == performer && x.Since == p.Seat[1].Since {
			return x.OnAir(captured) && log.VideoOn(&x, captured)
		}
	}
	return false
}

func TestBackstageAndAMuteOfVideoAreFencedLikeAKick(t *testing.T) {
	for _, op := range []Op{Backstage, MuteVideo} {
		p := newProduction(t, false)
		before := p.Seats
		p.host(op, performer)
		early, late := Position{Relayed: p.relayed()}, Position{Relayed: p.relayed() + 1}
		if !p.Silences(&before) || !p.Permits(before.Version, early) || p.Permits(before.Version, late) {
			t.Errorf("%s leaves the revocations %+v", op, p.Revocations)
		}
		if soundGoesOn := p.Seat[1].Live() && p.Seat[1].Since == before.Seat[1].Since; soundGoesOn != (op == MuteVideo) {
			t.Errorf("%s leaves the seat %+v", op, p.Seat[1])
		}
	}
}

func TestNoIntervalOffAirIsEverInTheAirLog(t *testing.T) {
	p := newProduction(t, true)
	offAir := map[uint64]bool{}
	for _, op := range []Op{Mute, Unmute, GoLive, Backstage, Mute, Unmute, MuteVideo, OnStage, UnmuteVideo, Backstage, Leave, Join, End} {
		offAir[p.Seat[1].Since] = !p.Seat[1].Live()
		p.host(op, performer)
		for _, x := range p.AirNews(0).Revocations {
			if x.Speaker == performer && offAir[x.Since] {
				t.Fatalf("after %s the log has %+v", op, x)
			}
		}
	}
}

func TestMutedVideoIsOffFromTheRevocationsPositionUntilTheUnmute(t *testing.T) {
	mute, unmute := Change{Op: MuteVideo, Speaker: performer, By: Host}, Change{Op: UnmuteVideo, Speaker: performer, By: Host}
	own := func(op Op) Change { return Change{Op: op, Speaker: performer, By: performer, Stopped: true} }
	p := newProduction(t, false)
	p.make(mute)
	muted := p.relayed()
	for _, c := range []Change{own(VideoOff), own(VideoOff), own(MicOff), own(CameraOn), own(ScreenOn), unmute} {
		if p.make(c); p.videoOn(muted) || p.videoOn(p.now-1) || !p.videoOn(muted.Add(-airMargin)) {
			t.Errorf("after %s the log is %+v", c.Op, p.AirNews(0))
		}
	}
	if !p.videoOn(p.now) {
		t.Error("the video stays off")
	}
	if p.make(mute, unmute); p.videoOn(p.relayed()) {
		t.Error("a mute that is lifted in the same write goes by control's clock")
	}
}

func TestOnlyTheHostsSideDecidesWhoIsOnStage(t *testing.T) {
	p := newProduction(t, true)
	p.make(Change{Op: Backstage, Speaker: performer, By: producer}, Change{Op: MuteVideo, Speaker: performer, By: Host, Operator: true})
	p.make(Change{Op: MuteVideo, Speaker: producer, By: Host}, Change{Op: Ask, Name: "Dee"})
	for c, want := range map[Change]error{
		{Op: OnStage, Speaker: performer, By: performer}:                ErrForbidden,
		{Op: UnmuteVideo, Speaker: performer, By: performer}:            ErrForbidden,
		{Op: UnmuteVideo, Speaker: performer, By: Host}:                 ErrOperatorsMute,
		{Op: UnmuteVideo, Speaker: performer, By: Host, Operator: true}: nil,
		{Op: UnmuteVideo, Speaker: producer, By: producer}:              ErrProtected,
		{Op: Backstage, Speaker: Host, By: producer}:                    ErrProtected,
		{Op: Backstage, Speaker: producer, By: producer}:                nil,
		{Op: Backstage, Speaker: Host, By: Host}:                        nil,
		{Op: Backstage, Speaker: 4, By: Host}:                           ErrWaiting,
		{Op: Backstage, Speaker: 5, By: Host}:                           ErrNotInvited,
		{Op: GoLive, By: producer}:                                      ErrForbidden,
	} {
		if _, _, err := p.Apply(c); !errors.Is(err, want) {
			t.Errorf("%s of %d by %d gives %v, and not %v", c.Op, c.Speaker, c.By, err, want)
		}
	}
	for _, op := range []Op{Mute, Unmute, Leave, Join} {
		p.make(Change{Op: op, Speaker: performer, By: performer})
	}
	if p.host(GoLive, Nobody); p.Seat[1].Staged != (Staged{true, true}) || p.Seat[1].Live() || !p.Seat[0].Live() {
		t.Errorf("the seats are %+v", p.Seat)
	}
	if p.host(Kick, performer); len(p.Backstage)+len(p.VideoMutedByOperator) > 0 {
		t.Errorf("a kick leaves %+v", p.Staging)
	}
}

func TestAClientFollowsTheStagingByItsEvents(t *testing.T) {
	p := newProduction(t, true)
	p.make(Change{Op: Invite, By: Host, Backstage: true}, Change{Op: Ask, Name: "Eve"})
	p.make(Change{Op: Accept, Speaker: 5, By: producer, Backstage: true})
	p.host(MuteVideo, 5)
	p.host(GoLive, Nobody)
	p.host(Join, 4)
	if p.host(Join, 5); p.Seat[3].Live() || p.events[len(p.events)-1].Staged != (Staged{true, true}) {
		t.Errorf("the seats are %+v", p.Seat)
	}
	told, _ := p.EventsAfter(0)
	follower := Seats{Staging: Staging{Rehearsal: true}}
	for _, e := range told {
		follower, _, _ = follower.Apply(e.Change())
	}
	if !reflect.DeepEqual(told, p.events) || !reflect.DeepEqual(follower.Public(), p.Public()) {
		t.Errorf("the events %+v lead to %+v", told, follower.Public())
	}
}

func TestARehearsalOwesNoFeedAnything(t *testing.T) {
	p := newProduction(t, true)
	for range 2 * maxUnsaved {
		for _, op := range []Op{Mute, Unmute, VideoOff, CameraOn, MuteVideo, UnmuteVideo, Backstage, OnStage} {
			p.host(op, Host)
		}
		p.make(Change{Op: SendMessage, By: Host, Message: "a test"})
	}
	p.host(GoLive, Nobody)
	live := p.Seats
	if len(p.Revocations.Latest)+len(p.VideoPauses)+len(p.Messages) > 0 || p.LiveAt != p.now {
		t.Errorf("the room goes live with %+v", p.Seats)
	}
	if p.host(GoLive, Nobody); p.Seat != live.Seat || p.LiveAt != live.LiveAt {
		t.Error("a second go_live has changed something")
	}
}
