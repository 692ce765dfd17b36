package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	saved "kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A waking is a browser that is about to be suspended, and the audio of it that a mixer gets.
type waking struct {
	*cell
	guest *guest
	got   []heardAudio
}

type heardAudio struct {
	trunk.Packet
	captured, delivered clock.Time
}

func newWaking(t *testing.T) *waking {
	c, g := withoutRTCP(t, false, clean)
	w, e := &waking{cell: c, guest: g}, g.ends[primary]
	g.onReportRequest = func() {
		e.send(e.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()})))
	}
	c.relays[primary].testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			if p.Capture = p.Capture.Add(-roomLead); run.Speaker == g.id && !p.Video {
				w.got = append(w.got, heardAudio{p, readFrameTag(p.Payload).Captured, c.now})
			}
		}
	}
	c.run(5 * time.Second)
	return w
}

func (w *waking) sleep(d time.Duration) {
	g, e := w.guest, w.guest.active
	g.active, g.noRTCP, g.up.loss = nil, false, 1
	w.run(d)
	g.active, g.noRTCP, g.up.loss, g.slept = e, true, 0, d
}

// hold runs for a time, whose packets come in a burst at the end of the sleep that follows.
func (w *waking) hold(d, sleep time.Duration) {
	for end := w.now.Add(d); w.now < end; w.run(ms) {
		w.guest.up.delay = end.Sub(w.now) + sleep + clean.delay
	}
	w.guest.up.delay = clean.delay
}

// mixed returns how far from its capture a mixer places each packet that it does not leave out, if it does so a time after that capture.
func (w *waking) mixed(after time.Duration) map[clock.Time]time.Duration {
	off := map[clock.Time]time.Duration{}
	for i, p := range w.got {
		for i+1 < len(w.got) && w.got[i+1].delivered <= p.captured.Add(after) {
			i++
		}
		by := func(q heardAudio) capture.Bounds {
			return q.After(time.Duration(p.Time-q.Time) * time.Second / time.Duration(p.AudioRate()))
		}
		placed := new(capture.Estimator).Place(p.Bounds, by(w.got[i]), 280*ms)
		if next := slices.IndexFunc(w.got[:i+1], func(q heardAudio) bool { return q.Seq > p.Seq && !q.MayBeFresh }); p.MayBeFresh && next >= 0 {
			placed = capture.Refresh(placed, by(w.got[next]))
		}
		if !placed.Unbounded && p.captured.Sub(placed.Capture) < time.Second {
			off[p.captured] = placed.Capture.Sub(p.captured).Abs()
		}
	}
	return off
}

// unmixedOnWaking returns for how long after a sleep the audio is left out or misplaced.
// A part is cut from 340 to 840 ms after a packet's capture.
func unmixedOnWaking(t *testing.T, sleep time.Duration) (lost time.Duration) {
	w := newWaking(t)
	w.sleep(sleep)
	woke := w.now
	w.run(6 * time.Second)
	mixed := w.mixed(400 * ms)
	for id, captured := range w.guest.captured {
		if off, ok := mixed[captured]; !id.video && w.now.Sub(captured) > 200*ms && (!ok || off > 20*ms) {
			lost = max(lost, captured.Sub(woke))
		}
	}
	return lost
}

func TestABrowserThatWakesLosesOnlyTwoPackets(t *testing.T) {
	for _, sleep := range []time.Duration{2 * time.Second, 7 * time.Second} {
		if lost := unmixedOnWaking(t, sleep); lost > 40*ms {
			t.Errorf("after a sleep of %v, %v of audio is left out or misplaced", sleep, lost)
		}
	}
}

// The first packets may as well be the last from before the sleep, so the mix leaves them out, and the track has them there.
func TestABrowsersFirstWordAfterItWakesIsMixedOrInItsTrack(t *testing.T) {
	expectKeptOnWaking(t, 500*ms, 40*ms, t.Errorf)
	expectKeptOnWaking(t, 7*time.Second, 40*ms, t.Errorf)
}

func TestABrowsersFirstWordAfterItWakesIsPlaced(t *testing.T) {
	bug := knownbug.Expect(t, "The first 40 ms of speech after a browser wakes are saved before its sleep")
	expectKeptOnWaking(t, 7*time.Second, -1, bug.Errorf)
}

