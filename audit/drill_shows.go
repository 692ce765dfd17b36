package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// shows opens shows, with viewers who have no right to them. After the last restart those try again, and every speaker asks for the tracks.
func (s *trial) shows(count int, profile string, act func(*room, context.Context, *rand.Rand)) []*room {
	rooms := s.openBy(s.openShow, count, profile, act)
	for i, r := range rooms {
		other := rooms[(i+1)%len(rooms)]
		s.observers.Go(func() {
			for ctx, passes := s.observers.ctx, r.badPasses(other); sleep(ctx, 300*time.Millisecond); {
				r.gatecrash(ctx, passes, rand.IntN(6), feedFiles[rand.IntN(len(feedFiles))])
				r.awaitShow(ctx, rand.IntN(6))
			}
		})
		s.actors.Go(func() { r.impersonate(s.actors.ctx) })
		s.afterwards = append(s.afterwards, func() {
			passes, last := r.badPasses(other), r.cast()
			for edge, file := range feedFiles {
				r.gatecrash(s.ctx, passes, edge, file)
			}
			for who := host; who <= last.named; who++ {
				resp := r.settle(r.request(who, "GET", "/tracks", ""), who)
				s.expect("last_host", (resp.status == 200) == (who == last.host),
					"speaker %d gets %s for the tracks of room %s, whose last host is %d", who, gist(resp), r.log.ID, last.host)
			}
			s.wantUntold("a viewer's token", r.pass[strings.LastIndex(r.pass, "."):])
		})
	}
	return rooms
}

// wantUntold wants a secret in no node's log or metrics.
func (s *trial) wantUntold(what, secret string) {
	for _, n := range s.nodes {
		logged, err := os.ReadFile(filepath.Join(s.dir, n.name+".log"))
		s.must(err)
		told := append(logged, get(s.ctx, "http://"+n.debug()+"/metrics").body...)
		s.expect("untold", !bytes.Contains(told, []byte(secret)), "the log or the metrics of %s have %s", n.name, what)
	}
}

// showtime deals the faults of chaos to shows.
func showtime(s *trial) error {
	if *engine == "real" {
		s.shows(2, "standard", (*room).produce)
	} else {
		s.shows(5, "standard", (*room).produce)
		s.shows(6, "thin", (*room).intrigue)
	}
	s.wait(4)
	s.snapshot(s.nodes...)
	s.rec.From = now()
	s.havoc("control", "control", "relay", "relay", "mixer", "mixer", "store", "edge")
	return nil
}

// lateShows has a relay miss a move to backstage, a mute of video and a ban, while its speakers talk on through it.
// It is paused, and hands in once they are back on air. The ledger may be lost before that.
func lateShows(recovers bool) func(*trial) error {
	return func(s *trial) error {
		all := s.shows(7, "standard", (*room).assemble) // Of three relays, one so has three.
		s.wait(5)
		carried := map[*node][]*room{}
		var relay *node
		for _, r := range all {
			r.change(host, "go_live", 0)
			r.change(host, "hand_over", 4)
			n := s.carrier(r, "relay")
			if carried[n] = append(carried[n], r); len(carried[n]) > len(carried[relay]) {
				relay = n
			}
		}
		s.rec.From = now()
		s.wait(5)
		each := func(ops ...string) {
			for _, rooms := range carried {
				for i, r := range rooms {
					r.change(4, ops[i%len(ops)], 2)
				}
			}
			s.wait(4)
		}
		for _, r := range carried[relay] {
			r.log.Stranded = true
			r.pinned.Store(&[2]assignment{r.relays.Load()[0]})
		}
		revive := func() {}
		if recovers {
			revive = s.hit("kill", true, s.role("mixer")...)
		}
		heal := s.hit("cut", true, relay)
		s.wait(5)
		each("backstage", "mute_video", "ban")
		each("on_stage", "unmute_video", "unban")
		wake := s.hit("pause", true, relay)
		for _, r := range all {
			r.pinned.Store(nil)
		}
		if s.wait(5); recovers {
			for _, r := range all {
				r.log.Orphaned, r.log.Vouched = now(), !r.log.Stranded
			}
			s.hit("wipe", true, s.role("control")...)()
			revive()
			s.wait(3)
			for _, n := range s.nodes {
				n.doomed.Store(true) // It restarts itself.
			}
			out, err := s.command(s.recovery()...)
			s.expect("operates", err == nil, "recover: %v: %s", err, out)
			s.wait(8)
		}
		heal()
		wake()
		s.well()
		s.wait(15)
		return nil
	}
}

// streamKeys tries stream keys before and after a ban, and a restream to a listener of the audit's own, which is inside the cell's network.
func streamKeys(s *trial) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	go func() {
		_, err := listener.Accept()
		s.expect("undialed", err != nil, "an edge has connected to a loopback address")
	}()
	r, err := s.openShow("", "standard")
	if err != nil {
		return err
	}
	r.change(host, "go_live", 0)
	r.change(operator, "invite", 2)
	const secret = "a-destinations-key"
	added := s.insist(r.request(host, "POST", "/restreams", fmt.Sprintf(`{"url":"rtmp://%s/%s","key":%[2]q}`, listener.Addr(), secret)))
	var list response
	s.expect("undialed", eventually(func() bool {
		list = s.insist(r.request(host, "GET", "/restreams", ""))
		return bytes.Contains(list.body, []byte("forbidden_address"))
	}), "the host is not told of a forbidden address: %s", added.body)
	s.expect("untold", !bytes.Contains(append(added.body, list.body...), []byte(secret)), "an answer has a destination's key")

	makeKey := func(by int) response { return s.insist(r.request(by, "POST", "/stream-keys", `{"speaker":2}`)) }
	s.claim("stream_key", "a host asks for another user's key", 403, makeKey(host).status)
	made := decode[struct{ URL, Key string }](makeKey(operator))
	seats := func(key string) bool {
		before := castOf(s.insist(r.request(host, "GET", "", ""))).version
		ctx, cancel := context.WithTimeout(s.ctx, patience)
		defer cancel()
		// Whether it was let in is read from the room, and not from how FFmpeg ends.
		_ = exec.CommandContext(ctx, "ffmpeg", "-re", "-f", "lavfi", "-i", "sine", "-t", "3", "-c:a", "aac", "-f", "flv", made.URL+"/"+key).Run()
		s.wait(2)
		return castOf(s.insist(r.request(host, "GET", "", ""))).version > before
	}
	s.claim("stream_key", "a stream key as a token", 401, s.insist(request{method: "GET", path: "/rooms/" + r.log.ID, token: made.Key}).status)
	s.claim("stream_key", "a good key takes the seat", true, seats(made.Key))
	s.claim("stream_key", "a damaged key takes the seat", false, seats(made.Key+"A"))
	r.change(host, "ban", 2)
	s.claim("stream_key", "a banned user's key takes the seat", false, seats(made.Key))
	r.change(host, "unban", 2)
	s.wantUntold("a stream key", made.Key)
	s.wantUntold("a destination's key", secret)
	s.hit("kill", true, s.of("", "control", "edge")...)()
	s.well()
	s.claim("stream_key", "that key takes the seat after an unban and a restart", false, seats(made.Key))
	s.wantUntold("a stream key", made.Key)
	r.change(host, "end", 0)
	return nil
}
