package relay

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file kills relays while packets await their verdicts.

// beforeDeath is how long before its relay's death a packet must have arrived to be safe.
const beforeDeath = 500 * ms

// attachDisks gives each relay a store, on a disk that can lose power.
func (c *cell) attachDisks() (disks [2]*volatileDisk) {
	c.openStores(1 << 30)
	for i, r := range c.relays {
		disks[i] = &volatileDisk{r, map[string]int64{}, map[string]bool{}}
		disks[i].attach(0)
	}
	return disks
}

// savedAfterDeath cuts the power of both relays. It returns what a mixer has had of them, and what their next processes hand in.
// The feed's offsets have passed all that the relays gave the mixer.
func (c *cell) savedAfterDeath(disks [2]*volatileDisk, mixer *testSubscriber) *testSubscriber {
	saved := &testSubscriber{relay: mixer.relay, got: slices.Clone(mixer.got), quarantined: slices.Clone(mixer.quarantined)}
	var offsets feed.Offsets
	for i, r := range c.relays {
		offsets = append(offsets, feed.Offset{Source: uint64(1 + i), Before: r.core.watermark.Add(-2 * exportEvery)})
	}
	for i, r := range c.relays {
		disks[i].losePower()
		r.restart()
		r.core.store.End(testRoom, offsets)
		handedIn := r.handedIn(func(addendum.Run) bool { return true })
		saved.got, saved.quarantined = append(saved.got, handedIn.got...), append(saved.quarantined, handedIn.quarantined...)
	}
	return saved
}

// An overtaken is a stall of 20 s, in which a guest was muted after 4 s. The link has just begun to drain, which takes a second.
type overtaken struct {
	*cell
	guest          *guest
	mixer          *testSubscriber
	disks          [2]*volatileDisk
	stalled, muted clock.Time
}

func newOvertaken(t *testing.T, off room.Op, setups ...func(*guest)) *overtaken {
	o := new(overtaken)
	c, g := withoutRTCP(t, false, clean, func(c *cell) { o.disks = c.attachDisks() })
	o.cell, o.guest, o.mixer = c, g, c.bothSources()
	for _, setUp := range setups {
		setUp(g)
	}
	c.run(3 * time.Second)
	o.stalled, g.up.gap = c.now, ms/2
	g.stall(20 * time.Second)
	c.run(4 * time.Second)
	c.change(off, g.id)
	o.muted = c.now
	c.run(16 * time.Second)
	return o
}

func TestABacklogThatAMuteOvertookIsSafeWithinHalfASecondOfItsArrival(t *testing.T) {
	t.Parallel()
	const onAirPartTakes, allTakes = 250 * ms, 1100 * ms // to arrive
	for death := onAirPartTakes + beforeDeath; death < 2500*ms; death += 170 * ms {
		o := newOvertaken(t, room.Mute)
		o.run(death)
		saved := o.savedAfterDeath(o.disks, o.mixer)
		saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
		for _, video := range []bool{false, true} {
			saved.expectSaved(o.guest, video, o.stalled, o.muted)
			got, off := saved.share(o.guest, video, o.stalled, o.muted.Add(-300*ms))
			if death >= allTakes+beforeDeath && (got < 1 || off > 300*ms) {
				t.Errorf("after a death %v into the drain, the track has %.2f, up to %v off (video: %v)", death, got, off, video)
			}
		}
	}
}

// The guest's last words are on a long link as the mute comes, so each waits for its verdict.
func TestAWaitingPacketOutlivesItsProcessAsSoonAsAForwardedOneDoes(t *testing.T) {
	t.Parallel()
	const onItsWay, toTheDisk = 250 * ms, 30 * ms
	for death := 100 * ms; death < 600*ms; death += 35 * ms {
		c, g := withoutRTCP(t, false, wire{delay: onItsWay}, func(c *cell) { c.openStores(1 << 30) })
		r, mixer := c.relays[primary], c.bothSources()
		c.run(5 * time.Second)
		c.change(room.Mute, g.id)
		muted := c.now
		c.run(death)
		arrivedInTime := min(muted, c.now.Add(-onItsWay-toTheDisk))
		offsets := feed.Offsets{{Source: 1, Before: r.core.watermark.Add(-2 * exportEvery)}}
		r.restart()
		r.core.store.End(testRoom, offsets)
		saved := r.handedIn(func(addendum.Run) bool { return true })
		saved.got, saved.quarantined = append(saved.got, mixer.got...), append(saved.quarantined, mixer.quarantined...)
		if lost := saved.speechLost(g, muted.Add(-time.Second), arrivedInTime); lost > 0 {
			t.Errorf("a death %v after the mute loses %v of speech", death, lost)
		}
	}
}

