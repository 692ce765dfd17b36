package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"strings"
	"time"
)

// Layout number n has three equal tiles, which lie n steps from the top. So the feed's events say which one it has.
const layoutStep, lastLayout = 0.01, 50

func layoutBody(n int) string {
	tile := func(x float64) string {
		return fmt.Sprintf(`{"x":%v,"y":%.2f,"width":0.3,"height":0.45}`, x, float64(n)*layoutStep)
	}
	return fmt.Sprintf(`{"tiles":[%s,%s,%s]}`, tile(0), tile(0.33), tile(0.66))
}

// messageData has what could end a string of ID3, of JSON or of HTML, and every eighth is nearly as long as may be.
func messageData(n int) string {
	return fmt.Sprint(n, " \x00\"\\\n</script>\u2028ÿ😀", strings.Repeat("\x01", 980*(n%8/7)))
}

func messageBody(n int) string {
	body, _ := json.Marshal(map[string]string{"data": messageData(n)}) // Strings always encode.
	return string(body)
}

// dress has the host and the operator send messages, and the host change the layout, until the drill is over.
func (s *trial) dress(rooms []*room) {
	for _, r := range rooms {
		for _, by := range []int{host, operator} {
			s.actors.Go(func() {
				for sleep(s.actors.ctx, rand.N(time.Second)) {
					r.change(by, "message", 0)
				}
			})
		}
		s.actors.Go(func() {
			for n := 0; n < lastLayout && sleep(s.actors.ctx, rand.N(6*time.Second)); n++ {
				r.change(host, "layout", 0)
			}
		})
	}
}

// dressed has real rooms change their layouts and send messages, and mute and kick their guests, while several nodes have faults.
// At last one of them sends a message, kicks a guest and ends, all at once.
func dressed(s *trial) error {
	rooms := s.open(1, "standard", (*room).direct)
	s.talk(1)[0].log.Whole = false
	s.dress(s.rooms)
	s.snapshot(s.nodes...)
	erased := s.tryImages()
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(3 + 3*s.rng.Float64()) {
		nodes := []*node{s.carrier(rooms[0], "mixer"), s.leader(), s.nth("store", s.rng.IntN(3)), s.carrier(rooms[0], "relay")}
		var undos []func()
		for i, n := range nodes {
			if s.rng.IntN(2) == 0 || i == 0 && s.rng.IntN(2) == 0 {
				undos = append(undos, s.hit(pickFrom(s, "kill", "kill", "pause", "cut", "term"), true, n))
			}
		}
		s.wait(pickFrom(s, 0.3, 1, 2, 4))
		for _, undo := range undos {
			undo()
		}
		s.well()
	}
	erased()
	s.wait(5)
	s.actors.stop()
	last := s.rooms[1]
	last.change(host, "message", 0)
	last.change(host, "kick", 2)
	last.change(host, "end", 0)
	return nil
}

// tryImages uploads bad images and a good one to a room of its own. What it returns deletes that, and wants no image left on a disk.
func (s *trial) tryImages() (erased func()) {
	r := s.aside(s.actors.ctx, thinRoom)
	var file bytes.Buffer
	s.must(png.Encode(&file, image.NewNRGBA(image.Rect(0, 0, 64, 64))))
	upload := func(by int, body string) response { return s.insist(r.request(by, "POST", "/images", body)) }
	for _, bad := range []string{"", "<svg/>", file.String()[:file.Len()/2], file.String() + strings.Repeat("x", 11<<20)} {
		resp := upload(host, bad)
		s.expect("images", resp.status/100 == 4, "a bad image of %d bytes got %s", len(bad), gist(resp))
	}
	guest := r.change(host, "invite", 0).Event.Speaker
	s.claim("images", "a guest's upload", 403, upload(guest, file.String()).status)
	s.claim("images", "the host's upload", 2, upload(host, file.String()).status/100)
	signature := file.Bytes()[:8]
	s.expect("images", len(s.filesWith(signature)) >= 2, "an image that was acknowledged is not on two disks")
	return func() {
		r.change(host, "end", 0)
		s.claim("deletes", "the deletion of a room with an image", 200, s.insist(r.request(operator, "DELETE", "/recording", "")).status)
		s.afterwards = append(s.afterwards, func() {
			s.expect("erased", eventually(func() bool { return s.filesWith(signature) == nil }),
				"a deleted room's image is in %v", s.filesWith(signature))
		})
	}
}
