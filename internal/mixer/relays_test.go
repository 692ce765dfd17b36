package mixer

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// A farEnd speaks a relay's side of a trunk, for one room.
type farEnd struct {
	mu      sync.Mutex
	cut     bool
	behind  time.Duration
	talking bool
	encoder bool       // its speaker is one
	queued  bool       // its replay has not been sent
	unknown bool       // it does not know the room
	oldest  clock.Time // of its archive, if it is to say so
	silence bool       // it knows that nobody sent before that
	archive clock.Time // what oldest becomes at the next subscription
	linked  clock.Time // how far it has the other relay's speakers, if that is not up to the present
	id      uint32
	scopes  []trunk.Scope // of the subscriptions so far
}

func (f *farEnd) set(change func(*farEnd)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f)
}

func (f *farEnd) Dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		for r, err := trunk.ReadRequest(far); err == nil; r, err = trunk.ReadRequest(far) {
			if r.Verb == trunk.Subscribe {
				f.set(func(f *farEnd) { f.id, f.scopes, f.oldest = r.ID, append(f.scopes, r.Scope), max(f.oldest, f.archive) })
			}
		}
	}()
	go func() {
		for err := error(nil); err == nil; _, err = far.Write(f.batch()) {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	return near, nil
}

func (f *farEnd) batch() (b []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.cut {
		return nil
	}
	if f.talking {
		b = trunk.Message{Kind: trunk.Packets, ID: f.id, Run: trunk.Run{Encoder: f.encoder}}.Append(b)
	}
	if f.silence {
		b = trunk.Message{Kind: trunk.Silence, ID: f.id, UpTo: f.oldest}.Append(b)
	} else if f.oldest != 0 {
		b = trunk.Message{Kind: trunk.Resumes, ID: f.id, UpTo: f.oldest}.Append(b)
	}
	if f.unknown {
		b = trunk.Message{Kind: trunk.Unknown, ID: f.id}.Append(b)
	} else if f.linked != 0 && f.scopes[len(f.scopes)-1] == trunk.Everything {
		b = trunk.Message{Kind: trunk.Reached, ID: f.id, UpTo: f.linked}.Append(b)
	} else if !f.queued {
		b = trunk.Message{Kind: trunk.Current, ID: f.id}.Append(b)
	}
	return trunk.Message{Kind: trunk.Tick, UpTo: clock.At(time.Now().Add(-f.behind))}.Append(b)
}

func TestAPartWaitsForItsRelaysOnlyWhileThatCanHelp(t *testing.T) {
	const ms = time.Millisecond
	cut := func(f *farEnd) { f.cut = true }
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
		{"the primary is silent", cut, well, 250 * ms, 450 * ms, [2]bool{false, true}},
		{"a standby that nobody uses is silent", well, cut, 250 * ms, 400 * ms, [2]bool{}},
		{"a standby that nobody uses is behind", well, slow, 250 * ms, 400 * ms, [2]bool{}},
		{"a standby in use is behind", well, func(f *farEnd) { f.talking = true; slow(f) }, time.Second, 1100 * ms, [2]bool{}},
	}
	for _, tt := range tests {
		t.Run(tt.name, func(t *testing.T) {
			withTaps(t, func(ends [2]*farEnd, _ *taps, wait func() time.Duration) {
				ends[0].set(tt.primary)
				ends[1].set(tt.standby)
				if waited := wait(); waited < tt.least || waited > tt.most {
					t.Errorf("waited %v, want %v to %v", waited, tt.least, tt.most)
				}
				for i, end := range ends {
					end.set(func(f *farEnd) {
						if slices.Contains(f.scopes, trunk.Everything) != tt.widened[i] {
							t.Errorf("relay %d was asked for scopes %v", i, f.scopes)
						}
					})
				}
			})
		})
	}
}

func TestAPartWaitsOnlySoLongForARelayThatWasPrimary(t *testing.T) {
	for behind, want := range map[time.Duration]time.Duration{800 * time.Millisecond: 800 * time.Millisecond, 5 * time.Second: lastWords} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.behind = behind })
			taps.follow(taps.standby.relay, taps.primary.relay, 0)
			if waited := wait(); waited < want || waited > want+4*round {
				t.Errorf("waited %v for one that is %v behind, want %v", waited, behind, want)
			}
		})
	}
}

