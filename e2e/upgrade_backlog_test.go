package e2e

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// oldBacklog holds the folders of a cell of format 5 that was stopped in an outage of the stores. One room's speech is only
// in the mixer's spool, and another's only in the relay's archive. If KITELINE_OLD names such a build, it is made anew.
const oldBacklog = "testdata/format-5-backlog.tar.gz"

// A backlogTestimony says when each room's host was speaking.
type backlogTestimony struct {
	Stopped  time.Time
	Operator string
	Spoken   map[room.ID][2]time.Time
}

//e2e:shared 2
func TestABacklogOfFormat5IsRecordedAfterTheUpgrade(t *testing.T) {
	if binary := os.Getenv("KITELINE_OLD"); binary != "" {
		recordOldBacklog(t, binary)
	}
	c, old := planOldBacklog(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	c.expectBacklogRecorded(old)
}

func (c *manualCell) expectBacklogRecorded(old backlogTestimony) {
	for id, spoken := range old.Spoken {
		reached := spoken[0]
		whole := within(time.Minute, func() bool {
			playlist, _ := tryDownload(c.file(id, "replay.m3u8"))
			c.eachFrame(id, string(playlist), func(at clock.Time, inputs []synthetic.Input) {
				if step := at.UTC().Sub(reached); step > 0 && step <= 500*time.Millisecond && len(inputs) > 0 && !inputs[0].Held {
					reached = at.UTC()
				}
			})
			return spoken[1].Sub(reached) < time.Second
		})
		if c.end(id); !whole {
			c.t.Errorf("a recording has only the first %v of %v", reached.Sub(spoken[0]), spoken[1].Sub(spoken[0]))
		}
	}
	c.awaitNoBacklog()
}

func planOldBacklog(t *testing.T) (*manualCell, backlogTestimony) {
	c := planOldCell(t)
	runTar(t, "-xzf", oldBacklog, "-C", c.dir)
	var old backlogTestimony
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(c.dir, "testimony"))), &old))
	seams := node.Seams{WallSkewMS: time.Until(old.Stopped.Add(time.Minute)).Milliseconds()}
	check(os.WriteFile(filepath.Join(c.dir, "seams"), must(json.Marshal(seams)), 0o600))
	c.AdminToken, c.operator = old.Operator, api.NewClient(c.API, old.Operator, nil)
	return c, old
}

//e2e:shared 2
func TestABacklogOfFormat5IsRecordedThoughItsMixerStartsLast(t *testing.T) {
	c, old := planOldBacklog(t)
	late := c.node("mixer-0")
	c.add(ledger.Mixer)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n == late })
	startNodes(others...)
	awaitReady(others...)
	late.awaitState(ledger.Down)
	c.letRun(c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin}).ID, 3) // The other mixer is at work.
	late.start()
	awaitReady(late)
	c.expectBacklogRecorded(old)
}

func recordOldBacklog(t *testing.T, binary string) {
	c := planOldCell(t)
	for _, n := range c.nodes {
		n.wrapper = []string{"sh", "-c", `shift; exec "$0" "$@"`, binary}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	open := func() (r api.CreatedRoom) {
		eventually(t, "a room", func() (ok bool) {
			var err error
			r, err = c.openWithoutID()
			return err == nil
		})
		must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
		return r
	}
	old := backlogTestimony{Spoken: map[room.ID][2]time.Time{}}
	old.Operator = token.ForOperator(must(mesh.ReadSecret(c.secretFile())), 24*time.Hour)
	pool := must(speaker.NewPool(feed.Thin, 2))
	speakThrough := func(r api.CreatedRoom, fault func()) {
		speaking, hush := context.WithCancel(t.Context())
		defer hush()
		config := speaker.Config{
			Control: slices.Clone(c.API), Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Thin, Talking: 1,
		}
		go pool.Speak(speaking, config) //nolint:errcheck // It fails when it is hushed.
		time.Sleep(3 * time.Second)
		began := time.Now()
		fault()
		time.Sleep(8 * time.Second)
		old.Spoken[r.ID] = [2]time.Time{began, time.Now()}
	}
	spooled, archived := open(), open()
	speakThrough(spooled, func() { stopNodes(c.ofRole(ledger.Store)[:2]...) })
	relay := c.node("relay-0")
	stopNodes(relay) // It has kept what was mixed in memory alone.
	relay.start()
	awaitReady(relay)
	speakThrough(archived, func() { killNodes(c.node("mixer-0")) })

	old.Stopped = time.Now()
	stopNodes(append(c.ofRole(ledger.Relay, ledger.Edge), c.ofRole(ledger.Store)[2])...)
	stopNodes(c.ofRole(ledger.Control)...)
	check(os.WriteFile(filepath.Join(c.dir, "testimony"), must(json.MarshalIndent(old, "", "\t")), 0o600))
	runTar(t, "-czf", oldBacklog, "--owner=0", "--group=0", "--exclude=reserve", "--exclude=tls", "--exclude=*.tmp", "--exclude=*.log",
		"--exclude=cluster.json", "-C", c.dir, ".")
}
