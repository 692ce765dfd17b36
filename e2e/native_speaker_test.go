package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

const nativeSpeaker = "testdata/phone"

// A nativeReport is the state of a speaker that has only what React Native has. See testdata/phone/phone.mjs.
type nativeReport struct {
	Relay        string
	Energy       float64 // of the audio that the present connection has played
	Frames, Sent int     // the frames that it has decoded, and the packets that it has sent
	Muted        bool
	Playing      int   // the audio tracks that are enabled, on all connections
	SilentSince  int64 // in Unix milliseconds, since when none has been
}

//e2e:cores 3
func TestChromiumTalksWithOnlyWhatReactNativeHas(t *testing.T) {
	talkWithNativeSpeaker(t, func(c *cell, token string) func() nativeReport {
		b := openBrowser(t, c.API[0]+"/openapi.json")
		eval[any](b, `
			const {join, narrow} = await import(URL.createObjectURL(new Blob([%s], {type: "text/javascript"})));
			const media = await navigator.mediaDevices.getUserMedia({audio: true, video: {width: 320, height: 180, frameRate: 15}});
			const [silence] = (await navigator.mediaDevices.getUserMedia({audio: true})).getTracks();
			const platform = {RTCPeerConnection, RTCRtpReceiver, MediaStream, silence};
			narrow(window);
			const client = await import(%q);
			Object.assign(window, await join(client, new client.Control(%s, %q), media, platform));
			const video = document.body.appendChild(Object.assign(document.createElement("video"), {autoplay: true}));
			speaker.on("change", () => {
				const stream = speaker.seats.find(({self}) => !self)?.stream ?? null;
				if (video.srcObject !== stream) video.srcObject = stream;
			});`, must(json.Marshal(string(must(os.ReadFile(nativeSpeaker+"/phone.mjs"))))),
			c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(c.API)), token)
		return func() nativeReport { return eval[nativeReport](b, "return report()") }
	})
}

//e2e:cores 3
func TestASpeakerUnderNodeTalksWithChromium(t *testing.T) {
	talkWithNativeSpeaker(t, func(c *cell, token string) func() nativeReport {
		cmd := exec.CommandContext(t.Context(), "node", append([]string{nativeSpeaker + "/node.mjs", token}, c.API...)...)
		cmd.Stderr = t.Output()
		reports := json.NewDecoder(must(cmd.StdoutPipe()))
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = cmd.Wait() })
		var latest atomic.Value
		latest.Store(nativeReport{})
		go func() {
			for r := (nativeReport{}); reports.Decode(&r) == nil; r = (nativeReport{}) {
				latest.Store(r)
			}
		}()
		return func() nativeReport { return latest.Load().(nativeReport) }
	})
}

// talkWithNativeSpeaker takes a native speaker and an ordinary Chromium through a relay's death, a mute and Chromium's kick.
func talkWithNativeSpeaker(t *testing.T, join func(c *cell, token string) (report func() nativeReport)) {
	c := startOpenCell(t)
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic}).ID
	native, guest := must(c.operator.Invite(t.Context(), id)), must(c.operator.Invite(t.Context(), id))
	report := join(c, native.Token) // It plays a later guest only once it has checked that its relay knows of them.
	b := c.join(guest.Token)
	defer func() {
		if t.Failed() {
			t.Logf("the native speaker's last report: %+v", report())
		}
	}()

	// The counters are those of one connection, so they start again whenever a speaker moves.
	bothHearAndSee := func(dead string) {
		var before nativeReport
		eventually(t, "the native speaker to hear and see Chromium", func() bool {
			now := report()
			if now.Relay != before.Relay {
				before = now
			}
			return now.Relay != "" && now.Relay != dead && now.Playing == 1 && now.Energy > before.Energy+0.001 && now.Frames > before.Frames+5
		})
		eval[any](b, `window.before = {}`)
		b.until(`await (async () => {
			const [[audio], [video], {relay}] = [await inbound("audio"), await inbound("video"), speaker];
			const now = {relay, energy: audio.totalAudioEnergy, frames: video.framesDecoded};
			if (relay !== before.relay) before = now;
			return relay !== %q && now.energy > before.energy + 0.001 && now.frames > before.frames + 5;
		})()`, dead)
	}
	bothHearAndSee("")
	dead := report().Relay
	c.kill(dead)
	bothHearAndSee(dead)

	must(c.operator.Change(t.Context(), id, room.Mute, native.Speaker))
	eventually(t, "the mute", func() bool { return report().Muted })
	muted := report()
	eventually(t, "silence to be sent, which failover needs", func() bool {
		now := report()
		if now.Relay != muted.Relay {
			muted = now
		}
		return now.Sent > muted.Sent+50
	})
	must(c.operator.Change(t.Context(), id, room.Unmute, native.Speaker))
	bothHearAndSee(dead)

	kicked := time.Now()
	must(c.operator.Change(t.Context(), id, room.Kick, guest.Speaker))
	eventually(t, "the kicked guest's track to be disabled", func() bool { r := report(); return r.Playing == 0 && r.SilentSince > 0 })
	took := time.UnixMilli(report().SilentSince).Sub(kicked)
	if t.Logf("the guest fell silent %v after the kick was asked for", took); took > time.Second {
		t.Error("want at most 1 s")
	}
}
