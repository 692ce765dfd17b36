package mixer

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// longestWait is the most that a live feed may wait for what it can do without.
const longestWait = 2 * time.Second

func TestAPartWaitsForItsRelaysOnlyWhileThatCanHelp(t *testing.T) {
	const ms = time.Millisecond
	silent := func(f *farEnd) { f.cut = true }
	slow := func(f *farEnd) { f.behind = time.Second }
	well := func(*farEnd) {}
	tests := []struct {
		name             string
		primary, standby func(*farEnd)
		least, most      time.Duration
		widened          [2]bool
	}{
		{"all is well", well, well, 0, 100 * ms, [2]bool{}},
		{"the primary is behind", slow, well, time.Second, 1100 * ms, [2]bool{}},
		{"the primary is silent", silent, well, 250 * ms, 450 * ms, [2]bool{false, true}},
		{"a standby that nobody uses is silent", well, silent, 250 * ms, 400 * ms, [2]bool{true}},
		{"a standby that nobody uses is behind", well, slow, 250 * ms, 400 * ms, [2]bool{true}},
		{"a standby in use is behind", well, func(f *farEnd) { f.talking = true; slow(f) }, time.Second, 1100 * ms, [2]bool{true}},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			withRig(t, func(ends [2]*farEnd, _ *rig, wait func() time.Duration) {
				ends[0].set(tt.primary)
				ends[1].set(tt.standby)
				if waited := wait(); waited < tt.least || waited > tt.most {
					t.Errorf("waited %v, want %v to %v", waited, tt.least, tt.most)
				}
				for i, end := range ends {
					end.set(func(f *farEnd) {
						if slices.Contains(f.scopes, trunk.Copies) != tt.widened[i] {
							t.Errorf("relay %d was asked for scopes %v", i, f.scopes)
						}
					})
				}
			})
		})
	}
}

func TestAPartWaitsOnlySoLongForARelayThatWasPrimary(t *testing.T) {
	for behind, want := range map[time.Duration]time.Duration{800 * time.Millisecond: 800 * time.Millisecond, 5 * time.Second: cut.LiveGrace} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.behind = behind })
			r.appoint(r.standby, r.primary)
			if waited := wait(); waited < want || waited > want+4*round {
				t.Errorf("waited %v for one that is %v behind, want %v", waited, behind, want)
			}
		})
	}
}

func TestAPartWaitsLongerForAReplayThatIsWaitingItsTurn(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, 5 * time.Second: cut.ReplayGrace} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.queued = true })
			defer time.AfterFunc(delay, func() { ends[0].set(func(f *farEnd) { f.queued = false }) }).Stop()
			r.resubscribe()
			if waited := wait(); waited < want || waited > want+4*round {
				t.Errorf("waited %v for a replay that takes %v, want %v", waited, delay, want)
			}
		})
	}
}

func TestOnlyAReplayThatMayComeIsWaitedForLonger(t *testing.T) {
	tests := []struct {
		name             string
		primary, standby func(*farEnd)
		want             time.Duration
	}{
		{"a standby's, for a silent primary", func(f *farEnd) { f.cut = true }, func(f *farEnd) { f.queued = true }, cut.ReplayGrace},
		{"a standby's, beside a sound primary", func(f *farEnd) { f.linked = 1 }, func(f *farEnd) {
			f.queued, f.talking = true, true
		}, cut.LiveGrace},
		{"one from a relay that does not know the room", func(f *farEnd) { f.unknown = true }, func(*farEnd) {}, 0},
	}
	for _, tt := range tests {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			ends[0].set(tt.primary)
			ends[1].set(tt.standby)
			r.resubscribe()
			if waited := wait(); waited < tt.want || waited > tt.want+4*round {
				t.Errorf("waited %v for %s, want %v", waited, tt.name, tt.want)
			}
		})
	}
}