func TestAPartWaitsLongerForAReplayThatIsWaitingItsTurn(t *testing.T) {
	for delay, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, 5 * time.Second: longestReplay} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.queued = true })
			defer time.AfterFunc(delay, func() { ends[0].set(func(f *farEnd) { f.queued = false }) }).Stop()
			taps.subscribe(taps.primary, trunk.Local, 0)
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
		{"a standby's, for a silent primary", func(f *farEnd) { f.cut = true }, func(f *farEnd) { f.queued = true }, longestReplay},
		{"a standby's, beside a sound primary", func(*farEnd) {}, func(f *farEnd) { f.queued, f.talking = true, true }, longestWait},
		{"one from a relay that does not know the room", func(f *farEnd) { f.unknown = true }, func(*farEnd) {}, longestWait},
	}
	for _, tt := range tests {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			ends[0].set(tt.primary)
			ends[1].set(tt.standby)
			taps.subscribe(taps.primary, trunk.Local, 0)
			taps.subscribe(taps.standby, trunk.Local, 0)
			if waited := wait(); waited < tt.want || waited > tt.want+4*round {
				t.Errorf("waited %v for %s, want %v", waited, tt.name, tt.want)
			}
		})
	}
}

func TestAFeedGoesOnWithoutRelaysAfterOneWait(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, _ *taps, wait func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.cut = true })
		}
		if first, second := wait(), wait(); first < 2*silence || first > 2*silence+4*round || second > round {
			t.Errorf("waited %v for one part and %v for the next", first, second)
		}
	})
}

func TestAFeedThatNobodyCanWatchWaitsForItsRelays(t *testing.T) {
	for name, test := range map[string]struct {
		state func(*taps)
		want  time.Duration
	}{
		"without the ledger":                    {func(t *taps) { t.unannounced = true }, time.Minute},
		"far behind a relay that control hears": {func(t *taps) { t.replaying, t.standby.relay.alive = true, true }, time.Minute},
		"far behind":                            {func(t *taps) { t.replaying = true }, longestCatchUp},
	} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			test.state(taps)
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
	cut, slow := func(f *farEnd) { f.cut = true }, func(f *farEnd) { f.behind = time.Hour }
	well, alive := func(*farEnd) {}, func(r *relay) { r.alive = true }
	for name, test := range map[string]struct {
		primary, standby func(*farEnd)
		state            func(*relay)
		waits            bool
	}{
		"relays that control hears":         {cut, cut, alive, true},
		"relays that no other can replace":  {cut, cut, func(r *relay) { r.irreplaceable = true }, true},
		"a primary that is behind":          {slow, well, alive, true},
		"a standby that covers, and lags":   {cut, slow, alive, true},
		"a primary that the standby covers": {cut, well, alive, false},
		"a primary that lacks the room":     {func(f *farEnd) { f.unknown = true }, well, alive, false},
		"a standby beside a sound primary":  {well, func(f *farEnd) { f.talking = true; slow(f) }, alive, false},
	} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			test.state(taps.primary.relay)
			test.state(taps.standby.relay)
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

func TestARelayThatLosesItsPostIsTappedUntilItLetsTheRoomGo(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		var runs atomic.Int64
		old, next := taps.primary.relay, taps.standby.relay
		taps.close()
		taps.deliver = func(trunk.Run, clock.Time) { runs.Add(1) }
		taps.follow(old, nil, 0)
		taps.follow(next, nil, 0)
		if wait(); runs.Load() == 0 {
			t.Error("those who still send to it are not heard")
		}
		ends[0].set(func(f *farEnd) { f.unknown = true })
		time.Sleep(time.Second)
		if taps.follow(next, nil, 0); len(taps.all()) != 1 {
			t.Error("it is still tapped")
		}
	})
}

func TestAFeedWaitsAWhileForAnEncodersRelayThatHasLostItsPost(t *testing.T) {
	for _, test := range []struct {
		encoder     bool
		pause, want time.Duration
	}{{true, 2 * time.Second, 2 * time.Second}, {true, time.Minute, encoderWait}, {false, 2 * time.Second, 0}} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.encoder = test.encoder })
			time.Sleep(time.Second)
			ends[0].set(func(f *farEnd) { f.cut = true })
			defer time.AfterFunc(test.pause, func() { ends[0].set(func(f *farEnd) { f.cut = false }) }).Stop()
			taps.follow(taps.standby.relay, nil, 0)
			if waited := wait(); waited < test.want || waited > test.want+5*round {
				t.Errorf("it waited %v in %+v", waited, test)
			}
		})
	}
}

