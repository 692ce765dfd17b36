package e2e

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// downloadTracks downloads a speaker's saved track as the operator would. A change of codecs, or a skip, adds a file.
func (c *cell) downloadTracks(id room.ID, who room.Speaker) (listed []api.Track, files [][]byte) {
	c.t.Helper()
	var tracks []api.Track
	eventually(c.t, "the list of tracks", func() bool {
		var err error
		tracks, err = c.operator.Tracks(c.t.Context(), id)
		return succeeded(err)
	})
	for _, t := range tracks {
		if t.Speaker == who {
			body := must(c.operator.OpenTrack(c.t.Context(), id, t.Name))
			listed, files = append(listed, t), append(files, must(io.ReadAll(body)))
			check(body.Close())
		}
	}
	return listed, files
}

func (c *cell) trackFiles(id room.ID, who room.Speaker) [][]byte {
	c.t.Helper()
	_, files := c.downloadTracks(id, who)
	return files
}

// savedTrack returns the frames in a speaker's saved track. Those of a skip are inserted at its place.
func (c *cell) savedTrack(id room.ID, who room.Speaker) (frames []track.Frame) {
	c.t.Helper()
	listed, files := c.downloadTracks(id, who)
	for i, file := range files {
		more, at := must(track.Parse(bytes.NewReader(file))), len(frames)
		if place := time.Duration(listed[i].From * float64(time.Second)); listed[i].Skipped != nil {
			for j := range more {
				more[j].At = place
			}
			for at > 0 && frames[at-1].At >= place {
				at--
			}
		}
		frames = slices.Insert(frames, at, more...)
	}
	return frames
}

// savedFrameTags returns the frame tags of a synthetic speaker's saved audio and video.
func (c *cell) savedFrameTags(id room.ID, who room.Speaker) (frameTags [media.Kinds][]synthetic.FrameTag) {
	c.t.Helper()
	for _, f := range c.savedTrack(id, who) {
		if f.Codec == media.H264 {
			if shot, ok := synthetic.ReadSavedShot(f.Data); ok {
				frameTags[media.Video] = append(frameTags[media.Video], shot.FrameTag)
			}
		} else if frameTag, ok := synthetic.ReadSound(f.Data); ok {
			frameTags[media.Audio] = append(frameTags[media.Audio], frameTag)
		}
	}
	return frameTags
}

// loudSteps has FFmpeg decode a file, and reports for each 20 ms of it whether there is sound.
func loudSteps(t *testing.T, file []byte) (loud []bool) {
	t.Helper()
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -i - -vn -ac 1 -ar 8000 -f s16le -")...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(file), t.Output()
	for step := range slices.Chunk(must(cmd.Output()), 320) {
		var peak int16
		for sample := range slices.Chunk(step, 2) {
			peak = max(peak, int16(binary.LittleEndian.Uint16(sample)))
		}
		loud = append(loud, peak > 1000)
	}
	return loud
}

// openWholeShow opens a room with whole tracks, in which one guest talks.
func (c *cell) openWholeShow() (r api.CreatedRoom, guest api.Invitation) {
	eventually(c.t, "a room to be admitted", func() bool {
		ask := api.NewRoom{Engine: room.Synthetic, Profile: feed.Standard, Speakers: 2, WholeTracks: true}
		r, _ = c.operator.In(api.OwnCell).CreateRoom(c.t.Context(), ask)
		return r.ID != ""
	})
	guest = c.seatNewGuest(r.ID)
	c.talkAs(r.ID, guest)
	c.awaitSaved(r.ID, guest.Speaker, time.Now().Add(2*time.Second))
	return r, guest
}