func TestAFeedGoesOnWithoutRelaysAfterOneWait(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, _ *rig, wait func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.cut = true })
		}
		if first, second := wait(), wait(); first < 2*cut.Silence || first > 2*cut.Silence+4*round || second > round {
			t.Errorf("waited %v for one part and %v for the next", first, second)
		}
	})
}

func TestAFeedThatNobodyCanWatchWaitsForItsRelays(t *testing.T) {
	for name, test := range map[string]struct {
		state func(*rig)
		want  time.Duration
	}{
		"without the ledger":                    {func(r *rig) { r.ledgerLost = true }, time.Minute},
		"far behind a relay that control hears": {func(r *rig) { r.catchingUp, r.standby.alive = true, true }, time.Minute},
		"far behind":                            {func(r *rig) { r.catchingUp = true }, cut.RestartGrace},
	} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			test.state(r)
			for _, end := range ends {
				end.set(func(f *farEnd) { f.cut = true })
				defer time.AfterFunc(time.Minute, func() { end.set(func(f *farEnd) { f.cut = false }) }).Stop()
			}
			if waited := wait(); waited < test.want || waited > test.want+time.Second {
				t.Errorf("%s, it waited %v, want %v", name, waited, test.want)
			}
		})
	}
}

func TestALiveFeedWaitsForARelayThatHasTheSpeech(t *testing.T) {
	silent, slow := func(f *farEnd) { f.cut = true }, func(f *farEnd) { f.behind = time.Hour }
	well, alive := func(*farEnd) {}, func(r *relay) { r.alive = true }
	for name, test := range map[string]struct {
		primary, standby func(*farEnd)
		state            func(*relay)
		waits            bool
	}{
		"relays that control hears":         {silent, silent, alive, true},
		"relays that no other can replace":  {silent, silent, func(r *relay) { r.irreplaceable = true }, true},
		"a primary that is behind":          {slow, well, alive, true},
		"a standby that covers, and lags":   {silent, slow, alive, true},
		"a primary that the standby covers": {silent, well, alive, false},
		"a primary that lacks the room":     {func(f *farEnd) { f.unknown = true }, well, alive, false},
		"a standby beside a sound primary":  {well, func(f *farEnd) { f.talking = true; slow(f) }, alive, false},
	} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			test.state(r.primary)
			test.state(r.standby)
			ends[0].set(test.primary)
			ends[1].set(test.standby)
			for _, end := range ends {
				defer time.AfterFunc(time.Minute, func() { end.set(func(f *farEnd) { f.cut, f.behind = false, 0 }) }).Stop()
			}
			if waited := wait(); test.waits && waited < time.Minute || !test.waits && waited > longestWait+4*round {
				t.Errorf("for %s, it waited %v", name, waited)
			}
		})
	}
}

func TestARelayThatIsNoLongerListedIsReadUntilItLetsTheRoomGo(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.appoint(r.standby, nil)
		ends[0].set(func(*farEnd) { r.placement.Sources = r.placement.Sources[1:] })
		r.appoint(r.standby, nil)
		r.runs.Store(0)
		if wait(); r.runs.Load() == 0 {
			t.Error("those who still send to it are not heard")
		}
		ends[0].set(func(f *farEnd) { f.unknown = true })
		time.Sleep(time.Second)
		if r.appoint(r.standby, nil); len(r.readers) != 1 {
			t.Error("it is still read")
		}
	})
}

func TestAFeedWaitsAWhileForAnEncodersRelayThatHasLostItsAssignment(t *testing.T) {
	for _, test := range []struct {
		encoder     bool
		pause, want time.Duration
	}{{true, 2 * time.Second, 2 * time.Second}, {true, time.Minute, cut.EncoderGrace}, {false, 2 * time.Second, cut.Silence}} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.encoder = test.encoder })
			ends[1].set(func(f *farEnd) { f.linked = 1 })
			time.Sleep(time.Second)
			ends[0].set(func(f *farEnd) { f.cut = true })
			defer time.AfterFunc(test.pause, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
			r.appoint(r.standby, nil)
			if waited := wait(); waited < test.want || waited > test.want+5*round {
				t.Errorf("it waited %v in %+v", waited, test)
			}
		})
	}
}

