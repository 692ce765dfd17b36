package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	public "kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	feedplayer "kiteline.dev/kiteline/player"
	"kiteline.dev/kiteline/speaker"
)

// exampleFiles is the manual's command for the example's media.
const exampleFiles = `ffmpeg -v error -f lavfi -i testsrc2=d=5 -f lavfi -i sine=d=5 \
	-map 0 -tune zerolatency -g 25 -aud 1 video.h264 -map 1 -c:a libopus -page_duration 20000 audio.ogg`

func runScript(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "sh", "-ec", script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = dir, append(os.Environ(), env...), time.Second
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v\n%s", script, err, out)
	}
	return string(out)
}

// commitWorkingTree makes a bare repository whose branch main has the working tree.
func commitWorkingTree(t *testing.T, repository string) {
	t.Helper()
	runScript(t, "..", `git init -q --bare -b main "$REPOSITORY"
		export GIT_DIR="$REPOSITORY" GIT_WORK_TREE=.
		git add -A && git -c user.name=test -c user.email=test@localhost commit -qm all`, "REPOSITORY="+repository, "GIT_CONFIG_GLOBAL=/dev/null")
}

// requireFromGit starts a module that takes ours from $REPOSITORY, as the manual says.
const requireFromGit = `export GOPROXY="file://$(go env GOMODCACHE)/cache/download" GOFLAGS="$(go env GOFLAGS) -modcacherw"
	export GOMODCACHE="$PWD/.modules" GIT_CONFIG_GLOBAL="$PWD/.gitconfig" GOSUMDB=off CGO_ENABLED=0
	git config --global protocol.allow never && git config --global protocol.file.allow always

	git config --global "url.file://$REPOSITORY.insteadOf" https://kiteline.dev/kiteline
	export GOPRIVATE=kiteline.dev
	go mod init example.com/show
	go mod edit -require kiteline.dev/kiteline@v0.0.0 -replace kiteline.dev/kiteline=kiteline.dev/kiteline.git@main`

// buildOutside copies an example's files to a new folder, and builds ./show there with our module from a Git URL.
//
// The repository is made from the working tree, whatever its history. The example has a module cache of its own,
// which gets the other modules from ours, so nothing needs the network.
func buildOutside(t *testing.T, files string) string {
	t.Helper()
	project, repository := t.TempDir(), t.TempDir()
	commitWorkingTree(t, repository)
	runScript(t, "..", `cp -r $FILES go.sum "$PROJECT"`, "FILES="+files, "PROJECT="+project)
	imports := runScript(t, project, requireFromGit+`
		go build -mod=mod -o show
		go list -deps`, "REPOSITORY="+repository)
	if strings.Contains(imports, "etcd") || strings.Contains(imports, "grpc") {
		t.Errorf("the example compiles the servers' libraries:\n%s", imports)
	}
	return project
}

//e2e:cores 3
func TestTheGoExampleIsBuiltFromAGitURLAndRunsAShow(t *testing.T) {
	project := buildOutside(t, "example/*.go")
	runScript(t, project, exampleFiles)

	c := planCell(t)
	listen := fmt.Sprint("127.0.0.1:", c.port+portsPerNode*len(c.nodes))
	c.flagControl("--admission=off", "--webhook", "http://"+listen)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	// The example starts once the cell takes real rooms.
	c.createRoom(public.NewRoom{Speakers: 1, Ladder: smallLadder})
	printed := runScript(t, project,
		fmt.Sprintf("exec ./show -api %s -secret-file %s -listen %s", strings.Join(c.API, ","), c.secretFile(), listen))
	t.Log(printed)
	for _, want := range []string{"webhook: join Ann", `got \d\d+ pictures and \d\d+ packets`, "saved show.mp4"} {
		if !regexp.MustCompile(want).MatchString(printed) {
			t.Errorf("the example has not printed %q", want)
		}
	}
	if sound := ffmpeg(t, filepath.Join(project, "show.mp4"), "-vn", "-f", "u8"); slices.Max(sound) < 128+5 {
		t.Error("the feed that the viewer saved is silent")
	}
}

