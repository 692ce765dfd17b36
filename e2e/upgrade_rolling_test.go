package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// olderBuild returns a wrapper that runs a node on the last release, which the Makefile names.
func olderBuild(t *testing.T) []string {
	commit := regexp.MustCompile(`(?m)^PREVIOUS := (\S+)`).FindSubmatch(must(os.ReadFile("../Makefile")))[1]
	binary := fmt.Sprintf("../bin/tools/previous-%s/kiteline", commit)
	if _, err := os.Stat(binary); err != nil {
		t.Skipf("`make e2e` builds commit %s only in a clone that has it: %v", commit, err)
	}
	return runBinary(binary)
}

// runBinary returns a wrapper that runs a node on another binary than the checkout's.
func runBinary(path string) []string { return []string{"sh", "-c", `shift; exec "$0" "$@"`, path} }

func (n *manualNode) hasCurrentFormat() bool {
	return bytes.Count(must(os.ReadFile(filepath.Join(n.dir, node.SuperblockFile))), fmt.Append(nil, `"format":`, format.Version)) == 2
}

// startOldShow starts a cell on an older build, with a host who talks. Each call of upgrade restarts a node on the checkout's build,
// and checks that the feed goes on, and that none of its segments has changed.
func startOldShow(t *testing.T, old []string) (c *manualCell, id room.ID, upgrade func(*manualNode)) {
	c, ctx := planCell(t), t.Context()
	c.add(ledger.Relay)
	c.add(ledger.Mixer)
	c.flagControl("--admission=off", "--seat-timeout=0")
	for _, n := range c.nodes {
		n.wrapper = old
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)

	r := await(t, "a room", c.openWithoutID)
	await(t, "the host's seat", func() (room.Event, error) { return c.operator.As(r.HostToken).Change(ctx, r.ID, room.Join, room.Host) })
	config := speaker.Config{Control: slices.Clone(c.API), Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Thin, Talking: 1}
	go must(speaker.NewPool(feed.Thin, 1)).Speak(ctx, config) //nolint:errcheck // It fails when the test ends.
	segment := func(number int) (body []byte) {
		eventually(t, fmt.Sprint("segment ", number), func() (ok bool) {
			body, ok = tryDownload(c.file(r.ID, fmt.Sprint(number, ".m4s")))
			return ok
		})
		return body
	}
	seen := [][]byte{segment(0)}
	return c, r.ID, func(n *manualNode) {
		stopNodes(n)
		n.wrapper = nil
		n.start()
		awaitReady(c.nodes...)
		for range 2 {
			seen = append(seen, segment(len(seen)))
		}
		for number, was := range seen {
			if !bytes.Equal(segment(number), was) {
				t.Errorf("segment %d has changed", number)
			}
		}
	}
}

// `make upgrade` does this under load, and also judges the feeds' and the speakers' delays.
//
//e2e:shared 2
func TestARoomOutlastsARollingUpgradeFromTheLastRelease(t *testing.T) {
	old := olderBuild(t)
	c, id, upgrade := startOldShow(t, old)
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer, ledger.Edge, ledger.Store, ledger.Control} {
		for _, n := range c.ofRole(role) {
			upgrade(n)
		}
	}
	c.letRun(id, 2)
	c.expectSpeakers(id, 1)
	c.end(id)
	c.awaitCurrentFormat()
	c.expectShutOut(old, c.node("store-1"), c.node("control-2"))
}

//e2e:shared 2
func TestARoomOutlastsARollingUpgradeAndNoOlderNodeJoinsAfterIt(t *testing.T) {
	old := olderBuild(t)
	c, _, upgrade := startOldShow(t, old)
	last := c.node("edge-0")
	for _, n := range c.ofRole(ledger.Control, ledger.Store, ledger.Relay, ledger.Mixer) {
		upgrade(n)
	}
	c.node("control-0").awaitLog("newer kiteline on ")
	for _, n := range c.nodes {
		if n.hasCurrentFormat() {
			t.Errorf("beside an old edge, the folder of %s has the new format", n.name)
		}
	}
	upgrade(last)
	c.awaitCurrentFormat()
	c.expectShutOut(old, last, c.node("relay-1"), c.node("control-2"))
}

func (c *manualCell) awaitCurrentFormat() {
	for _, n := range c.nodes {
		eventually(c.t, "the new format in the folder of "+n.name, n.hasCurrentFormat)
	}
}

// expectShutOut checks that an old build joins in place of some nodes neither on their folders nor on empty ones.
func (c *manualCell) expectShutOut(old []string, nodes ...*manualNode) {
	for _, n := range nodes {
		killNodes(n)
		n.wrapper = old
		for range 2 {
			n.start()
			if n.awaitLog("run a newer kiteline on this node"); n.ready() {
				c.t.Errorf("the old %s is ready", n.name)
			}
			wipeNodes(n)
		}
	}
}
