package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// flood asks all control nodes at once for more rooms than the cell may hold, and then ends those that it got.
func (c *cell) flood() {
	var ids []string
	var group sync.WaitGroup
	for i := range 60 {
		group.Go(func() {
			asked := now()
			resp := request{method: "POST", path: "/rooms", token: c.admin, body: thinRoom}.send(context.Background(), c.api(i))
			note(&c.rec.Openings, opening{resp.status, now() - asked, resp.header.Get("Retry-After") != "" && decode[refusal](resp).Reason != ""})
			if resp.status == 201 {
				note(&ids, decode[struct{ ID string }](resp).ID)
			}
		})
	}
	group.Wait()
	for _, id := range ids {
		c.insist(request{method: "DELETE", path: "/rooms/" + id, token: c.admin})
	}
}

// trespass tries what docs/operations/security.md says that each bearer cannot do.
func (r *room) trespass(other *room) {
	guest, second := r.change(host, "invite", 0).Event.Speaker, r.change(host, "invite", 0).Event.Speaker
	r.change(guest, "join", guest)
	r.change(second, "join", second)
	hosts, guests := r.request(host, "", "", "").token, r.request(guest, "", "", "").token
	here, there := "/rooms/"+r.log.ID, "/rooms/"+other.log.ID
	for says, q := range map[string]request{
		"nobody calls the API without a token": {"GET", "/rooms", "", "", ""},
		"a token's signature is checked":       {"GET", here, hosts[:len(hosts)-8] + "AAAAAAAA", "", ""},
		"the audience cannot follow the room":  {"GET", here + "/signals", r.audience, "", ""},
		"the audience cannot take a seat":      {"POST", here + "/changes", r.audience, "", `{"op":"join"}`},
		"a guest cannot mute another":          {"POST", here + "/changes", guests, "", fmt.Sprintf(`{"op":"mute","speaker":%d}`, second)},
		"a guest cannot kick another":          {"POST", here + "/changes", guests, "", fmt.Sprintf(`{"op":"kick","speaker":%d}`, second)},
		"a guest cannot invite":                {"POST", here + "/invitations", guests, "", ""},
		"a guest cannot renew tokens":          {"POST", here + "/tokens", guests, "", `{"speaker":1}`},
		"a guest cannot end the room":          {"DELETE", here, guests, "", ""},
		"a host cannot open rooms":             {"POST", "/rooms", hosts, "", "{}"},
		"a host cannot list rooms":             {"GET", "/rooms", hosts, "", ""},
		"a host cannot see another room":       {"GET", there, hosts, "", ""},
		"a host cannot delete the recording":   {"DELETE", here + "/recording", hosts, "", ""},
		"a host cannot drain a node":           {"POST", "/nodes/relay-0/drain", hosts, "", ""},
	} {
		status := q.send(context.Background(), r.api(0)).status
		r.claim("trespass", says, true, status == 401 || status == 403)
	}
	r.change(host, "mute", guest)
	for _, op := range []string{"mute", "unmute", "leave", "join", "unmute"} {
		r.change(guest, op, guest)
	}
	onAir := false
	for _, seat := range decode[struct{ State seats }](r.insist(r.request(host, "GET", "", ""))).State.Seats {
		onAir = onAir || seat.Speaker == guest && seat.MutedBy == 0
	}
	r.claim("for_good", "a guest cannot undo the host's mute by leaving and joining", false, onAir)
	r.change(host, "kick", guest)
	r.claim("for_good", "a kicked guest cannot come back", "403 not_invited", r.change(guest, "join", guest).Refusal)
	r.change(second, "mute", second)
	r.change(host, "mute", second)
	r.change(host, "unmute", second)
	r.change(second, "leave", second)
	r.claim("for_good", "a guest's own mute outlasts the host's, and a leave", true, r.change(second, "join", second).Event.Mutes.Self)
	r.claim("for_good", "the host cannot lift a guest's own mute", "403 forbidden", r.change(host, "unmute", second).Refusal)
	r.change(host, "kick", second)
}

// trace returns some bytes of the room's sound, by which its recording can be found on a disk.
func (r *room) trace() ([]byte, error) {
	resp, err := r.fetch(0, partName(6))
	if err != nil {
		return nil, err
	}
	var fragments fmp4.Parts
	if err := fragments.Unmarshal(resp.body); err != nil {
		return nil, err
	}
	tracks := fragments[0].Tracks
	trace := tracks[slices.IndexFunc(tracks, func(t *fmp4.PartTrack) bool { return t.ID == audioTrack })].Samples[0].Payload
	if len(trace) < 100 {
		return nil, fmt.Errorf("room %s is silent in its fourth second, with three speakers", r.log.ID)
	}
	r.claim("two_copies", "a part is on at least two stores", true, r.storesWith(trace) >= 2)
	return trace, nil
}

func (c *cell) storesWith(trace []byte) (count int) {
	for _, n := range c.role("store") {
		if slices.ContainsFunc(files(c.disk(n)), func(path string) bool {
			content, _ := os.ReadFile(path) // A file that has gone holds nothing.
			return bytes.Contains(content, trace)
		}) {
			count++
		}
	}
	return count
}

// erase deletes the ended room's recording as soon as that is allowed, whatever fault is then in force.
func (r *room) erase(ctx context.Context, ended moment) {
	const wait = 34 * time.Second // half a minute, and the time that control takes to start
	for sleep(ctx, time.Second) {
		r.served() // The edges should have something to forget.
		asked := now()
		if r.insist(request{method: "DELETE", path: "/rooms/" + r.log.ID + "/recording", token: r.admin}).status == 200 {
			time.Sleep(5 * time.Second)
			r.claim("unserved", "edges stop serving a deleted recording within 5 s", 0, r.served())
			return
		}
		if asked > max(ended, moment(r.controlStarted.Load()))+wait {
			break
		}
	}
	r.claim("deletes", "a recording can be deleted half a minute after its end, or after control's last restart", true, false)
}

// served counts the files of the feed that some edge gives out.
func (r *room) served() (count int) {
	for edge := range 3 {
		for _, file := range []string{"index.m3u8", "replay.m3u8", "recording.mp4", "3.m4s", partName(6)} {
			if getWithin(context.Background(), overdue, r.feed(edge, file)).status == 200 {
				count++
			}
		}
	}
	return count
}