func TestANewMixerWaitsAMomentForTheReplayOfARelayThatHasLostItsAssignment(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		ends[0].set(func(f *farEnd) { f.queued = true })
		ends[1].set(func(f *farEnd) { f.linked = 1 })
		r.appoint(r.standby, nil)
		r.resubscribe()
		if waited := wait(); waited < 2*cut.Silence || waited > 2*cut.Silence+4*round {
			t.Errorf("it waited %v, want %v", waited, 2*cut.Silence)
		}
	})
}

func TestARelayThatIsDownAndRefusesIsNotAwaited(t *testing.T) {
	withRig(t, func(_ [2]*farEnd, r *rig, wait func() time.Duration) {
		only := r.add(&farEnd{refuses: true})
		only.irreplaceable = true
		if r.appoint(only, nil); wait() > 2*cut.Silence {
			t.Error("the feed waits for it")
		}
	})
}

func TestAFeedThatIsFarBehindWaitsForASilentStandby(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.catchingUp = true
		ends[0].set(func(f *farEnd) { f.linked = 1 })
		ends[1].set(func(f *farEnd) { f.cut = true })
		time.Sleep(time.Second)
		for !r.standby.silent() {
			r.standby.listen()
		}
		if waited := wait(); waited < cut.ReplayGrace-time.Second || waited > cut.ReplayGrace {
			t.Errorf("it waited %v, want about %v", waited, cut.ReplayGrace)
		}
	})
}

// After a pause of the mixer the room counts its input as held, so no relay has been asked for a replay from long ago.
func TestAFeedThatIsFarBehindAndHasItsPacketsPassesAStandbyThatIsCutOff(t *testing.T) {
	var waited time.Duration
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		ends[1].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		wait()
		ends[0].set(func(f *farEnd) { f.archive = clock.Time(time.Second) })
		r.catchingUp = true
		waited = wait()
	})
	if waited > time.Second {
		t.Errorf("it waited %v, until the cut was mended, although the primary had delivered", waited)
	}
}

// waitForTheOnlyArchive returns for how long a feed waits for a primary that is silent for a minute.
// The standby is new, and has no archive.
func waitForTheOnlyArchive(t *testing.T, controlHears bool) (waited time.Duration) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.catchingUp, r.primary.alive = true, controlHears
		r.since = clock.At(time.Now()) - 1
		ends[1].set(func(f *farEnd) { f.cut = true })
		r.appoint(r.primary, r.add(&farEnd{linked: 1}))
		ends[0].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(time.Minute, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
		waited = wait()
	})
	return waited
}

func TestAFeedThatIsFarBehindWaitsForTheOnlyArchive(t *testing.T) {
	if waited := waitForTheOnlyArchive(t, true); waited < time.Minute {
		t.Errorf("after %v it went on without the primary", waited)
	}
}

func TestAFeedThatIsFarBehindWaitsForAnOnlyArchiveThatNobodyHears(t *testing.T) {
	if waited := waitForTheOnlyArchive(t, false); waited < time.Minute {
		t.Errorf("after %v it went on without the primary", waited)
	}
}

// waitBesideARestartedStandby returns for how long a feed that is far behind waits for a primary that is silent for 30 s.
// The standby is back as run 9, with nothing of the room.
func waitBesideARestartedStandby(t *testing.T, firstRun uint64) (waited time.Duration) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.catchingUp = true
		ends[0].set(func(f *farEnd) { f.cut = true })
		ends[1].set(func(f *farEnd) { f.unknown, f.linked, f.relay.run, f.relay.firstRun = true, 1, 9, firstRun })
		defer time.AfterFunc(30*time.Second, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
		waited = wait()
	})
	return waited
}

func TestAStandbyThatIsBackOnAnEmptyFolderDoesNotEndTheWaitForThePrimary(t *testing.T) {
	if waited := waitBesideARestartedStandby(t, 9); waited < 30*time.Second {
		t.Errorf("after %v it went on without the primary", waited)
	}
}