// awaitSaved waits until a synthetic speaker's track has audio and video from after a time.
func (c *cell) awaitSaved(id room.ID, who room.Speaker, after time.Time) {
	c.t.Helper()
	eventually(c.t, "the speaker's track to grow", func() bool {
		frameTags, later := c.savedFrameTags(id, who), func(s synthetic.FrameTag) bool { return s.Captured > after.UnixNano() }
		return slices.ContainsFunc(frameTags[media.Audio], later) && slices.ContainsFunc(frameTags[media.Video], later)
	})
}

//e2e:shared 2
func TestOnlyTheHostAndTheOperatorGetTracksThroughAnyCell(t *testing.T) {
	t.Parallel()
	home, other := startService(t)
	r, guest := home.openWholeShow()
	stranger := home.openRoomOfThree(room.Synthetic)
	viewer := must(home.operator.UserToken(t.Context(), r.ID, room.User{ID: "ann"})).Token
	const name = "2-pcmu-h264.mkv"
	for _, c := range []*manualCell{home, other} {
		list := fmt.Sprintf("%s/v1/rooms/%s/tracks", c.API[0], r.ID)
		for credential, want := range map[string]int{
			c.AdminToken: 200, r.HostToken: 200, guest.Token: 403, r.AudienceToken: 403, viewer: 403, stranger.HostToken: 403, "": 401, "x": 401,
		} {
			for _, url := range []string{list, list + "/" + name} {
				if status, answer := request(t, http.MethodGet, url, credential, ""); status != want {
					t.Errorf("GET %s with the token %q: %d %.200s, want %d", url, credential, status, answer, want)
				}
			}
		}
		if _, file := request(t, http.MethodGet, list+"/"+name, r.HostToken, ""); len(must(track.Parse(bytes.NewReader(file)))) < 50 {
			t.Errorf("the file through %s has only %d bytes", c.API[0], len(file))
		}
		for _, url := range []string{list + "/9-pcmu.mkv", list + "/2", c.API[0] + "/v1/rooms/none/tracks", c.file(r.ID, name)} {
			if status, answer := request(t, http.MethodGet, url, c.AdminToken, ""); status != http.StatusNotFound {
				t.Errorf("GET %s: %d %.200s", url, status, answer)
			}
		}
	}
	if tracks, err := home.operator.As(stranger.HostToken).Tracks(t.Context(), stranger.ID); err != nil || tracks == nil || len(tracks) > 0 {
		t.Errorf("an empty room has the tracks %#v: %v", tracks, err)
	}
	if spec := download(t, home.API[0]+"/openapi.json"); !bytes.Contains(spec, []byte(`"/v1/rooms/{room}/tracks/{name}"`)) {
		t.Error("the API's description lacks the download")
	}
	var reader synthetic.Reader // It accepts no byte beside those of the mix.
	for _, part := range synthetic.Split(slices.Concat(home.announced(r.ID)...)) {
		must(reader.Read(part))
	}
}