// inTrackAfter returns how long a relay must outlive the start of a drain, for the first second of the backlog to be in its track.
// The relay's death is given as a function that returns what is saved after it.
func inTrackAfter(t *testing.T, die func(*overtaken) *testSubscriber, setups ...func(*guest)) time.Duration {
	death := beforeDeath
	for ; death < 2*time.Second; death += 100 * ms {
		o := newOvertaken(t, room.Mute, setups...)
		o.run(death)
		if got, _ := die(o).share(o.guest, false, o.stalled, o.stalled.Add(time.Second)); got == 1 {
			break
		}
	}
	return death
}

// Nothing shows that a packet is from before the mute until most of what followed it has come too.
func TestABacklogThatAMuteOvertookIsInItsTrackThoughItsRelayDiesInMidDrain(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A backlog whose relay dies in mid-drain looks like speech from after a mute")
	death := inTrackAfter(t, func(o *overtaken) *testSubscriber { return o.savedAfterDeath(o.disks, o.mixer) })
	bug.Measure("the seconds for which a death leaves the backlog's start in the quarantine", death.Seconds(), 0.5, 1.5)
}

// The twin's device sleeps from the start of the stall until after the mute, and its timestamps stand still meanwhile.
// All that it sends from then on is off air. Yet its relay gets the same packets at the same times as from one that spoke on air.
func TestABacklogWhoseRelayDiesInMidDrainHasATwinThatIsOffAir(t *testing.T) {
	t.Parallel()
	const stallsAfter, sleep, death = 3 * time.Second, 6 * time.Second, beforeDeath + 150*ms
	onlySpeaks := func(g *guest) {
		g.camera = &camera{guest: g} // It has no layer.
		g.cell.after(stallsAfter+ms, func() { g.up.gap = ms })
	}
	sleeps := func(g *guest) {
		g.cell.after(stallsAfter+ms, func() { g.silent = true })
		g.cell.after(stallsAfter+ms+sleep, func() { g.silent, g.slept = false, sleep })
		// Nor does it send ICE checks meanwhile, once it has answered those that were on their way.
		g.cell.after(stallsAfter+100*ms, func() { g.up.loss = 1 })
		g.cell.after(stallsAfter+sleep, func() { g.up.loss = 0 })
	}
	var quarantined [2][]string
	for i, setups := range [][]func(*guest){{onlySpeaks}, {onlySpeaks, sleeps}} {
		o := newOvertaken(t, room.Mute, setups...)
		o.run(death)
		saved := o.savedAfterDeath(o.disks, o.mixer)
		for _, p := range saved.quarantined {
			if p.Speaker != o.guest.id {
				continue
			}
			if onAir := p.Captured < o.muted; len(quarantined[i]) == 0 && onAir != (i == 0) {
				t.Errorf("in history %d, the quarantine begins %v after the mute", i, p.Captured.Sub(o.muted))
			}
			quarantined[i] = append(quarantined[i], fmt.Sprint(p.Frame, p.capture.Sub(o.stalled)))
		}
		saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
	}
	if len(quarantined[0]) < 200 || !slices.Equal(quarantined[0], quarantined[1]) {
		t.Errorf("the relay can tell the two apart: its quarantine has\n%v\nand\n%v", quarantined[0], quarantined[1])
	}
}

// The reports that the speaker then sends to the other relay tie their clock to ours, and the backlog has reports by that clock.
func TestABacklogWhoseRelayDiesInMidDrainIsDatedByItsSpeakersLaterReports(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A backlog stays in the quarantine though reports after its relay's death could date it")
	death := inTrackAfter(t, func(o *overtaken) *testSubscriber {
		o.after(300*ms, func() { o.guest.move(standby) })
		return o.savedWithoutTheDisk(primary, o.disks, o.mixer)
	}, func(g *guest) { g.noRTCP = false })
	bug.Measure("the seconds for which a death leaves the backlog's start in the quarantine", death.Seconds(), 0.5, 1.5)
}