func TestANewMixerWaitsAMomentForTheReplayOfARelayThatHasLostItsPost(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		old, next := taps.primary.relay, taps.standby.relay
		taps.close()
		ends[0].set(func(f *farEnd) { f.queued = true })
		taps.follow(next, nil, 0)
		taps.inherit([]*relay{old, next}, 0)
		if waited := wait(); waited < 2*silence || waited > 2*silence+4*round {
			t.Errorf("it waited %v, want %v", waited, 2*silence)
		}
	})
}

type closedPort struct{}

func (closedPort) Dial(context.Context, string, string) (net.Conn, error) {
	return nil, syscall.ECONNREFUSED
}

func TestARelayThatIsDownAndRefusesIsNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := connect(t.Context(), closedPort{}, ledger.Node{})
		synctest.Wait()
		if r.irreplaceable = true; r.awaited() {
			t.Error("the feed would wait for it")
		}
		r.trunk.Close()
		time.Sleep(time.Second)
	})
}

func TestAFeedThatIsFarBehindWaitsForASilentStandby(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		taps.replaying = true
		ends[1].set(func(f *farEnd) { f.cut = true })
		time.Sleep(time.Second)
		for !taps.standby.relay.silent() {
			taps.standby.relay.listen()
		}
		if waited := wait(); waited < longestCatchUp-time.Second || waited > longestCatchUp {
			t.Errorf("it waited %v, want about %v", waited, longestCatchUp)
		}
	})
}

// After a pause of the mixer the room counts its input as held, so no relay has been asked for a replay from long ago.
func TestAFeedThatIsFarBehindAndHasItsPacketsPassesAStandbyThatIsCutOff(t *testing.T) {
	var waited time.Duration
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		taps.primary.relay.alive, taps.standby.relay.alive = true, true
		ends[1].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		wait()
		ends[0].set(func(f *farEnd) { f.archive = clock.Time(time.Second) })
		taps.replaying = true
		waited = wait()
	})
	if waited > longestCatchUp+time.Second {
		t.Errorf("it waited %v, until the cut was mended, although the primary had delivered", waited)
	}
}

// waitForTheOnlyArchive returns for how long a feed waits for a primary that is silent for a minute. The standby is new, and has no archive.
func waitForTheOnlyArchive(t *testing.T, controlHears bool) (waited time.Duration) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		taps.replaying, taps.primary.relay.alive = true, controlHears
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
	bug := knownbug.Expect(t, "What is said with no mixer is only on the room's relays")
	if waited := waitForTheOnlyArchive(t, false); waited < time.Minute {
		bug.Errorf("after %v it went on without the primary", waited)
	}
}

func TestAfterACutATrunkGetsTimeToFollowTheLedger(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		for _, end := range ends {
			end.set(func(f *farEnd) { f.cut = true })
		}
		taps.unannounced = true
		for due := clock.At(time.Now()); clock.At(time.Now()).Sub(due) < 3*time.Second; taps.delivered(clock.At(time.Now()), due) {
			time.Sleep(round)
			taps.primary.relay.listen()
			taps.standby.relay.listen()
		}
		taps.unannounced = false
		if waited := wait(); waited < longestWait || waited > longestWait+4*round {
			t.Errorf("it waited %v, want %v", waited, longestWait)
		}
	})
}

func TestAPauseOfOurOwnIsNotCountedAgainstTheRelays(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
		ends[0].set(func(f *farEnd) { f.behind = time.Hour })
		time.Sleep(2 * round)
		due := clock.At(time.Now())
		taps.delivered(due, due)
		time.Sleep(3 * time.Second)
		if taps.delivered(clock.At(time.Now()), due) {
			t.Error("after a pause, a part is cut before its relay has had the time to deliver")
		}
	})
}