//e2e:shared 2
func TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording(t *testing.T) {
	t.Parallel()
	c := startOpenManualCell(t, ledger.Mixer)
	r, guest := c.openWholeShow()
	change := func(op room.Op) (asked, acknowledged int64) {
		asked = time.Now().UnixNano()
		must(c.operator.Change(t.Context(), r.ID, op, guest.Speaker))
		return asked, time.Now().UnixNano()
	}
	killNodes(c.node(must(c.operator.Room(t.Context(), r.ID)).Mixer))
	c.awaitSaved(r.ID, guest.Speaker, time.Now().Add(time.Second))
	_, muted := change(room.Mute)
	time.Sleep(time.Second)
	unmuted, _ := change(room.Unmute)
	c.awaitSaved(r.ID, guest.Speaker, time.Now().Add(time.Second))
	_, kicked := change(room.Kick)
	c.letRun(r.ID, 2)
	c.end(r.ID)
	c.checkRecording(r.ID, len(c.announced(r.ID)))

	for kind, frameTags := range c.savedFrameTags(r.ID, guest.Speaker) {
		for i, s := range frameTags {
			if muted <= s.Captured && s.Captured < unmuted || kicked <= s.Captured {
				t.Fatalf("%v frame %d is from off air: %v after the mute, %v after the unmute and %v after the kick", media.Kind(kind), s.Index,
					time.Duration(s.Captured-muted), time.Duration(s.Captured-unmuted), time.Duration(s.Captured-kicked))
			}
			if before := frameTags[max(0, i-1)]; i > 0 && s.Index != before.Index+1 && (s.Captured < muted) == (before.Captured < muted) {
				t.Errorf("the %v goes from frame %d to %d", media.Kind(kind), before.Index, s.Index)
			}
		}
	}
	dir, name := t.TempDir(), "2-pcmu-h264.mkv"
	path := filepath.Join(dir, string(r.ID)+"-"+name)
	c.expectVerb("track list "+string(r.ID), name, false)
	c.expectVerb(fmt.Sprint("track download ", r.ID, " 3-opus.mkv --into ", dir), "has no track", true)
	c.expectVerb(fmt.Sprint("track download ", r.ID, " --token ", r.HostToken, " --into ", dir), path, false)
	// The frames keep their own times. FFmpeg would round them to a rate that it guesses, and complain if two then met.
	play := exec.Command("ffmpeg", "-v", "error", "-i", path, "-fps_mode", "passthrough", "-enc_time_base:v", "1:1000", "-f", "null", "-")
	if log, err := play.CombinedOutput(); err != nil || len(log) > 0 {
		t.Errorf("FFmpeg does not play the file: %v\n%s", err, log)
	}

	controls := c.ofRole(ledger.Control)
	wipeNodes(controls...)
	startNodes(controls...)
	must(c.recover())
	awaitReady(controls...)
	if files := c.trackFiles(r.ID, guest.Speaker); len(files) != 1 || !bytes.Equal(files[0], must(os.ReadFile(path))) {
		t.Error("the track is another after a recovery")
	}
	eventually(t, "the deletion", func() bool { _, err := c.operator.DeleteRecording(t.Context(), r.ID); return succeeded(err) })
	c.expectVerb("track list "+string(r.ID), "no recording", true)
	c.expectVerb(fmt.Sprint("track download ", r.ID, " ", name, " --into ", dir), "no recording", true)
}