func TestABacklogThatArrivesAcrossARoomsEndIsInItsTrackThoughTheCellIsKilledWithinASecond(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, room.Backstage)
	o.run(400 * ms)
	o.endRoom()
	o.run(900 * ms)
	saved := o.savedAfterDeath(o.disks, o.mixer)
	if got, _ := saved.share(o.guest, false, o.stalled, o.muted.Add(-2*time.Second)); got < 1 {
		t.Errorf("the track has %.2f from on air", got)
	}
	saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
}

// Here the room ends before the last of the backlog from on air has arrived.
func TestABacklogWhoseSpeechGoesOnArrivingAfterARoomsEndIsInItsTrackThoughTheCellIsKilled(t *testing.T) {
	t.Parallel()
	var disks [2]*volatileDisk
	c, g := withoutRTCP(t, false, clean, func(c *cell) { disks = c.attachDisks() })
	mixer, stalled := c.bothSources(), c.now
	g.up.gap = ms / 2
	g.stall(20 * time.Second)
	c.run(10 * time.Second)
	c.change(room.Backstage, g.id)
	left := c.now
	c.run(10400 * ms)
	c.endRoom()
	c.run(900 * ms)
	saved := c.savedAfterDeath(disks, mixer)
	if got, _ := saved.share(g, false, stalled, left.Add(-2*time.Second)); got < 1 {
		t.Errorf("the track has %.2f from on air", got)
	}
	saved.expectSaved(g, false, stalled, left)
	saved.expectNoneOnAir(g, left.Add(ms), c.now)
}

// savedWithoutTheDisk kills a relay, and wipes its disk. The other loses power 2 s later. It returns what is saved after that.
func (c *cell) savedWithoutTheDisk(dead int, disks [2]*volatileDisk, mixer *testSubscriber) *testSubscriber {
	c.relays[dead].dead = true
	c.run(2 * time.Second)
	c.relays[dead].dir = c.TempDir()
	return c.savedAfterDeath(disks, mixer)
}

func TestABacklogThatAMuteOvertookOutlivesItsRelaysDisk(t *testing.T) {
	t.Parallel()
	for _, death := range []time.Duration{750 * ms, 1200 * ms, 1600 * ms} {
		for _, replaced := range []bool{false, true} {
			o := newOvertaken(t, room.Mute)
			o.run(death)
			o.after(300*ms, func() { o.guests[0].move(standby) })
			if replaced {
				o.after(500*ms, func() {
					o.relays[standby].core.carry(o.now, roomSpec{room: testRoom, seats: o.seats.Seat, primary: true, epoch: 1, source: 2})
				})
			}
			saved := o.savedWithoutTheDisk(primary, o.disks, o.mixer)
			saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
			saved.expectSaved(o.guest, false, o.stalled, o.muted)
			saved.expectSaved(o.guest, true, o.stalled, o.muted)
		}
	}
}

// The room moves in mid-stall, and its remaining relay no longer follows the one at which the backlog then arrives.
func TestABacklogThatWaitsAtAFormerRelayOutlivesThatRelaysDisk(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		o := newOvertaken(t, room.Mute, func(g *guest) {
			c := g.cell
			c.after(20*time.Second, func() {
				c.relays[primary].epoch, c.lead, c.alone = 0, standby, true
				c.announce()
			})
		})
		o.run(750 * ms)
		if wiped {
			o.relays[primary].dead = true
			o.run(2 * time.Second)
			o.relays[primary].dir = t.TempDir()
		}
		saved := o.savedAfterDeath(o.disks, o.mixer)
		saved.expectNoneOnAir(o.guest, o.muted.Add(ms), o.now)
		saved.got = append(saved.got, saved.quarantined...)
		if lost := saved.missed(o.guest, false, o.stalled, o.muted); lost > 0 {
			t.Errorf("%d packets of speech from on air are saved nowhere (wiped: %v)", lost, wiped)
		}
	}
}

// lostInACut returns how much speech is saved nowhere, if the relays are cut off, later miss an unmute, and then die.
// That speech is off air for all that they know.
func lostInACut(t *testing.T, unmuteAfter, deathAfter time.Duration) time.Duration {
	var disks [2]*volatileDisk
	c, g := withoutRTCP(t, false, clean, func(c *cell) { disks = c.attachDisks() })
	mixer := c.bothSources()
	c.change(room.Mute, g.id)
	c.run(2 * time.Second)
	c.loseTouch()
	c.run(unmuteAfter)
	unmuted := c.now
	c.run(deathAfter)
	died := c.now
	return c.savedAfterDeath(disks, mixer).speechLost(g, unmuted, died.Add(-500*ms))
}