// kept returns how far from its capture each packet is placed, in the mix or else in the track.
func (w *waking) kept() map[clock.Time]time.Duration {
	keeper, cut := new(leftover.Keeper), leftover.Cut{Now: w.now, Passed: w.now}
	seats := room.Seats{Version: 1, Seat: [room.MaxSeats]room.Seat{{Speaker: w.guest.id, Since: 1}}}
	keeper.Policy.NoQuarantine = true // Only a track counts.
	keeper.Seat(w.now, &seats)
	kept, stream := w.mixed(400*ms), trunk.NewStream(1, 1)
	for _, p := range w.got {
		keeper.Receive(trunk.Run{Speaker: w.guest.id, Stream: stream, Records: p.Append(nil)})
		if p.delivered.Sub(p.captured) > time.Second {
			delete(kept, p.captured) // Its part has been cut.
		}
		if _, mixed := kept[p.captured]; mixed {
			cut.Mixed = append(cut.Mixed, leftover.Receipt{Flow: leftover.Flow{Stream: stream}, Seq: p.Seq})
		}
	}
	for _, chunk := range keeper.Cut(cut).Chunks {
		packets, _ := saved.Decode(chunk.Data)
		for _, p := range packets {
			captured := readFrameTag(p.Payload).Captured
			kept[captured] = p.Capture.Sub(captured).Abs()
		}
	}
	return kept
}

// expectKeptOnWaking reports the audio after a sleep that is lost or misplaced. That of a doubtful time at first may be one sleep early.
func expectKeptOnWaking(t *testing.T, sleep, doubtful time.Duration, errorf func(string, ...any)) {
	w := newWaking(t)
	w.sleep(sleep)
	woke := w.now
	w.run(6 * time.Second)
	kept := w.kept()
	for id, captured := range w.guest.captured {
		off, ok := kept[captured]
		inPlace := off <= 20*ms || captured.Sub(woke) <= doubtful && (off-sleep).Abs() <= 20*ms
		if due := !id.video && captured >= woke && w.now.Sub(captured) > 200*ms; due && (!ok || !inPlace) {
			errorf("%v after a sleep of %v, the audio is kept: %v, %v from its place", captured.Sub(woke), sleep, ok, off)
		}
	}
}

func TestNothingFromBeforeASleepIsPlacedAfterIt(t *testing.T) {
	const sleep = 7 * time.Second
	for _, held := range []time.Duration{20 * ms, 60 * ms, 200 * ms} {
		for _, muted := range []bool{false, true} {
			w := newWaking(t)
			if muted {
				w.change(room.Mute, w.guest.id)
			}
			began := w.now
			if w.hold(held, sleep); muted {
				w.after(time.Second, func() { w.change(room.Unmute, w.guest.id) })
			}
			w.sleep(sleep)
			w.run(3 * time.Second)
			for captured, off := range w.mixed(sleep + time.Second) {
				if off > 280*ms || muted && captured > began && captured.Sub(began) <= held {
					t.Errorf("with %v held (muted: %v), the audio of %v is mixed, %v from its place", held, muted, captured.Sub(began), off)
				}
			}
		}
	}
}

// Packets that were on their way at a sleep have the timestamps and arrivals of those that are captured on waking.
func TestNothingFromBeforeASleepIsSavedAfterIt(t *testing.T) {
	const sleep = 7 * time.Second
	for _, held := range []time.Duration{20 * ms, 60 * ms, 200 * ms} {
		w := newWaking(t)
		w.hold(held, sleep)
		w.sleep(sleep)
		w.got = nil // Earlier parts have settled these.
		woke := w.now
		w.run(3 * time.Second)
		inPlace := 0
		for captured, off := range w.kept() {
			if captured < woke && off <= 20*ms {
				inPlace++
			} else if captured.Sub(woke) > 40*ms && off > 20*ms {
				t.Errorf("behind %v that was held, the audio of %v after the sleep is %v from its place", held, captured.Sub(woke), off)
			}
		}
		if want := int(held / (20 * ms)); inPlace != want {
			t.Errorf("of %d packets that were held, %d are saved in their place", want, inPlace)
		}
	}
}

func TestAQueueThatFormsInASilenceMisplacesNothing(t *testing.T) {
	for _, queue := range []time.Duration{1200 * ms, 4 * time.Second} {
		w := newWaking(t)
		w.guest.up.delay += queue
		w.run(10 * time.Second)
		for _, after := range []time.Duration{queue + 200*ms, queue + 600*ms, queue + 3*time.Second} {
			for captured, off := range w.mixed(after) {
				if off > 280*ms {
					t.Errorf("behind %v, the audio of %v is mixed %v from its place", queue, captured.Sub(epoch), off)
				}
			}
		}
	}
}
