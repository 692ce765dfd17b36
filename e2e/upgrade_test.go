package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// oldPort is fixed, since the member list is on the disks. It is below the range of freePorts.
const oldPort = 16_000

// A testimony is what a cell said before it stopped.
type testimony struct {
	Stopped   time.Time
	Operator  string
	Exchanges []exchange
	Files     map[string]string // The hash of each file under /live/.

	Live, Archived room.ID
	Deleted        []room.ID
	Host, Kicked   string // Tokens of the live room.
}

// An exchange is a request to the API that must get the same answer if it is made again.
type exchange struct {
	Method, Path, Token, Key, Body string
	Status                         int
	Answer                         any
}

// planOldCell lays out a cell at the old one's addresses, with wall clocks that the test can set.
func planOldCell(t *testing.T) *manualCell {
	c := planCell(t)
	c.flags, c.join, c.API = []string{"--seams", filepath.Join(c.dir, "seams")}, nil, nil
	for _, n := range c.nodes {
		if n.port += oldPort - c.port; n.role == ledger.Control {
			c.join, c.API, n.flags = append(c.join, n.addr()), append(c.API, n.url()), []string{"--admission=off"}
		}
	}
	c.Edges, c.operator = []string{c.node("edge-0").url()}, api.NewClient(c.API, c.AdminToken, nil)
	return c
}

//e2e:shared 2
func TestWhatFormat2StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 2) }

//e2e:shared 2
func TestWhatFormat3StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 3) }

//e2e:shared 2
func TestWhatFormat4StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 4) }

//e2e:quick
//e2e:shared 2
func TestWhatFormat5StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 5) }

//e2e:shared 2
func TestWhatFormat6StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 6) }

//e2e:shared 2
func TestWhatFormat7StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 7) }

//e2e:shared 2
func TestWhatFormat8StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 8) }

//e2e:shared 2
func TestWhatFormat9StoredIsServedUnchanged(t *testing.T) { upgradeFrom(t, 9) }

// upgradeFrom takes the steps of "Upgrading across a format" in docs/operations/upgrading.md. Its archive holds the folders of a cell
// that the last build of a format ran and stopped, and what that cell answered.
// If KITELINE_OLD names such a build, the archive is made anew.
func upgradeFrom(t *testing.T, version int) {
	oldCell := fmt.Sprintf("testdata/format-%d.tar.gz", version)
	if binary := os.Getenv("KITELINE_OLD"); binary != "" {
		recordOldCell(t, binary, oldCell)
	}
	c := planOldCell(t)
	runTar(t, "-xzf", oldCell, "-C", c.dir)
	var old testimony
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(c.dir, "testimony"))), &old))
	// The upgrade takes no time, so no token has run out.
	check(os.WriteFile(filepath.Join(c.dir, "seams"),
		must(json.Marshal(node.Seams{WallSkewMS: time.Until(old.Stopped).Milliseconds()})), 0o600))
	c.AdminToken, c.operator = old.Operator, api.NewClient(c.API, old.Operator, nil)

	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	for _, was := range old.Exchanges {
		if now := was.repeat(c); now.Status != was.Status || !includes(now.Answer, was.Answer) {
			t.Errorf("%s %s with key %q got %d %v, and now gets %d %v",
				was.Method, was.Path, was.Key, was.Status, was.Answer, now.Status, now.Answer)
		}
	}
	expectFiles := func() {
		t.Helper()
		for name, want := range old.Files {
			if got := hashOf(download(t, c.Edges[0]+"/live/"+name)); got != want {
				t.Errorf("%s has changed", name)
			}
		}
		for _, id := range old.Deleted {
			c.awaitUnserved(id)
		}
	}
	expectFiles()

	t.Log("the live room goes on, under its old tokens")
	if _, err := c.operator.As(old.Kicked).Change(t.Context(), old.Live, room.Join, 3); err == nil {
		t.Error("the kicked guest has joined again")
	}
	must(c.operator.As(old.Host).Change(t.Context(), old.Live, room.Unmute, 2))
	c.letRun(old.Live, 3)
	c.end(old.Live)

	t.Log("every folder is marked, so that the old binary refuses it, and a restart changes nothing")
	if version >= format.Rolling { // Its format rises only once all nodes have started.
		c.awaitCurrentFormat()
	}
	stopNodes(c.nodes...)
	for _, n := range c.nodes {
		if !bytes.Contains(must(os.ReadFile(filepath.Join(n.dir, node.SuperblockFile))), fmt.Append(nil, `"format":`, format.Version)) {
			t.Errorf("the folder of %s still has the old format", n.name)
		}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	expectFiles()
	c.deleteRecording(old.Archived)
	c.awaitUnserved(old.Archived)
}

func runTar(t *testing.T, args ...string) {
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("tar %s: %v: %s", args, err, out)
	}
}

func hashOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func (e exchange) repeat(c *manualCell) exchange {
	reply := singleTry{method: e.Method, url: c.API[0] + e.Path, token: e.Token, key: e.Key, body: e.Body}.send()
	e.Status, e.Answer = reply.status, nil
	_ = json.Unmarshal([]byte(reply.text), &e.Answer) // What is no JSON compares as nothing.
	return e
}