func TestSpeechAfterAnUnheardUnmuteOutlivesARelayThatHasLongBeenCutOff(t *testing.T) {
	t.Parallel()
	if lost := lostInACut(t, 4*time.Second, 2*time.Second); lost > 0 {
		t.Errorf("%v of speech is saved nowhere", lost)
	}
}

func TestSpeechAfterAnUnheardUnmuteOutlivesARelayThatHasJustBeenCutOff(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A relay that dies within 3 s of missing an unmute loses the speech since then")
	bug.Measure("the seconds of speech that are saved nowhere", lostInACut(t, 0, time.Second).Seconds(), 0, 0.5)
}

// The standby follows the primary by another subscription once it has a listener, and by the first again when that has gone.
func TestTheOtherRelayAdoptsNothingThatHasLeftItsQueueBetweenTwoLinks(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, room.Mute)
	o.run(600 * ms)
	other := o.relays[standby].core.rooms[0]
	if other.interim.Empty() {
		t.Fatal("the standby has no interim records")
	}
	other.backupLink.(*testSubscriber).deliver = func(trunk.Run) {} // So it misses the withdrawals.
	o.run(1500 * ms)
	unlink(&other.backupLink)
	o.run(1500 * ms)
	wellOffAir := func(p receivedPacket) bool { return p.Captured.Sub(o.muted) > time.Second }
	if slices.ContainsFunc(o.savedWithoutTheDisk(primary, o.disks, o.mixer).quarantined, wellOffAir) {
		t.Error("the quarantine has media from over a second after the mute")
	}
}

func TestARelayOfAnUnfinishedUpgradeSendsNoInterimRecords(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, room.Mute)
	o.relays[primary].core.rooms[0].spec.sharesInterim = false
	if o.run(600 * ms); !o.relays[standby].core.rooms[0].interim.Empty() {
		t.Error("the standby has some")
	}
}

func TestWhatHasProvedToBeOffAirStaysOutOfTheQuarantineOfARelayThatDies(t *testing.T) {
	t.Parallel()
	o := newOvertaken(t, room.Mute)
	o.run(2 * time.Second)
	wellOffAir := func(p receivedPacket) bool { return p.Captured.Sub(o.muted) > time.Second }
	if slices.ContainsFunc(o.savedAfterDeath(o.disks, o.mixer).quarantined, wellOffAir) {
		t.Error("the quarantine has media from over a second after the mute")
	}
}

// reportExactly sends sender reports together with the answer to the relay's last, as our own Go client does.
func (g *guest) reportExactly() {
	now, e := g.cell.now, g.active
	b := rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(now), Time: g.audioTime()})
	b = rtc.AppendSenderReport(b, rtc.VideoSSRC, rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(rtc.H264.Ticks(now))})
	r, _ := e.receiver(rtc.SlotSSRC(0, rtc.Audio))
	e.send(e.cipher.SealRTCP(nil, rtc.AppendReceiverReport(b, rtc.AudioSSRC, r.Report(now))))
}

// Only the sender's reports date the first packets after a move, until a round trip and their pace do.
func TestAMutedSpeakerWhoMovesJustBeforeTheRelaysDieHasNothingQuarantined(t *testing.T) {
	t.Parallel()
	for client, report := range map[string]func(*guest){"a page": (*guest).reportBothKinds, "": (*guest).reportExactly} {
		for death := 150 * ms; death < time.Second; death += 50 * ms {
			var disks [2]*volatileDisk
			c, g := withoutRTCP(t, false, clean, func(c *cell) { disks = c.attachDisks() })
			g.nameClient(client)
			mixer, ends := c.bothSources(), death%(100*ms) == 0
			for range 8 {
				c.run(500 * ms)
				report(g)
			}
			g.move(standby)
			report(g)
			g.move(primary)
			c.change(room.Mute, g.id)
			muted := c.now
			if c.run(8 * time.Second); ends {
				c.endRoom()
			}
			c.run(400 * ms)
			g.move(standby)
			g.up.delay += 40 * ms // The report's round trip is too long for the track's bounds to be passed on.
			report(g)
			c.run(death)
			wellOffAir := func(p receivedPacket) bool { return p.Speaker == g.id && p.Captured.Sub(muted) > time.Second }
			if slices.ContainsFunc(c.savedAfterDeath(disks, mixer).quarantined, wellOffAir) {
				t.Errorf("a death %v after client %q has moved quarantines media from 8 s after the mute", death, client)
			}
		}
	}
}