// The ledger has no record of the time that the folder lacks, so the standby's record is that of a sound folder.
func TestAStandbyThatIsBackOnAnOldFolderDoesNotEndTheWaitForThePrimary(t *testing.T) {
	bug := knownbug.Expect(t, "A relay's folder from within an outage of the ledger can have a feed skip the rest of it")
	if waited := waitBesideARestartedStandby(t, 1); (waited - cut.ReplayGrace).Abs() <= cut.Silence {
		bug.Errorf("after %v it went on without the primary", waited)
	} else if waited < 30*time.Second {
		t.Errorf("it waited %v", waited)
	}
}

func TestAfterACutATrunkGetsTimeToFollowTheLedger(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.cut = true })
		}
		r.ledgerLost = true
		due := clock.At(time.Now())
		for range 3 * time.Second / round {
			r.round(due)
		}
		r.ledgerLost = false
		if waited := wait(); waited < longestWait || waited > longestWait+4*round {
			t.Errorf("it waited %v, want %v", waited, longestWait)
		}
	})
}

func TestAPauseOfOurOwnIsNotCountedAgainstTheRelays(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		ends[0].set(func(f *farEnd) { f.behind = time.Hour })
		time.Sleep(2 * round)
		due := clock.At(time.Now())
		r.round(due)
		time.Sleep(3 * time.Second)
		if r.round(due) {
			t.Error("after a pause, a part is cut before its relay has had the time to deliver")
		}
	})
}

func TestTheDetourEndsWhenThePrimaryIsHeardAgain(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, _ *rig, wait func() time.Duration) {
		for _, silent := range []bool{true, false, false} {
			ends[0].set(func(f *farEnd) { f.cut = silent })
			time.Sleep(100 * time.Millisecond)
			wait()
		}
		ends[1].set(func(f *farEnd) {
			if want := []trunk.Scope{trunk.Local, trunk.Copies}; !slices.Equal(f.scopes, want) || len(f.open) != 1 {
				t.Errorf("the standby was asked for scopes %v, want %v, and still sends %v", f.scopes, want, f.open)
			}
		})
	})
}

// The standby's link had a gap, and the primary's replay waits for the feed.
func TestTheDetourEndsWhenThePrimaryIsAheadOfIt(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		ends[1].set(func(f *farEnd) { f.linked = 1 })
		ends[0].set(func(f *farEnd) { f.cut, f.behind = true, time.Second })
		defer time.AfterFunc(5*time.Second, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
		if wait() > 5*time.Second+4*round {
			t.Error("the feed still waits for the primary's speakers by way of the standby")
		}
	})
}

func TestAnEndedRoomWaitsForItsPrimaryOnlyWhileThatIsAlive(t *testing.T) {
	for _, alive := range []bool{false, true} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			r.primary.alive, r.standby.alive = alive, true
			ends[0].set(func(f *farEnd) { f.cut = true })
			ends[1].set(func(f *farEnd) { f.talking, f.linked = true, 1 })
			defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.linked = 0 }) }).Stop()
			if waited := wait(); alive && waited < time.Minute || !alive && waited > longestWait+2*cut.Silence {
				t.Errorf("it waited %v for a primary that is alive: %v", waited, alive)
			}
		})
	}
}

// waitForAStandby returns for how long a feed waits for a standby that has all the speakers,
// and that neither the mixer nor the primary hears for 4 s.
func waitForAStandby(t *testing.T, used bool, after func(*rig)) (waited time.Duration) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		ends[0].set(func(f *farEnd) { f.talking = false })
		ends[1].set(func(f *farEnd) { f.talking = used })
		time.Sleep(time.Second)
		wait()
		ends[0].set(func(f *farEnd) { f.linked = clock.At(time.Now()) })
		ends[1].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(4*time.Second, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		time.Sleep(100 * time.Millisecond)
		after(r)
		waited = wait()
	})
	return waited
}

