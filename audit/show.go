package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// A show is a private room that is opened by its id, as a rehearsal, and whose speakers are users.

func (c *cell) openShow(query, profile string) (*room, error) {
	whole, mixed := profile == "standard", "synthetic"
	if whole {
		mixed = *engine
	}
	body := fmt.Sprintf(`{"engine":%q,"profile":%q,"whole_tracks":%v,"private":true,"rehearsal":true,"host":{"id":"u0"}}`,
		mixed, profile, whole)
	var resp response
	if !eventually(func() bool {
		if resp = c.insist(request{method: "POST", path: "/room-ids" + query, token: c.admin, body: body}); resp.status != 201 {
			return false
		}
		id := decode[struct{ ID string }](resp).ID
		resp = c.ask(request{method: "PUT", path: "/rooms/" + id, token: c.admin, body: body}, true, func(r response) {
			c.expect("one_room", r.status != 201 || decode[struct{ ID string }](r).ID == id, "the id %s got %s", id, gist(r))
		})
		return resp.status == 201
	}) {
		return nil, fmt.Errorf("opening a show: %d %s", resp.status, resp.body)
	}
	r := c.roomOf(resp)
	r.log.Show, r.log.WholeTracks, r.pass = true, whole, r.viewerToken(passLife)
	return r, nil
}

// passLife is that of the token with which a show is watched.
const passLife = time.Hour

func (r *room) viewerToken(life time.Duration) string {
	resp := r.insist(r.request(operator, "POST", "/viewer-tokens", fmt.Sprintf(`{"ttl_s":%d}`, life/time.Second)))
	r.expect("harness", resp.status == 201, "asking for a viewer's token: %s", gist(resp))
	return decode[struct{ Token string }](resp).Token
}

// owner returns one who can always follow and end the room. A show's first host may be banned from it.
func (r *room) owner() int {
	if r.log.Show {
		return operator
	}
	return host
}

func (r *room) lastHost() int {
	if r.log.Show {
		return r.cast().host
	}
	return host
}

func isRead(op string) bool { return strings.HasPrefix(op, "read") }

// showRequest returns the request for an op that names a user, or that only shows have. For any other it returns q.
func (r *room) showRequest(q request, by int, op string, speaker int) request {
	id := userOf(speaker).ID
	switch op {
	case "invite", "invite_backstage":
		return r.request(by, "POST", "/invitations", fmt.Sprintf(`{"user":{"id":%q},"backstage":%v}`, id, op != "invite"))
	case "ban", "unban":
		return r.request(by, "POST", "/changes", fmt.Sprintf(`{"op":%q,"user":%q}`, op, id))
	case "read_pass":
		return r.request(by, "POST", "/viewer-tokens", fmt.Sprintf(`{"user":{"id":%q}}`, id))
	case "read_bans", "read_tracks":
		return r.request(by, "GET", "/"+strings.TrimPrefix(op, "read_"), "")
	}
	return q
}

func castOf(resp response) cast {
	said := decode[struct {
		State struct {
			Version, Host      int
			Seats, Moderators  []struct{ Speaker int }
			Invited, Backstage []int
			VideoMuted         []int `json:"video_muted"`
			Rehearsal          bool
		}
	}](resp).State
	s := cast{version: said.Version, host: max(host, said.Host), rehearsal: said.Rehearsal}
	for i, seat := range said.Seats {
		s.seats[i] = seat.Speaker
	}
	for _, m := range said.Moderators {
		s.moderators.put(m.Speaker, true)
	}
	for of, list := range map[*set][]int{
		&s.known: append(said.Invited, s.host), &s.backstage: said.Backstage, &s.videoMuted: said.VideoMuted,
	} {
		for _, who := range list {
			of.put(who, true)
		}
	}
	return s
}

// cast returns the state after all that has been acknowledged.
func (r *room) cast() cast {
	recording.Lock()
	defer recording.Unlock()
	last := firstCast
	r.log.replay(func(_ change, s cast, _ []event) { last = s })
	return last
}

// enter invites a new user's two devices, or takes the first host, and has one of them talk until ctx ends.
func (r *room) enter(ctx context.Context, speakers *sync.WaitGroup, invitation string, tone int) (speaker int) {
	if speaker = host; tone != hostTone {
		speaker = r.cast().named + 1
		r.change(operator, invitation, speaker)
		r.change(operator, invitation, speaker+1)
	}
	r.change(speaker, "join", speaker)
	v := &voice{Speaker: speaker, Tone: tone, From: now(), mark: r.mark}
	note(&r.log.Voices, v)
	speakers.Go(func() { r.speak(ctx, v) })
	return speaker
}

// assemble seats speakers 1, 2 and 4, who hum until the drill is over.
func (r *room) assemble(ctx context.Context, _ *rand.Rand) {
	var speakers sync.WaitGroup
	for _, tone := range []int{hostTone, 0, 1} {
		r.enter(ctx, &speakers, "invite", tone)
	}
	speakers.Wait()
}