func TestTheDetourEndsWhenThePrimaryIsHeardAgain(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, _ *taps, wait func() time.Duration) {
		for _, cut := range []bool{true, false, false} {
			ends[0].set(func(f *farEnd) { f.cut = cut })
			time.Sleep(100 * time.Millisecond)
			wait()
		}
		ends[1].set(func(f *farEnd) {
			if want := []trunk.Scope{trunk.Local, trunk.Everything, trunk.Local}; !slices.Equal(f.scopes, want) {
				t.Errorf("the standby was asked for scopes %v, want %v", f.scopes, want)
			}
		})
	})
}

// The standby's link had a gap, and the primary's replay waits for the feed.
func TestTheDetourEndsWhenThePrimaryIsAheadOfIt(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
		ends[1].set(func(f *farEnd) { f.behind = time.Minute })
		ends[0].set(func(f *farEnd) { f.behind = time.Second })
		taps.subscribe(taps.standby, trunk.Everything, 0)
		time.Sleep(100 * time.Millisecond)
		if taps.reroute(clock.At(time.Now()), 0); taps.standby.scope != trunk.Local {
			t.Error("the feed still waits for the primary's speakers by way of the standby")
		}
	})
}

func TestAnEndedRoomWaitsForItsPrimaryOnlyWhileThatIsAlive(t *testing.T) {
	for _, alive := range []bool{false, true} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			taps.ended, taps.primary.relay.alive, taps.standby.relay.alive = true, alive, true
			ends[0].set(func(f *farEnd) { f.cut = true })
			ends[1].set(func(f *farEnd) { f.talking, f.behind = true, time.Hour })
			defer time.AfterFunc(time.Minute, func() { ends[1].set(func(f *farEnd) { f.behind = 0 }) }).Stop()
			if waited := wait(); alive && waited < time.Minute || !alive && waited > longestWait+2*silence {
				t.Errorf("it waited %v for a primary that is alive: %v", waited, alive)
			}
		})
	}
}

// waitForAStandby returns for how long a feed waits for a standby that has a speaker, and that neither the mixer nor the primary hears for 4 s.
func waitForAStandby(t *testing.T, used bool, after func(*taps)) (waited time.Duration) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
		taps.primary.relay.alive, taps.standby.relay.alive, taps.absent = true, true, !used
		ends[1].set(func(f *farEnd) { f.talking = used })
		wait()
		ends[0].set(func(f *farEnd) { f.linked = clock.At(time.Now()) })
		ends[1].set(func(f *farEnd) { f.cut = true })
		defer time.AfterFunc(4*time.Second, func() { ends[1].set(func(f *farEnd) { f.cut = false }) }).Stop()
		time.Sleep(100 * time.Millisecond)
		after(taps)
		waited = wait()
	})
	return waited
}

// The speaker may have moved there only in the cut.
func TestAFeedWaitsForAStandbyThatIsInUse(t *testing.T) {
	for _, used := range []bool{true, false} {
		if waited := waitForAStandby(t, used, func(*taps) {}); waited < 3*time.Second {
			t.Errorf("after %v it went on without the standby's speakers (it had had some: %v)", waited, used)
		}
	}
}

func TestAFeedGoesOnWithoutAStandbyThatIsDownThoughThePrimaryStillWaits(t *testing.T) {
	if waited := waitForAStandby(t, true, func(taps *taps) {
		taps.subscribe(taps.primary, trunk.Everything, 0)
		taps.standby.relay.alive = false
	}); waited > longestWait+silence {
		t.Errorf("it waited %v", waited)
	}
}

// The standby is only paused, and has what its speaker sent before they moved.
func TestAFeedWaitsForAStandbyThatHasLostItsPost(t *testing.T) {
	bug := knownbug.Expect(t, "What only a relay that loses its post has is not recorded")
	if waited := waitForAStandby(t, true, func(taps *taps) { taps.follow(taps.primary.relay, nil, 0) }); waited < 3*time.Second {
		bug.Errorf("after %v it went on without the standby's speakers", waited)
	}
}

func TestAFeedIsStalledByAStandbyThatThePrimaryDoesNotCoverFor(t *testing.T) {
	withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
		taps.primary.relay.alive, taps.standby.relay.alive = true, true
		due := clock.At(time.Now())
		ends[0].set(func(f *farEnd) { f.linked = due - 1 })
		ends[1].set(func(f *farEnd) { f.cut = true })
		for range 2 * failoverTime / round {
			time.Sleep(round)
			taps.primary.relay.listen()
			taps.standby.relay.listen()
			taps.reroute(clock.At(time.Now()), due)
		}
		if !taps.stalled(clock.At(time.Now()), due) || taps.unheard() != taps.standby.relay {
			t.Error("the mixer would not say that it waits")
		}
	})
}