var smallLadder = public.Ladder{{Width: 320, Height: 180, FrameRate: 15, BitRate: 200_000}}

// sendLoop sends a file's frames over and over, and Opus's silence, until the speaker stops. Only its first frame is a keyframe.
func sendLoop(s *speaker.Speaker, frames [][]byte) {
	for start, i, next := time.Now(), 0, 0; s.Err() == nil; i++ {
		at := time.Duration(i) * 20 * time.Millisecond
		time.Sleep(time.Until(start.Add(at)))
		if _ = s.WriteAudio([]byte{0xf8, 0xff, 0xfe}, at); i%2 != 0 {
			continue
		}
		if s.KeyframeWanted() {
			next = 0
		}
		_ = s.WriteVideo(frames[next%len(frames)][1:], at)
		next++
	}
}

//e2e:cores 3
func TestTheGoSpeakerAndPlayerOutliveARelayAnEdgeAndAToken(t *testing.T) {
	film := ffmpegFrom(t, nil,
		strings.Fields("-f lavfi -i testsrc2=d=90:s=160x90 -preset ultrafast -tune zerolatency -g 9999 -aud 1 -f h264")...)
	c, ctx := startOpenManualCell(t, ledger.Relay, ledger.Edge), t.Context()
	backend := must(public.NewClient(c.API, c.AdminToken, nil))
	r := c.createRoom(public.NewRoom{Speakers: 2, Private: true, Ladder: smallLadder})
	invitation := must(backend.Invite(ctx, r.ID, public.InvitationRequest{}))
	host := must(speaker.Join(ctx, speaker.Config{Control: c.API, Token: r.HostToken}))
	go sendLoop(host, bytes.Split(film, []byte{0, 0, 0, 1, 9})[1:])
	guest := must(speaker.Join(ctx, speaker.Config{Control: c.API, Token: invitation.Token, Listen: true}))

	var clients sync.WaitGroup
	var seen, saved []byte
	var pictures, sounds, parts, messages, tokens atomic.Int64
	clients.Go(func() {
		for f := range guest.Frames() {
			switch {
			case f.Speaker != room.Host:
			case f.Codec == speaker.H264:
				seen = append(seen, f.Data...)
				pictures.Add(1)
			case f.Codec == speaker.Opus:
				sounds.Add(1)
			}
		}
	})
	renew := func(ctx context.Context) ([]string, error) {
		tokens.Add(1)
		token, err := backend.ViewerToken(ctx, r.ID, public.ViewerRequest{TTLS: 3})
		return token.Feeds, err
	}
	feed, stopped := must(feedplayer.Open(ctx, feedplayer.Config{Feeds: must(renew(ctx)), Renew: renew, FromStart: true})), error(nil)
	clients.Go(func() {
		for part := (feedplayer.Part{Data: feed.Init()}); stopped == nil; part, stopped = feed.Next(ctx) {
			saved = append(saved, part.Data...)
			if parts.Add(1); slices.ContainsFunc(part.Events, func(e feedplayer.Event) bool { return e.Data == "hello" }) {
				messages.Add(1)
			}
		}
	})
	goesOn := func(when string) {
		t.Helper()
		p, s, f := pictures.Load(), sounds.Load(), parts.Load()
		eventually(t, "the guest to see "+when, func() bool { return pictures.Load() > p+50 })
		eventually(t, "the guest to hear "+when, func() bool { return sounds.Load() > s+100 })
		eventually(t, "the feed "+when, func() bool { return parts.Load() > f+4 })
	}
	goesOn("at first")
	killNodes(c.node(await(t, "the room", func() (public.RoomDetail, error) { return backend.Room(ctx, r.ID) }).Relay), c.node("edge-0"))
	goesOn("after a relay and an edge have died")
	startNodes(c.node("edge-0"))
	awaitReady(c.node("edge-0"))
	given := tokens.Load()
	eventually(t, "new tokens", func() bool { return tokens.Load() > given+1 })
	killNodes(c.node("edge-1"))
	must(backend.SendMessage(ctx, r.ID, "hello"))
	goesOn("after the other edge has died")
	eventually(t, "the message", func() bool { return messages.Load() == 1 })

	must(backend.Change(ctx, r.ID, public.SeatChange{Op: public.Kick, Speaker: invitation.Speaker}))
	eventually(t, "the guest to be told", func() bool { return guest.Err() != nil })
	must(backend.EndRoom(ctx, r.ID))
	eventually(t, "the host to be told", func() bool { return host.Err() != nil })
	clients.Wait()
	if public.CodeOf(guest.Err()) != public.NotInvited || public.CodeOf(host.Err()) != public.Ended || !errors.Is(stopped, io.EOF) {
		t.Errorf("the guest stopped with %v, the host with %v, and the player with %v", guest.Err(), host.Err(), stopped)
	}
	decoded := ffmpegFrom(t, seen, strings.Fields("-err_detect explode -f h264 -i - -fps_mode passthrough -f framecrc")...)
	if n := bytes.Count(decoded, []byte("\n0,")); int64(n) != pictures.Load() {
		t.Errorf("%d of the guest's %d pictures decode", n, pictures.Load())
	}
	folder := strings.TrimSuffix(strings.Replace(c.admitViewer(r.ID, 0).Feed, c.Edges[1], c.Edges[0], 1), "main.m3u8")
	whole := download(t, folder+"init.mp4")
	for n := range nextPart(t, folder).Segment() {
		whole = append(whole, download(t, fmt.Sprint(folder, n, ".m4s"))...)
	}
	if !bytes.Equal(saved, whole) {
		t.Errorf("the player's %d bytes are not the feed's %d", len(saved), len(whole))
	}
}