// produce rehearses with three speakers and goes live. It moves them, mutes their video, changes their roles, and bans and replaces them.
// None of them obeys.
func (r *room) produce(ctx context.Context, rng *rand.Rand) {
	var speakers sync.WaitGroup
	defer speakers.Wait()
	hangUps, tones := map[int]func(){}, 0
	enter := func(tone int) int {
		ctx, hangUp := context.WithCancel(ctx)
		who := r.enter(ctx, &speakers, []string{"invite", "invite_backstage"}[rng.IntN(2)], tone)
		hangUps[who] = hangUp
		return who
	}
	guest := func() int { tones++; return enter(tones - 1) }
	seated := []int{enter(hostTone), guest(), guest()}
	for cue := 4 + rng.IntN(12); sleep(ctx, time.Duration(300+rng.IntN(2500))*time.Millisecond); cue-- {
		s, i := r.cast(), rng.IntN(3)
		who := seated[i]
		toggle := func(in set, on, off string) {
			r.change(s.host, map[bool]string{false: on, true: off}[in.has(who)], who)
		}
		switch draw := rng.IntN(12); {
		case cue == 0:
			r.change(s.host, "go_live", 0)
		case draw == 0 && who != s.host && who != host && tones < guestTones:
			r.change(s.host, "ban", who)
			time.AfterFunc(5*time.Second, hangUps[who])
			seated[i] = guest()
		case draw == 1:
			r.change(s.host, "hand_over", who)
		case draw == 2:
			toggle(s.moderators, "promote", "demote")
		case draw < 6:
			toggle(s.videoMuted, "mute_video", "unmute_video")
		default:
			toggle(s.backstage, "backstage", "on_stage")
		}
	}
}

// intrigue has anyone ask for anything about anyone, in bursts of three, with tokens of all ages.
func (r *room) intrigue(ctx context.Context, rng *rand.Rand) {
	ops := strings.Fields(`join join join leave kick ban unban unban promote promote demote hand_over
		backstage on_stage mute_video unmute_video read read read_bans read_tracks read_pass`)
	for cue := rng.IntN(30); sleep(ctx, time.Duration(rng.IntN(1000))*time.Millisecond); cue-- {
		s := r.cast()
		if s.named < 60 && (s.named < 8 || rng.IntN(4) == 0) && r.change(operator, "invite", s.named+1).Refusal != "" {
			r.change(operator, "unban", s.named+1)
		}
		if cue == 0 {
			r.change(s.host, "go_live", 0)
		}
		anyone := func() int { return max(host, s.named-rng.IntN(10)) }
		people := []int{s.host, anyone(), anyone()}
		if i := slices.IndexFunc(rng.Perm(s.named+1), func(who int) bool { people[1] = who; return s.moderators.has(who) }); i < 0 {
			people[1] = anyone()
		}
		var group sync.WaitGroup
		for range 3 {
			by, op, who := append(people, s.host, operator)[rng.IntN(5)], ops[rng.IntN(len(ops))], people[min(2, rng.IntN(5))]
			if op == "join" || op == "leave" {
				by = who
			}
			group.Go(func() { r.change(by, op, who) })
		}
		group.Wait()
	}
}

// impersonate has the host keep asking for the token of another speaker, all of whom have users. A hand-over may come in between.
func (r *room) impersonate(ctx context.Context) {
	for sleep(ctx, 3*time.Second) {
		s := r.cast()
		who := host + rand.IntN(s.named)
		if who == s.host || !s.known.has(who) {
			continue
		}
		resp := r.request(s.host, "POST", "/tokens", fmt.Sprintf(`{"speaker":%d}`, who)).send(ctx, r.api(rand.IntN(6)))
		if endedByRecovery := resp.status == 410 && r.log.Orphaned != 0; r.definite(resp) && !endedByRecovery {
			r.expect("own_token", resp.status == 403, "in room %s, host %d gets %s for the token of speaker %d", r.log.ID, s.host, gist(resp), who)
		}
	}
}

var feedFiles = strings.Fields(`main.m3u8 main-replay.m3u8 index.m3u8 index.m3u8?_HLS_msn=1&_HLS_part=0 replay.m3u8 init.mp4 0.m4s 1.0.m4s
	1/index.m3u8 1/0.m4s keyframes/index.m3u8 recording.mp4 recording.mp4?from=0&to=1 thumbnail.jpg viewers.json`)

// badPasses returns, by kind, the starts of paths that must not open the feed.
func (r *room) badPasses(other *room) map[string]string {
	expired := r.viewerToken(time.Second)
	time.Sleep(2100 * time.Millisecond) // An expiry is rounded up to a second.
	passes := map[string]string{"no": "", "an expired": "/t/" + expired, "a forged": "/t/2" + r.pass[1:]}
	if other != r {
		passes["another room's"] = "/t/" + other.pass
	}
	return passes
}

// gatecrash asks an edge for a file with each of the bad passes. It may be unavailable, and must otherwise refuse.
func (r *room) gatecrash(ctx context.Context, passes map[string]string, edge int, file string) {
	for kind, pass := range passes {
		if status := getWithin(ctx, overdue, r.url("edge", edge)+pass+"/live/"+r.log.ID+"/"+file).status; status != 0 && status != 503 {
			r.expect("private", status == 401, "%s answers %d for %s of room %s, to %s token",
				r.nth("edge", edge).name, status, file, r.log.ID, kind)
		}
	}
}

// awaitShow wants an edge to say not_live until go_live is asked for, and never once that is acknowledged.
func (r *room) awaitShow(ctx context.Context, edge int) {
	live := !r.cast().rehearsal
	status := getWithin(ctx, overdue, r.feed(edge, "index.m3u8")).status
	recording.Lock()
	asked := slices.ContainsFunc(r.log.Changes, func(c change) bool { return c.Op == "go_live" })
	recording.Unlock()
	if status != 0 && status != 503 && live == asked {
		r.expect("not_live", live != (status == 409), "%s answers %d for room %s (live: %v)", r.nth("edge", edge).name, status, r.log.ID, live)
	}
}