// passing matches the fields of an answer that are not stored, but are made for each request or follow the nodes.
var passing = regexp.MustCompile(`token$|^(ice_servers|feeds|watch|control|message|disconnected)$`)

// includes reports whether a decoded JSON value has all that an older one had.
func includes(now, was any) bool {
	switch was := was.(type) {
	case map[string]any:
		fields, _ := now.(map[string]any)
		for name, value := range was {
			if !passing.MatchString(name) && !includes(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := now.([]any)
		return slices.EqualFunc(items, was, includes)
	}
	return now == was
}

// recordOldCell makes the archive oldCell. It takes three minutes, most of them until a recording has reached the catalog.
func recordOldCell(t *testing.T, binary, oldCell string) {
	c := planOldCell(t)
	for _, n := range c.nodes {
		n.wrapper = runBinary(binary)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	old := testimony{Operator: token.ForOperator(must(mesh.ReadSecret(c.secretFile())), 24*time.Hour), Files: map[string]string{}}
	remember := func(e exchange) (reply singleReply) {
		if e = e.repeat(c); e.Status >= http.StatusInternalServerError {
			t.Fatalf("%+v", e)
		}
		old.Exchanges = append(old.Exchanges, e)
		check(json.Unmarshal(must(json.Marshal(e.Answer)), &reply))
		return reply
	}
	speaking, hush := context.WithCancel(t.Context())
	defer hush()
	pool := must(speaker.NewPool(feed.Thin, 5))
	speak := func(id room.ID, credential string) room.ID {
		must(c.operator.As(credential).Change(t.Context(), id, room.Join, room.Host))
		config := speaker.Config{Control: slices.Clone(c.API), Token: credential, Room: id, Speaker: room.Host, Profile: feed.Thin, Talking: 1}
		go pool.Speak(speaking, config) //nolint:errcheck // It fails when the room ends.
		eventually(t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(id, "0.m4s")); return ok })
		c.letRun(id, 2)
		return id
	}
	endedRoom := func() room.ID {
		var r api.CreatedRoom
		eventually(t, "a room", func() (ok bool) {
			var err error
			r, err = c.openWithoutID()
			return err == nil
		})
		c.end(speak(r.ID, r.HostToken))
		return r.ID
	}
	deletedRoom := func() {
		id := endedRoom()
		c.deleteRecording(id)
		old.Deleted = append(old.Deleted, id)
	}

	old.Archived = endedRoom()
	deletedRoom()
	time.Sleep(150 * time.Second)
	deletedRoom()
	ended := endedRoom()

	live := remember(exchange{Method: http.MethodPost, Path: "/v1/rooms", Token: old.Operator, Key: "the-show", Body: smallRoom})
	old.Live, old.Host = speak(live.ID, live.HostToken), live.HostToken
	path := "/v1/rooms/" + string(live.ID)
	post := func(route, credential, key, body string) singleReply {
		return remember(exchange{Method: http.MethodPost, Path: path + route, Token: credential, Key: key, Body: body})
	}
	guest, kicked := post("/invitations", old.Host, "invite-2", "").Token, post("/invitations", old.Host, "invite-3", "").Token
	old.Kicked = kicked
	post("/changes", guest, "join-2", `{"op": "join", "name": "Ada"}`)
	post("/changes", old.Host, "mute-2", `{"op": "mute", "speaker": 2}`)
	post("/changes", old.Host, "kick-3", `{"op": "kick", "speaker": 3}`)
	post("/changes", old.Host, "mute-9", `{"op": "mute", "speaker": 9}`)
	post("/asks", live.AudienceToken, "ask", `{"name": "Grace", "secret": "a secret of the viewer's"}`)
	c.letRun(live.ID, 2)
	for _, e := range []exchange{
		{Path: path, Token: guest}, {Path: path, Token: old.Host}, {Path: "/v1/rooms"}, {Path: "/v1/rooms/" + string(ended)},
	} {
		if e.Method = http.MethodGet; e.Token == "" {
			e.Token = old.Operator
		}
		remember(e)
	}
	for _, id := range []room.ID{old.Archived, ended, live.ID} {
		names := []string{"init.mp4", "replay.m3u8", "recording.mp4"}
		if id == live.ID {
			names = names[:1]
		}
		for n := range c.announced(id) {
			names = append(names, fmt.Sprint(n, ".m4s"))
		}
		for _, name := range names {
			old.Files[strings.TrimPrefix(c.file(id, name), c.Edges[0]+"/live/")] = hashOf(download(t, c.file(id, name)))
		}
	}

	stopNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	stopNodes(c.ofRole(ledger.Store)...)
	stopNodes(c.ofRole(ledger.Control)...)
	old.Stopped = time.Now()
	check(os.WriteFile(filepath.Join(c.dir, "testimony"), must(json.MarshalIndent(old, "", "\t")), 0o600))
	runTar(t, "-czf", oldCell, "--owner=0", "--group=0", "--exclude=reserve", "--exclude=tls",
		"--exclude=*.tmp", "--exclude=*.log", "--exclude=cluster.json", "-C", c.dir, ".")
}