// The tail reaches back for only 6 s.
func TestAPacketThatNothingDatesOutlivesItsRelayHoweverLongItHasWaited(t *testing.T) {
	t.Parallel()
	for _, noQuarantine := range []bool{false, true} {
		for _, waited := range []time.Duration{time.Second, 7900 * ms, 12 * time.Second, 29 * time.Second} {
			c, g, mixer := unmuteWithNoDownlink(t)
			c.noQuarantine = noQuarantine
			c.announce()
			disks, since := c.attachDisks(), c.now.Add(100*ms)
			c.run(waited)
			until := c.now.Add(-beforeDeath)
			if saved := c.savedAfterDeath(disks, mixer); !noQuarantine {
				saved.expectSaved(g, false, since, until)
				saved.expectSaved(g, true, since, until)
			} else if len(saved.quarantined) > 0 {
				t.Errorf("a room without a quarantine has %d unverified packets on its relay's disk", len(saved.quarantined))
			}
		}
	}
}

func TestStalledVideoThatOutlivesItsRelayHasItsKeyframe(t *testing.T) {
	t.Parallel()
	c, g := senders["a client"](t)
	disks := c.attachDisks()
	g.keyEvery = 0
	c.run(2 * time.Second)
	stalled := c.now
	g.up.gap = 3 * ms
	g.stall(12 * time.Second)
	c.run(10 * time.Second)
	c.change(room.Mute, g.id)
	c.run(3500 * ms)
	saved := c.savedAfterDeath(disks, &testSubscriber{relay: c.relays[primary]})
	if n := saved.missed(g, true, epoch, stalled.Add(time.Second)); n > 0 {
		t.Errorf("%d frames since the keyframe are not handed in", n)
	}
}

func TestASpeakerWhoStaysOffAirPutsNothingOnTheRelaysDisk(t *testing.T) {
	t.Parallel()
	for _, off := range []room.Op{room.Mute, room.Backstage} {
		c, guests := start(t, clean)
		c.change(off, guests[0].id)
		c.run(5 * time.Second)
		c.attachDisks()
		c.run(5 * time.Second)
		if files, _ := os.ReadDir(filepath.Join(c.relays[primary].dir, packetlog.TailFolder)); len(files) > 0 {
			t.Errorf("after a %s, the relay has written %v", off, files)
		}
	}
}

func TestNoRandomShowLosesOrLeaksAFrameWhenItsRelaysLosePowerOrADisk(t *testing.T) {
	t.Parallel()
	shows := []uint64{111, 130} // In these the other relay had a withdrawal, and not yet the packet.
	for n := range *showSeeds {
		shows = append(shows, n)
	}
	for _, n := range shows {
		seed := 200_000 + n
		t.Run(fmt.Sprint(senderKinds[seed%uint64(len(senderKinds))].name, seed), func(t *testing.T) {
			t.Parallel()
			var disks [2]*volatileDisk
			s := newShow(t, seed, func(c *cell) { disks = c.attachDisks() })
			s.guest.nameClient([]string{"", "named"}[n%2])
			for range 8 + s.random.IntN(20) {
				s.act()
				s.play(s.between(20*ms, time.Second))
			}
			s.play(max(0, s.guest.up.stalledTo.Sub(s.now)) + s.between(0, time.Second))
			for _, r := range s.relays {
				r.spy = nil
			}
			if s.play(beforeDeath); n%4 < 2 {
				s.mixer = s.savedAfterDeath(disks, s.mixer)
			} else {
				s.mixer = s.savedWithoutTheDisk(s.at, disks, s.mixer)
			}
			s.expectAllSaved()
			s.judge()
		})
	}
}

// The pictures from before the stall are stated again with the backlog, which needs them to decode. No later record corrects them.
func TestTheKeyframeOfABacklogKeepsItsOwnDateThoughItsRelayDies(t *testing.T) {
	t.Parallel()
	drainsInTwoSeconds := func(g *guest) { g.cell.after(3*time.Second+ms, func() { g.up.gap = ms }) }
	for death := 1700 * ms; death < 3500*ms; death += 300 * ms {
		o := newOvertaken(t, room.Mute, drainsInTwoSeconds)
		o.run(death)
		if _, off := o.savedAfterDeath(o.disks, o.mixer).share(o.guest, true, epoch, o.stalled); off > 150*ms {
			t.Errorf("after a death %v into the drain, pictures from before the stall are saved up to %v off", death, off)
		}
	}
}
