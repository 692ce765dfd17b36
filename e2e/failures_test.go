package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// says waits for the page to show some words.
func (b *browser) says(words string) {
	b.t.Helper()
	b.until(`document.body.innerText.includes(%q)`, words)
}

//e2e:shared 8
func TestAClientThatCannotConnectSaysWhyAndHoldsNoSeat(t *testing.T) {
	t.Parallel()
	needDefaultRoute(t) // A Chromium that has been refused the camera cannot connect without one.
	c := startCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Speakers: room.MaxSeats})
	invite := func(id room.ID) string { return must(c.operator.Invite(t.Context(), id)).Token }

	// Each of these speakers has their offer or its answer spoiled. The slowest takes two timeouts, so they start first.
	spoiled := []struct{ offer, answer, code, words string }{
		{`sdp.replaceAll(/VP8|H264/g, "H266")`, "sdp", "offer_refused", "no video codec in common"},
		{"sdp", `sdp.replace(/sha-256 (.)/, (_, digit) => "sha-256 " + (digit === "0" ? "1" : "0"))`, "dtls_failed", "DTLS"},
		{"sdp", `sdp.replaceAll(/\d+ typ host/g, "1024 typ host")`, "ice_failed", "127.0.0.1:1024 cannot be reached"},
	}
	scripts := openBrowser(t, c.API[0]+"/openapi.json")
	eval[any](scripts, `const wait = setTimeout; window.setTimeout = (act, ms) => wait(act, Math.min(ms, 4000))`) // halves the wait for ICE
	for _, s := range spoiled {
		eval[any](scripts, `
			const {Control, Speaker} = await import("/static/client/kiteline.js");
			const control = new Control([location.origin], %q), offer = control.offer.bind(control);
			control.offer = (relay, sdp) => offer(relay, %s).then(({sdp}) => ({sdp: %s}));
			await (window[%q] = new Speaker(control)).join();`, invite(r.ID), s.offer, s.answer, s.code)
	}

	// This Chromium is refused every permission. It also takes a name that is not localhost for the cell's.
	b := openBrowser(t, "about:blank", chromedp.Flag("use-fake-ui-for-media-stream", "deny"),
		chromedp.Flag("host-resolver-rules", "MAP studio.test 127.0.0.1"))
	visit := func(origin, token string) {
		check(chromedp.Do(b.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(origin+"/studio#token="+token)))
	}
	visit(c.API[0], invite(r.ID))
	b.says("not allowed to use your camera")
	b.screenshot("denied")
	visit(strings.Replace(c.API[0], "127.0.0.1", "studio.test", 1), invite(r.ID))
	b.says("served over HTTPS")
	visit(c.API[0], token.ForOperator(must(mesh.ReadSecret(c.dir+"/secret")), -time.Minute))
	b.says("not allowed")
	eval[any](b, paint+`navigator.mediaDevices.getUserMedia = async ({video}) => video ? paint("red") : `+
		`Promise.reject(new DOMException("", "NotFoundError"))`)
	b.press("", "Turn microphone on")
	b.says("No microphone was found")
	b.press("", "Start the show")
	b.says("This link has expired")

	// With no microphone at all, a speaker still takes a seat, if there is one.
	for must(c.operator.Room(t.Context(), c.demo)).Speakers < room.MaxSeats {
		guest := must(c.operator.Invite(t.Context(), c.demo))
		must(c.operator.Change(t.Context(), c.demo, room.Join, guest.Speaker))
	}
	visit(c.API[0], invite(c.demo))
	b.says("not allowed")
	eval[any](b, paint+`navigator.mediaDevices.getUserMedia = async ({video}) => video ? paint("red") : `+
		`Promise.reject(new DOMException("", "NotFoundError"))`)
	b.press("", "Take a seat")
	b.says("All eight guest seats are taken")
	must(c.operator.Change(t.Context(), c.demo, room.Kick, 5))
	b.press("", "Take a seat")
	c.expectSpeakers(c.demo, 5)
	b.readsOf("Guest 9", "microphone off", true)
	b.screenshot("no-microphone")

	for _, s := range spoiled {
		scripts.until(`%s.state !== "seated"`, s.code)
		got := eval[string](scripts, "const {state, error} = %s; return `${state} ${error.code}: ${error.message}`", s.code)
		if !strings.HasPrefix(got, "failed "+s.code) || !strings.Contains(got, s.words) {
			t.Errorf("got %q, want %s and %q", got, s.code, s.words)
		}
	}
	eventually(t, "their seats to be free", func() bool { return must(c.operator.Room(t.Context(), r.ID)).Speakers == 0 })
}