//e2e:cores 2
func TestAGoSpeakerStopsSoonAfterAnotherClientHasTakenItsSeat(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.createRoom(public.NewRoom{Speakers: 1, Ladder: smallLadder})
	config, host := speaker.Config{Control: c.API, Token: r.HostToken, Name: "Old"}, c.operator.As(r.HostToken)
	first := must(speaker.Join(t.Context(), config))
	must(host.Change(t.Context(), r.ID, room.VideoOff, room.Host))
	must(host.Change(t.Context(), r.ID, room.MicOff, room.Host))
	time.Sleep(time.Second) // A relay tells the younger client by its age.
	config.Name = "New"
	second := must(speaker.Join(t.Context(), config))
	defer func() { _ = second.Leave(t.Context()) }()
	if seat := c.seatsOf(r.ID).Seat[0]; seat.Devices != (room.Devices{}) || seat.Name != "New" {
		t.Errorf("the second speaker has the seat %+v", seat)
	}
	select {
	case <-first.Done():
	case <-time.After(7 * time.Second):
	}
	if api.CodeOf(first.Err()) != api.Seated || second.Err() != nil {
		t.Errorf("the first speaker has %v, and the second %v", first.Err(), second.Err())
	}
}

// withoutOffers carries the requests of a client that gives up at its first offer.
type withoutOffers struct{ giveUp context.CancelFunc }

func (w withoutOffers) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasSuffix(r.URL.Path, "/offers") {
		w.giveUp()
		return nil, context.Canceled
	}
	return http.DefaultTransport.RoundTrip(r)
}

//e2e:shared 2
func TestAGoSpeakersLeaveFreesItsSeatAfterAnotherClientsFailedJoin(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	r := c.createRoom(public.NewRoom{Speakers: 1, Ladder: smallLadder})
	first := must(speaker.Join(t.Context(), speaker.Config{Control: c.API, Token: r.HostToken}))
	joining, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	blocked := speaker.Config{Control: c.API, Token: r.HostToken, HTTP: &http.Client{Transport: withoutOffers{giveUp}}}
	if _, err := speaker.Join(joining, blocked); !errors.Is(err, context.Canceled) {
		t.Fatalf("the second join returned %v", err)
	}
	if err := errors.Join(first.Err(), first.Leave(t.Context())); err != nil {
		t.Fatal(err)
	}
	if state := must(c.operator.Room(t.Context(), r.ID)).State; state.Find(room.Host) >= 0 {
		t.Errorf("the speaker has left, and still has a seat")
	}
}