// The speaker may have moved there only in the cut.
func TestAFeedWaitsForAStandbyThatIsInUse(t *testing.T) {
	for _, used := range []bool{true, false} {
		if waited := waitForAStandby(t, used, func(*rig) {}); waited < 3*time.Second {
			t.Errorf("after %v it went on without the standby's speakers (it had had some: %v)", waited, used)
		}
	}
}

func TestAFeedGoesOnWithoutAStandbyThatIsDownThoughThePrimaryStillWaits(t *testing.T) {
	if waited := waitForAStandby(t, true, func(r *rig) {
		r.standby.alive = false
	}); waited > longestWait+cut.Silence {
		t.Errorf("it waited %v", waited)
	}
}

// A failover may hold the feed for 3 s. If the standby is only paused, it hands in what its speakers sent before they moved.
func TestAFeedGoesOnWithoutAStandbyThatHasLostItsAssignment(t *testing.T) {
	if waited := waitForAStandby(t, true, func(r *rig) { r.appoint(r.primary, nil) }); waited >= 3*time.Second {
		t.Errorf("it waited %v", waited)
	}
}

func TestAFeedIsStalledByAStandbyThatThePrimaryDoesNotCoverFor(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		due := clock.At(time.Now())
		ends[0].set(func(f *farEnd) { f.linked = due - 1 })
		ends[1].set(func(f *farEnd) { f.cut = true })
		for range 2 * failoverTime / round {
			r.round(due)
		}
		if r.stalledBy(0) || !r.stalledBy(1) {
			t.Error("the mixer would not say that it waits")
		}
	})
}

func TestAFeedIsStalledOnlyByAPrimaryThatNoStandbyCoversFor(t *testing.T) {
	for _, linked := range []clock.Time{0, 1} {
		withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
			r.primary.alive, r.standby.alive = true, true
			ends[0].set(func(f *farEnd) { f.cut = true })
			ends[1].set(func(f *farEnd) { f.talking, f.linked = true, linked })
			for due := time.Now(); time.Since(due) < 2*failoverTime; {
				if r.round(clock.At(due)); r.stalledBy(0) {
					if linked == 0 || time.Since(due) < failoverTime-2*round {
						t.Errorf("stalled after %v, with a standby that covers: %v", time.Since(due), linked == 0)
					}
					return
				}
			}
			if linked != 0 {
				t.Error("the mixer would not say that it waits")
			}
		})
	}
}

// The standby's trunk has brought all that its speakers sent, and we have yet to read it.
func TestAPauseOfOurOwnIsNotCountedAgainstTheStandby(t *testing.T) {
	for name, test := range map[string]struct {
		led, used, replaying bool
		reading              time.Duration
	}{
		"one that was primary":              {led: true, used: true, reading: 800 * time.Millisecond},
		"one that nobody had used":          {reading: 200 * time.Millisecond},
		"one that may have the archive":     {replaying: true, reading: 3 * time.Second},
		"a former primary with the archive": {led: true, used: true, replaying: true, reading: 3 * time.Second},
	} {
		withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.linked = 1 })
			r.sources[1].Led, r.catchingUp = test.led, test.replaying
			ends[1].set(func(f *farEnd) { f.talking, f.behind = test.used, time.Minute })
			due := clock.At(time.Now())
			time.Sleep(3 * time.Second)
			for range test.reading / round {
				if r.round(due) {
					t.Errorf("a part is cut without %s", name)
					return
				}
			}
		})
	}
}

// The primary has died in our pause, with packets that we had not read. We hear of the failover before we find it silent.
func TestAMixerThatWakesAfterAFailoverFetchesTheStandbysCopy(t *testing.T) {
	for _, died := range []bool{true, false} {
		withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.cut = died })
			time.Sleep(3 * time.Second)
			r.appoint(r.standby, nil)
			wait()
			wait()
			ends[1].set(func(f *farEnd) {
				if replays := len(f.scopes) - 1; died && replays != 1 || !died && replays != 0 {
					t.Errorf("the new primary is asked for %d replays, and the old one has died: %v", replays, died)
				}
			})
		})
	}
}

