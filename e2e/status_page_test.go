package e2e

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// wrongClock gives a page a clock that is off by its `skew`, in milliseconds.
const wrongClock = `
	window.skew = -300000;
	window.Date = class extends Date {
		constructor(...given) { super(...(given.length ? given : [new.target.now()])) }
		static now() { return super.now() + skew }
	};`

// directoryFailsOnce fails a page's first load of the directory.
const directoryFailsOnce = `{
	const reach = fetch;
	window.fetch = (url, request) => {
		if (!String(url).endsWith("/cell.json")) return reach(url, request);
		window.fetch = reach;
		return Promise.reject(new TypeError("the link has dropped"));
	};
}`

// openPrepared starts a Chromium in which a script runs before those of each page.
func openPrepared(t *testing.T, script string, flags ...chromedp.ExecAllocatorOption) *browser {
	b := openBrowser(t, "about:blank", flags...)
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
	return b
}

// visit loads a page anew, even if its link differs from the last only in the fragment.
func (b *browser) visit(link string) {
	check(chromedp.Do(b.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(link)))
}

// putBehindProxy gives a planned node a public URL at a proxy, which answers 502 to each request that does not pass.
func (n *manualNode) putBehindProxy(passes func(*http.Request) bool) (publicURL string) {
	forward := httputil.NewSingleHostReverseProxy(must(url.Parse(n.url())))
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !passes(r) {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	n.cell.t.Cleanup(proxy.Close)
	n.flags = append(n.flags, "--public-url", proxy.URL)
	return proxy.URL
}

//e2e:shared 2
func TestTheStatusPageShowsWhatTheServiceSaysWhateverTheBrowsersClock(t *testing.T) {
	c := planOpenCell(t)
	c.add(ledger.Edge)
	var proxyFails atomic.Bool
	proxied := c.node("edge-0").putBehindProxy(func(*http.Request) bool { return !proxyFails.Load() })
	startNodes(c.nodes...)
	awaitReady(c.nodes...)

	b := openPrepared(t, wrongClock+directoryFailsOnce)
	b.visit(c.API[1] + "/status#token=" + c.AdminToken + "…")
	b.until(`verdict.innerText === "Unknown" && document.body.innerText.includes("This link is not complete")`)
	b.visit(c.API[1] + "/status#token=" + c.AdminToken)
	const working = `/All is well|needs attention/.test(verdict.innerText)` // The machine may be short of disk.
	b.until(working + ` && summary.innerText.includes("any number")`)

	// A feed may be red only while it is over 4 s behind, as it can be on a busy machine.
	eval[any](b, `
		[window.skew, window.wronglyRed] = [10000, new Set()];
		new MutationObserver(() => {
			for (const {innerText} of rooms.querySelectorAll("span.bad")) if (!(parseFloat(innerText) >= 4)) wronglyRed.add(innerText);
		}).observe(rooms, {subtree: true, childList: true, attributes: true, characterData: true});`)
	r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Private: true, Rehearsal: true})
	b.says("in rehearsal")
	must(c.operator.Change(t.Context(), r.ID, room.GoLive, room.Nobody))
	b.until(working + ` && /\b[0-3]\.\d s behind/.test(rooms.innerText)`)
	if red := eval[[]string](b, "return [...wronglyRed]"); len(red) > 0 {
		t.Errorf("a feed that began well was red, as %q", red)
	}
	b.until(`rooms.querySelector("a").href.startsWith("%s/watch/%s#viewer=")`, proxied, r.ID)

	proxyFails.Store(true)
	b.until(`/public address of edge-0 /.test(findings.innerText) && rooms.querySelector("a").href.startsWith(%q)`, c.Edges[1])
	check(chromedp.Do(b.ctx, chromedp.EmulateViewport(320, 720)))
	b.until("innerWidth === 320 && document.documentElement.scrollWidth <= innerWidth")
	b.screenshot("status-public-address")
	proxyFails.Store(false)
	b.until(`!findings.innerText.includes("public address")`)

	eval[any](b, "skew = -300000")
	signalNodes(syscall.SIGSTOP, c.ofRole(ledger.Mixer)...)
	b.until(`verdict.innerText === "In trouble" && findings.innerText.includes("1 feed of the 1 listed")`)
	signalNodes(syscall.SIGCONT, c.ofRole(ledger.Mixer)...)
	must(c.operator.EndRoom(t.Context(), r.ID))
	b.until(working + ` && rooms.rows.length === 0`)

	killNodes(c.ofRole(ledger.Store)[:2]...)
	b.until(`verdict.innerText === "In trouble" && findings.innerText.includes("Too few stores") && summary.innerText.includes("space for 0")`)
	b.screenshot("status-no-stores")
	if out, err := c.verb("status"); err == nil || !strings.Contains(out, "critical Too few stores") {
		t.Errorf("`kiteline status` gives %v, and prints %s", err, out)
	}

	killNodes(c.node("control-0"))
	if out := must(c.verb("pages")); strings.Contains(out, c.API[0]+"/") || !strings.Contains(out, "/studio#token=") {
		t.Errorf("%s is dead, and `kiteline pages` prints %s", c.API[0], out)
	}
}