// A Chromium holds a tone. For 8 s its uplink carries a quarter of what it was sending, behind a queue of 1 s.
//
//e2e:cores 4
func TestSpeechThatANarrowedUplinkDelaysIsInTheFeedOrTheSpeakersTrack(t *testing.T) {
	c := startOpenCell(t)
	r := c.openRoomOfThree(room.Real)
	var sent, bytesPerSecond, droppedAudio int
	var free time.Time     // when the queue will be empty
	var spoken []time.Time // when the browser sent each packet of audio
	n := c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1)
	n.uplink = func(datagram []byte, sentAt time.Time) (queued time.Duration, passes bool) {
		const opus, redundant = 111, 63 // Chromium's payload types
		isAudio := datagram[0]>>6 == 2 && (datagram[1]&0x7F == opus || datagram[1]&0x7F == redundant)
		if isAudio {
			spoken = append(spoken, sentAt)
		}
		if sent += len(datagram); bytesPerSecond == 0 {
			return max(0, free.Sub(sentAt)), true
		}
		if queued = max(0, free.Sub(sentAt)) + time.Duration(len(datagram))*time.Second/time.Duration(bytesPerSecond); queued > time.Second {
			if isAudio {
				droppedAudio++
			}
			return 0, false
		}
		free = sentAt.Add(queued)
		return queued, true
	}
	locked := func(f func()) { n.mu.Lock(); defer n.mu.Unlock(); f() }
	eval[any](c.through(n, false), noisyCamera+`
		const sound = new AudioContext(), tone = new OscillatorNode(sound), microphone = sound.createMediaStreamDestination();
		tone.connect(new GainNode(sound, {gain: 0.3})).connect(microphone);
		tone.start();
		setInterval(() => { tone.frequency.value = 300 + 500 * Math.random(); }, 100); // Opus takes a steady tone for silence.
		const {Control, Speaker} = await import(%q);
		await new Speaker(new Control(%s, %q), new MediaStream([...microphone.stream.getTracks(), ...media.getVideoTracks()])).join();`,
		c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), r.HostToken)
	time.Sleep(4 * time.Second)
	locked(func() { sent = 0 })
	time.Sleep(2 * time.Second)
	from, _ := c.segments(r.ID)
	locked(func() { bytesPerSecond = sent / 2 / 4 })
	time.Sleep(8 * time.Second)
	locked(func() { bytesPerSecond = 0 })
	c.letRun(r.ID, 3)
	to, _ := c.segments(r.ID)
	c.letRun(r.ID, 2)

	inFeed := loudSteps(t, download(t, c.file(r.ID, "recording.mp4")))
	var inTrack []bool
	if files := c.trackFiles(r.ID, room.Host); len(files) > 0 { // There is none if nothing came too late for the feed.
		inTrack = loudSteps(t, files[0])
	}
	const step = 20 * time.Millisecond
	var unmixed, lost, dropped time.Duration
	for i := from * 50; i < to*50; i++ {
		if !inFeed[i] {
			if unmixed += step; i >= len(inTrack) || !inTrack[i] {
				lost += step
			}
		}
	}
	opening := feedBegan(&manualCell{cell: c}, r.ID)
	began, ended := opening.Add(time.Duration(from)*time.Second), opening.Add(time.Duration(to)*time.Second)
	unsent := ended.Sub(began)
	locked(func() {
		dropped = time.Duration(droppedAudio) * step
		for _, at := range spoken {
			if at.After(began) && at.Before(ended) {
				unsent -= step
			}
		}
	})
	t.Logf("the browser did not send %v of speech, and the link dropped %v; the feed lacks %v, of which the track lacks %v",
		unsent, dropped, unmixed, lost)
	if unspoken := min(unsent, stolenBetween(began, ended)); unspoken > 0 { // A browser makes no sound while it lacks CPU.
		lateByTheHost(t).Errorf("the browser made %v less sound", unspoken)
		unmixed, lost = unmixed-unspoken, lost-unspoken
	}
	if lost > dropped+10*step {
		t.Errorf("%v of speech is in neither the feed nor the track, and the link dropped only %v", lost, dropped)
	}
	if unmixed > 4*time.Second { // It is about 1 s on a quiet machine, and 7 s if the video does not give way.
		t.Errorf("the feed lacks %v of speech", unmixed)
	}
}

// The camera shares the feed with another, so its tile needs only a smaller layer.
//
//e2e:cores 4
func TestAWholeTrackHasTheBestSimulcastLayer(t *testing.T) {
	c := startOpenCell(t)
	r := c.createRoom(api.NewRoom{WholeTracks: true})
	c.join(must(c.operator.Invite(t.Context(), r.ID)).Token)
	eval[any](openBrowser(t, c.API[0]+"/openapi.json"), stripedCamera+`
		const {Control, Speaker} = await import(%q);
		await new Speaker(new Control(%s, %q), media).join();`, c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), r.HostToken)
	eventually(t, "the track to end with 30 pictures of 720 lines", func() bool {
		time.Sleep(time.Second)
		files := c.trackFiles(r.ID, room.Host)
		if len(files) == 0 {
			return false
		}
		probe := exec.Command("ffprobe", strings.Fields("-v error -select_streams v -show_entries frame=height -of default=nw=1:nk=1 -")...)
		probe.Stdin, probe.Stderr = bytes.NewReader(files[0]), t.Output()
		return bytes.HasSuffix(must(probe.Output()), bytes.Repeat([]byte("720\n"), 30))
	})
}