func TestAFeedIsStalledOnlyByAPrimaryThatNoStandbyCoversFor(t *testing.T) {
	for _, behind := range []time.Duration{0, time.Hour} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
			taps.primary.relay.alive, taps.standby.relay.alive = true, true
			ends[0].set(func(f *farEnd) { f.cut = true })
			ends[1].set(func(f *farEnd) { f.talking, f.behind = true, behind })
			due := clock.At(time.Now())
			for now := due; now.Sub(due) < 2*failoverTime; now = clock.At(time.Now()) {
				taps.primary.relay.listen()
				taps.standby.relay.listen()
				if taps.reroute(now, due); taps.stalled(now, due) {
					if behind == 0 || now.Sub(due) < failoverTime-2*round {
						t.Errorf("stalled after %v, with a standby that is %v behind", now.Sub(due), behind)
					}
					return
				}
				time.Sleep(round)
			}
			if behind != 0 {
				t.Error("the mixer would not say that it waits")
			}
		})
	}
}

// withTaps runs a test in virtual time. wait runs rounds until a part that is due now may be cut.
func withTaps(t *testing.T, test func(ends [2]*farEnd, taps *taps, wait func() time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // for the trunks to end
		defer stop()
		ends := [2]*farEnd{{talking: true}, {}}
		primary, standby := connect(ctx, ends[0], ledger.Node{}), connect(ctx, ends[1], ledger.Node{})
		taps := taps{room: "r", deliver: func(trunk.Run, clock.Time) {}}
		taps.follow(primary, standby, 0)
		wait := func() time.Duration {
			for due := clock.At(time.Now()); ; {
				time.Sleep(round)
				now := clock.At(time.Now())
				primary.listen()
				standby.listen()
				if taps.reroute(now, due); taps.delivered(now, due) {
					return now.Sub(due)
				}
			}
		}
		wait()
		time.Sleep(10 * time.Millisecond)
		test(ends, &taps, wait)
	})
}

func TestCatchingUpGoesFirstUntilOthersHaveWaitedOutTheirCourtesy(t *testing.T) {
	overdue := func(id room.ID, by time.Duration, catchingUp bool) *post {
		return &post{id: id, due: opening.Add(-by), urgency: Urgency{catchingUp: catchingUp}}
	}
	posts := []*post{
		overdue("on time", 50*time.Millisecond, false),
		overdue("taken over", time.Second, true),
		overdue("taken over, and furthest behind", 2*time.Second, true),
		overdue("kept waiting", courtesy+time.Millisecond, false),
	}
	slices.SortFunc(posts, byUrgency(opening))
	for i, want := range []room.ID{"kept waiting", "taken over, and furthest behind", "taken over", "on time"} {
		if posts[i].id != want {
			t.Errorf("place %d goes to the room %q, want %q", i, posts[i].id, want)
		}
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
		withTaps(t, func(ends [2]*farEnd, taps *taps, _ func() time.Duration) {
			taps.standby.used.Store(test.used)
			taps.standby.led, taps.replaying = test.led, test.replaying
			ends[1].set(func(f *farEnd) { f.behind = time.Minute })
			due := clock.At(time.Now())
			time.Sleep(3 * time.Second)
			for range test.reading / round {
				if taps.delivered(clock.At(time.Now()), due) {
					t.Errorf("a part is cut without %s", name)
					return
				}
				time.Sleep(round)
			}
		})
	}
}

// The primary has died in our pause, with packets that we had not read. We hear of the failover before we find it silent.
func TestAMixerThatWakesAfterAFailoverFetchesTheStandbysCopy(t *testing.T) {
	for _, died := range []bool{true, false} {
		withTaps(t, func(ends [2]*farEnd, taps *taps, wait func() time.Duration) {
			ends[0].set(func(f *farEnd) { f.cut = died })
			time.Sleep(3 * time.Second)
			taps.follow(taps.standby.relay, nil, 0)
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
