package e2e

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startApp runs the tutorial's application, and returns the link that it prints for each of its five users, by name.
func (c *manualCell) startApp(project string) map[string]string {
	server := exec.CommandContext(c.t.Context(), project+"/show")
	server.Dir, server.Stderr, server.SysProcAttr = project, c.t.Output(), up.ChildAttributes()
	server.Env = append(os.Environ(), "PORT=0", "KITELINE_API="+strings.Join(c.API, ","), "KITELINE_TOKEN="+c.AdminToken)
	printed, links := bufio.NewReader(must(server.StdoutPipe())), map[string]string{}
	check(server.Start())
	c.t.Cleanup(func() { _ = server.Wait() })
	for range 5 {
		var name, role, link string
		must(fmt.Fscanln(printed, &name, &role, &link))
		links[strings.TrimSuffix(name, ",")] = link
	}
	return links
}

// pressUntil presses a button until an expression is true, as a person does who is told that the service is unavailable.
func (b *browser) pressUntil(selector, label, done string) {
	b.t.Helper()
	b.until(`%s || [...document.querySelectorAll(%q)].find((b) => b.innerText === %q).click()`, done, selector+" button", label)
}

func pageHas(words string) string { return fmt.Sprintf("document.body.innerText.includes(%q)", words) }

//e2e:cores 6
func TestTheTutorialsAppRunsAPrivateShowWhileAMixerAndTheLeaderDie(t *testing.T) {
	project := buildOutside(t, "example/app/*.go example/app/public example/app/jsconfig.json")
	runIn(t, project, "npm", "init", "--yes")
	installNPMPackage(t, project)
	runIn(t, project, must(filepath.Abs("../web/node_modules/.bin/tsc")), "-p", "jsconfig.json")

	c := startOpenManualCell(t, ledger.Mixer)
	c.createRoom(api.NewRoom{Speakers: 1, Ladder: smallLadder, Rehearsal: true}) // The cell takes real rooms by then.
	links := c.startApp(project)
	host := ann.open(t, links["Ann"])
	host.says("You are on air")
	show := func() api.Room {
		for _, r := range await(t, "the rooms", func() ([]api.Room, error) { return c.operator.Rooms(t.Context()) }) {
			if r.Private {
				return r
			}
		}
		panic("the application has no private room")
	}
	id := show().ID
	// The test reads the feed as one more viewer.
	feed := &cell{t: t, Cluster: up.Cluster{Edges: []string{c.Edges[0] + "/t/" + c.admitViewer(id, 0).Token}}}
	feed.expectFeedStatus(id, http.StatusOK, ".m4s")

	site, _, _ := strings.Cut(links["Vi"], "#")
	viewer := openBrowser(t, site)
	viewer.says("Sign in")
	if code := eval[string](viewer, `
		const {Player} = await import("kiteline");
		return new Player(feed, [%q], %q).play().catch((error) => error.code)`, c.Edges[0], id); code != "unauthorized" {
		t.Errorf("a player without a token stops with %q", code)
	}
	check(chromedp.Do(viewer.ctx, chromedp.Navigate("about:blank"), chromedp.Navigate(links["Vi"])))
	// watches waits until the viewer's video, which is never loaded again, has just these people in a picture that is captured from now on.
	began := time.Now()
	first := feed.firstSegmentAfter(id, began)
	watches := func(people string) {
		t.Helper()
		viewer.until(`feed.currentTime > %f && feed.readyState >= feed.HAVE_CURRENT_DATA && (() => {
			const canvas = new OffscreenCanvas(32, 18).getContext("2d");
			canvas.drawImage(feed, 0, 0, 32, 18);
			const {data} = canvas.getImageData(0, 0, 32, 18);
			const has = (channel) => data.some((red, i) => i %% 4 === 0 && 2 * data[i + channel] - red - data[i + 1] - data[i + 2] > 150);
			return ["Ann", "Bob", "Cyd"].filter((_, channel) => has(channel)).join("");
		})() === %q`, float64(first+2)+time.Since(began).Seconds(), people)
	}
	watches("Ann")

	moderator := openBrowser(t, links["Mo"])
	row := func(p person) string { return "[aria-label=" + p.name + "]" }
	letIn := func(p person) *browser {
		t.Helper()
		b := p.open(t, links[p.name])
		b.pressUntil("#actions", "Ask for a seat", pageHas("You have asked"))
		moderator.pressUntil(row(p), "Let in", pageHas(p.name+" is backstage"))
		b.says("You are backstage")
		host.until(`document.querySelector("video[title=%s]").getVideoPlaybackQuality().totalVideoFrames > 10`, p.name)
		return b
	}
	guest := letIn(bob)
	watches("Ann")
	killNodes(c.node(show().Mixer))
	watches("Ann")
	broughtOn := time.Now()
	moderator.pressUntil(row(bob), "Bring on stage", pageHas("Bob is on stage"))
	guest.says("You are on air")
	watches("AnnBob")

	heckler := letIn(cyd)
	moderator.pressUntil(row(cyd), "Bring on stage", pageHas("Cyd is on stage"))
	watches("AnnBobCyd")
	killNodes(c.leader())
	moderator.pressUntil(row(cyd), "Ban", "!"+pageHas("Cyd is"))
	banned := time.Now()
	heckler.says("Your seat is gone: banned")
	heckler.says("You are banned from this show") // The backend gets no viewer's token for them.
	heckler.pressUntil("#actions", "Ask for a seat", `/banned/.test(problem.innerText) && !/this show/.test(problem.innerText)`)
	watches("AnnBob")
	state := await(t, "the room", func() (api.RoomDetail, error) { return c.operator.Room(t.Context(), id) })
	if state.Speakers != 2 || len(state.State.Asking) > 0 {
		t.Errorf("after the ban the room is %+v", state.State)
	}
	host.pressUntil("#actions", "End the show", pageHas("The show has ended"))
	guest.says("The show has ended")
	viewer.until("feed.ended && !problem.innerText")

	// The segment that has the moment of a press may go either way.
	onStage, gone := feed.firstSegmentAfter(id, broughtOn)-1, feed.firstSegmentAfter(id, banned)
	segments, _ := feed.segments(id)
	for n := range segments {
		if n >= onStage && n < gone {
			continue
		}
		if seen := feed.look(id, n).seen; strings.Contains(seen, "Cyd") || n < onStage && strings.Contains(seen, "Bob") {
			t.Errorf("segment %d shows %s, where Bob came on stage in %d and Cyd was banned before %d", n, seen, onStage, gone)
		}
	}
}