// Control has made it the standby for its lossy links, and keeps it since a speaker still sends to it. Both of its trunks stall for 7 s.
func TestAFeedDoesNotStandStillForARelayThatControlHasDemoted(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		r.appoint(r.standby, r.primary)
		ends[0].set(func(f *farEnd) { f.cut = true })
		ends[1].set(func(f *farEnd) { f.linked = 1 })
		defer time.AfterFunc(7*time.Second, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
		if waited := wait(); waited < cut.LiveGrace || waited > cut.LiveGrace+4*round {
			t.Errorf("it waited %v, want %v", waited, cut.LiveGrace)
		}
	})
}

func TestARelayThatHasBeenRemovedIsDialedNoMore(t *testing.T) {
	withRig(t, func(_ [2]*farEnd, r *rig, _ func() time.Duration) {
		end, cell := &farEnd{rig: r, refuses: true}, relays{}
		cell.follow(r.ctx, end, []ledger.Node{{Name: "scaled-in", Run: 9}})
		time.Sleep(time.Second)
		changed := cell.follow(r.ctx, end, nil)
		time.Sleep(time.Second)
		end.set(func(f *farEnd) { f.dials = 0 })
		time.Sleep(time.Minute)
		end.set(func(f *farEnd) {
			if !changed || len(cell) > 0 || f.dials > 0 {
				t.Errorf("the rooms are told: %v; %d trunks are left, and dial %d times a minute", changed, len(cell), f.dials)
			}
		})
	})
}

// Control does not dismiss a standby that somebody sends to, however bad its links are.
func TestAGuestOnAStandbyThatIsCutOffDoesNotHoldTheOthers(t *testing.T) {
	waited := waitForAStandby(t, true, func(r *rig) { r.ends[0].set(func(f *farEnd) { f.talking = true }) })
	if waited < cut.LiveGrace || waited > cut.LiveGrace+4*round {
		t.Errorf("it waited %v, want %v", waited, cut.LiveGrace)
	}
}

// Its ticks are back before its replay is, and before control hears it.
func TestARelayThatHasLongBeenWaitedForGetsTimeToReplay(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		r.primary.irreplaceable = true
		ends[0].set(func(f *farEnd) { f.cut, f.queued = true, true })
		ends[1].set(func(f *farEnd) { f.linked = 1 })
		r.resubscribe()
		due := clock.At(time.Now())
		for range time.Minute / round {
			r.round(due)
		}
		ends[0].set(func(f *farEnd) { f.cut = false })
		for range time.Second / round {
			if r.round(due) {
				t.Fatal("a part is cut without it")
			}
			r.primary.irreplaceable = r.primary.silent()
		}
	})
}

func TestNoCopiesAreFetchedForAStandbyThatHasYetToLearnOfItsAssignment(t *testing.T) {
	withRig(t, func(_ [2]*farEnd, r *rig, wait func() time.Duration) {
		r.appoint(r.primary, r.add(&farEnd{unknown: true}))
		wait()
		time.Sleep(time.Second)
		for i, end := range r.ends {
			end.set(func(f *farEnd) {
				if slices.Contains(f.scopes, trunk.Copies) {
					t.Errorf("relay %d is asked for its copies", i)
				}
			})
		}
	})
}

func TestALiveFeedWaitsForALateStandbyOnlyForItsGrace(t *testing.T) {
	const lag = cut.LiveGrace + 600*time.Millisecond
	var waited time.Duration
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		r.primary.alive, r.standby.alive = true, true
		ends[1].set(func(f *farEnd) { f.talking = true })
		wait()
		ends[0].set(func(f *farEnd) { f.linked = clock.At(time.Now()) - 1 })
		ends[1].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(lag, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		waited = wait()
	})
	if waited < cut.LiveGrace {
		t.Errorf("the feed waited only %v", waited)
	} else if waited >= lag {
		t.Errorf("a late standby delayed the feed by %v", waited)
	}
}
