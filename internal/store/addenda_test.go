package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A show is a room with one guest, whose relay hands in its log late. Times are in seconds.
type show struct {
	*cell
	intake *intake
	server *httptest.Server
	// stalled is where the feed has stopped, or 0 if it keeps up.
	stalled float64
}

const showID, guest = room.ID("show"), room.Speaker(2)

func second(n float64) clock.Time { return clock.Time(0).Add(time.Duration(n * float64(time.Second))) }

func newShow(t *testing.T) *show {
	s := &show{cell: newCell(t, 3)}
	s.intake = newIntake(s.kv, duties{bucket: s.client, catalog: catalog.New(s.client.Read)}, storeClock, slog.New(slog.DiscardHandler), nil)
	s.server = httptest.NewTLSServer(addendum.Handler(s.intake.save))
	t.Cleanup(s.server.Close)
	_, err := s.kv.Do(t.Context(), ledger.Txn{
		Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey(showID), room.Seats{}), ledger.NewFeed(showID, &feed.Head{Profile: feed.Thin})},
	})
	s.must(err)
	s.change(room.Invite, room.Host, 0)
	return s
}

// change writes a change about the guest as control does, and returns its version.
func (s *show) change(op room.Op, by room.Speaker, at float64) uint64 {
	files, err := ledger.ReadFiles(s.t.Context(), s.kv, []room.ID{showID})
	s.must(err)
	a, before := ledger.Amendment{File: files[0], Reseated: true}, files[0].Seats
	a.Seats.MakeRoom(second(cmp.Or(s.stalled, at)))
	a.Seats, _, err = a.Seats.Apply(room.Change{Op: op, Speaker: guest, By: by})
	s.must(err)
	a.Seats.Date(&before, second(at))
	a.Seats.PlaceRevocations(before.Version, room.Position{Relayed: second(at)})
	a.Seats.SetCutoff(before.Version, room.Cutoff{At: second(at).Add(room.NoticeTime), Sources: [2]uint64{2}})
	_, _, err = ledger.Amend(s.t.Context(), s.kv, ledger.Warrant{}, []ledger.Amendment{a})
	s.must(err)
	return a.Seats.Version
}

func (s *show) retire() {
	s.end(showID, 1)
	_, err := s.kv.Do(s.t.Context(), ledger.Retire(showID))
	s.must(err)
}

// sent returns a run of one packet, whose payload is a letter. Capitals are video.
func sent(letter byte, since uint64, at float64) addendum.Run {
	p := trunk.Packet{Video: letter < 'a', Marker: true, Seq: int64(at * 100), Payload: []byte{letter}}
	p.Capture = second(at)
	return addendum.Run{Run: trunk.Run{Speaker: guest, Stream: trunk.NewStream(since, 7), Records: p.Append(nil)}, Arrived: second(at)}
}

// afterCameraOn marks a run's video as that of a relay which has heard of the end of the guest's first pause.
func afterCameraOn(run addendum.Run) addendum.Run {
	var p trunk.Packet
	p.Read(run.Records)
	p.Unmutes = 1
	run.Records = p.Append(nil)
	return run
}

func (s *show) handIn(runs ...addendum.Run) error { return s.handInWith(room.AirLog{}, runs...) }

// read returns what a relay that reads the ledger at a time can attest.
func (s *show) read(at float64) room.AirLog {
	logs, err := ledger.ReadAirLogs(s.t.Context(), s.kv, []room.ID{"unknown", showID}, second(at))
	s.must(err)
	return logs[showID]
}

func (s *show) handInWith(attested room.AirLog, runs ...addendum.Run) error {
	logs := []addendum.Log{
		{Room: showID, Runs: runs[:1], Vouched: attested}, {Room: "unknown", Runs: runs, Vouched: attested}, {Room: showID, Runs: runs[1:]},
	}
	return addendum.Upload(s.t.Context(), s.server.Client(), s.server.Listener.Addr().String(), logs)
}

// saved returns the payloads that the addenda have added to the speakers' tracks.
func (s *show) saved() string { return s.payloads(feed.SpeakerMedia) }

func (s *show) payloads(kind feed.TrackKind) (got string) {
	for _, p := range s.packets(kind) {
		got += string(p.Payload)
	}
	return got
}

// packets returns those of the guest that the addenda have in one kind of track.
func (s *show) packets(kind feed.TrackKind) (all []track.Packet) {
	annex, err := s.intake.annex(s.t.Context(), showID)
	s.must(err)
	read := func(ref feed.Ref) ([]byte, error) { return s.client.Read(s.t.Context(), ref) }
	for _, ref := range append(annex.Addenda, annex.Head.Addenda...) {
		table, err := feed.Tracks(ref, read)
		s.must(err)
		chunk, found := table.Find(kind, uint32(guest))
		if !found {
			continue
		}
		data, err := read(chunk)
		s.must(err)
		packets, err := track.Decode(data)
		s.must(err)
		all = append(all, packets...)
	}
	return all
}

func (s *show) wantSaved(want string) {
	s.t.Helper()
	if got := s.saved(); got != want {
		s.t.Errorf("the addenda hold %q, want %q", got, want)
	}
}

func TestOnlyWhatWasOnAirIsSavedHoweverLateItIsHandedIn(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	s.change(room.VideoOff, guest, 4)
	s.change(room.CameraOn, guest, 6)
	s.change(room.Mute, room.Host, 10)
	for i := range 20 { // The seats forget the first mute.
		s.change(room.Unmute, room.Host, 20+float64(i))
		s.change(room.Mute, room.Host, 20.5+float64(i))
	}
	unmuted := s.change(room.Unmute, room.Host, 50)
	s.change(room.VideoOff, guest, 55)
	log := []addendum.Run{
		sent('A', joined, 2), sent('X', joined, 5), sent('b', joined, 5), afterCameraOn(sent('C', joined, 7)), sent('X', joined, 8),
		sent('x', joined, 9.9), sent('x', joined, 11), sent('x', joined, 51), // This relay has missed the mute.
		sent('D', unmuted, 52), sent('X', unmuted, 56), sent('e', unmuted, 56),
	}
	s.must(s.handIn(log...))
	s.wantSaved("AbCDe")

	s.change(room.Kick, room.Host, 60)
	s.change(room.End, room.Host, 70)
	s.retire()
	log = append(log, sent('x', unmuted, 61))
	s.must(s.handIn(log...))
	s.wantSaved("AbCDeAbCDe")

	s.must(s.archiver(s.kv).archive(t.Context()))
	s.wantNothingInTheLedger()
	s.must(s.handIn(log...))
	s.wantSaved("AbCDeAbCDeAbCDe")
	s.must(s.archiver(s.kv).archive(t.Context()))
	s.wantNothingInTheLedger()
	s.wantSaved("AbCDeAbCDeAbCDe")

	s.delete(showID)
	s.must(s.handIn(log...))
	s.wantSaved("")
}

func TestWhatARoomsOwnRelayTookBeforeTheCutoffIsSaved(t *testing.T) {
	for _, op := range []room.Op{room.Kick, room.Mute, room.End} {
		s := newShow(t)
		joined := s.change(room.Join, guest, 1)
		s.change(op, room.Host, 10)
		from := func(source uint64, letter byte, arrived float64) addendum.Run {
			run := sent(letter, joined, arrived-5) // Each claims to be old.
			run.Source, run.Arrived = source, second(arrived)
			return run
		}
		s.must(s.handIn(from(2, 'a', 9.9), from(2, 'b', 10.3), from(2, 'x', 10.5), from(1, 'x', 10.1)))
		s.wantSaved("ab")
	}
}

func TestWhatTheHeadsOffsetsHavePassedIsNotSavedAgain(t *testing.T) {
	t.Parallel()
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	head := feed.Head{Profile: feed.Thin, Offsets: feed.Offsets{{Source: 2, Before: second(5)}}}
	_, err := s.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(showID), head.Encode())}})
	s.must(err)
	s.recover(30)
	log := addendum.Log{Room: showID, Sent: second(40), OffsetsApply: true}
	log.Runs = []addendum.Run{sent('x', joined, 3), sent('a', joined, 4), sent('b', joined, 6)}
	log.Runs[0].Source, log.Runs[1].Source, log.Runs[2].Source = 2, 1, 2
	s.must(addendum.Upload(t.Context(), s.server.Client(), s.server.Listener.Addr().String(), []addendum.Log{log}))
	s.wantSaved("ab")
}

// recover leaves the room as a recovery does: ended, with no seats or annex, and with the air log that its mixer had saved by a time.
func (s *show) recover(at float64) { s.recoverWith(s.savedUntil(at)) }

// savedUntil stops the feed, and returns the air log that a recovery would rebuild from it.
func (s *show) savedUntil(at float64) room.AirLog {
	s.stalled = at
	annex, err := ledger.ReadAnnex(s.t.Context(), s.kv, showID)
	s.must(err)
	air := annex.Seats.AirNews(0)
	air.Close(annex.Seats.Version, second(at))
	return air
}

func (s *show) recoverWith(air room.AirLog) {
	annex, err := ledger.ReadAnnex(s.t.Context(), s.kv, showID)
	s.must(err)
	text, _ := json.Marshal(air)
	b, head := pack.NewBuilder(feed.PackID{Writer: 99}), annex.Head
	head.Ended, head.AirLog = true, b.Add(pack.Label{Room: showID, Kind: pack.AirLog}, text)
	s.must(s.client.Write(s.t.Context(), b.Finish()))
	forget := []ledger.Op{ledger.Delete(ledger.SeatsKey(showID)), ledger.DeleteRange("annex/", "annex0")}
	_, err = s.kv.Do(s.t.Context(), ledger.Txn{Then: append(forget, ledger.Put(ledger.HeadKey(showID), head.Encode()))})
	s.must(err)
}

func TestLateMediaIsSavedThoughARecoveryHasLostTheAirLog(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	s.change(room.Mute, room.Host, 10)
	unmuted := s.change(room.Unmute, room.Host, 20)
	s.recover(30)
	s.must(s.handIn(sent('a', joined, 2), sent('x', joined, 11), sent('x', joined, 21), sent('B', unmuted, 22)))
	s.wantSaved("aB")
}

// The stores are away from second 30, and the ledger is lost after second 50. The relay's client obeys nothing.
func TestSpeechThatARelayCouldAttestOutlastsARecovery(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	saved := s.savedUntil(30)
	s.change(room.Mute, room.Host, 38)
	unmuted := s.change(room.Unmute, room.Host, 40)
	s.change(room.VideoOff, guest, 42)
	s.change(room.CameraOn, guest, 44)
	s.change(room.VideoOff, guest, 47)
	attested := s.read(50)
	s.recoverWith(saved)
	log := []addendum.Run{
		sent('a', joined, 29), sent('B', joined, 35), sent('x', joined, 39), sent('x', joined, 41),
		sent('X', unmuted, 43), sent('c', unmuted, 43), afterCameraOn(sent('D', unmuted, 45)),
		sent('X', unmuted, 48), sent('e', unmuted, 49), sent('x', unmuted, 50),
	}
	s.must(s.handInWith(attested, log...))
	s.wantSaved("aBcDe")

	s.must(s.archiver(s.kv).archive(t.Context()))
	s.delete(showID)
	s.must(s.handInWith(attested, log...))
	s.wantSaved("")
	if annex, err := ledger.ReadAnnex(t.Context(), s.kv, showID); err != nil || len(annex.Head.Addenda) > 0 {
		t.Errorf("the deleted recording has the head %+v, %v", annex.Head, err)
	}
}

// The stores are away from second 30. One relay is cut off at 35, and goes on taking the guest's packets after the revocation at 40.
func TestARelayThatMissedARevocationAttestsOnlyUntilItsCut(t *testing.T) {
	for _, op := range []room.Op{room.Kick, room.Mute, room.End} {
		for want, order := range map[string][2]int{"abc": {0, 1}, "bca": {1, 0}} {
			s := newShow(t)
			joined := s.change(room.Join, guest, 1)
			saved, cutOff := s.savedUntil(30), s.read(35)
			s.change(op, room.Host, 40)
			attested := [2]room.AirLog{cutOff, s.read(50)}
			runs := [2][]addendum.Run{
				{sent('a', joined, 34), sent('x', joined, 40.1), sent('X', joined, 45), sent('x', joined, 55)},
				{sent('b', joined, 36), sent('c', joined, 39), sent('x', joined, 41)}, // The last is a copy from the first relay.
			}
			s.recoverWith(saved)
			for _, relay := range order {
				s.must(s.handInWith(attested[relay], runs[relay]...))
			}
			s.wantSaved(want)
		}
	}
}

// The stores are away from second 30. One relay is cut off at 35, and takes the guest's packets until long after the kick at 45.
// A second is cut off at 40, and a third follows the ledger until 50.
func TestSpeechThatAnotherRelayAttestsOutlastsARecovery(t *testing.T) {
	orders := map[string][]int{"abmBnBC": {0, 1, 2}, "abnBCmBC": {0, 2, 1}, "mabBnC": {1, 0, 2}, "nmabBC": {2, 1, 0}, "ab": {0}}
	for want, order := range orders {
		s := newShow(t)
		joined := s.change(room.Join, guest, 1)
		saved, attested := s.savedUntil(30), []room.AirLog{s.read(35), s.read(40)}
		s.change(room.VideoOff, guest, 43)
		s.change(room.Kick, room.Host, 45)
		attested = append(attested, s.read(50))
		runs := [][]addendum.Run{
			{sent('a', joined, 33), sent('b', joined, 34), sent('B', joined,
				36), sent('C', joined, 42), sent('X', joined, 44), sent('x', joined, 46)},
			{sent('m', joined, 39)},
			{sent('n', joined, 44)},
		}
		s.recoverWith(saved)
		for _, relay := range order {
			s.must(s.handInWith(attested[relay], runs[relay]...))
			s.must(s.archiver(s.kv).archive(t.Context()))
		}
		s.wantSaved(want)
	}
}

func TestAnUploadIsNotAnsweredBeforeAllThatItProvesIsSaved(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	saved, cutOff, following := s.savedUntil(30), s.read(35), s.read(50)
	s.recoverWith(saved)
	for _, run := range []addendum.Run{sent('a', joined, 36), sent('a', joined, 36), sent('b', joined, 37)} {
		s.must(s.handInWith(cutOff, run))
	}
	writes := 0
	s.intake.write = func(ctx context.Context, p pack.Pack) error {
		if writes++; writes == 3 {
			return errors.New("the stores are away")
		}
		return s.client.Write(ctx, p)
	}
	if s.handInWith(following, sent('c', joined, 40)) == nil {
		t.Error("the upload was answered, though a write failed")
	}
	s.wantSaved("ca")
	s.must(s.handInWith(following, sent('c', joined, 40)))
	s.wantSaved("cacb")
}

// Each of two stores takes one relay's upload, and neither has read the other's.
func TestUploadsThatCrossDoNotMissEachOther(t *testing.T) {
	for overtaken := range 2 {
		s := newShow(t)
		joined := s.change(room.Join, guest, 1)
		saved := s.savedUntil(30)
		logs := []addendum.Log{
			{Room: showID, Runs: []addendum.Run{sent('a', joined, 36)}, Vouched: s.read(35)},
			{Room: showID, Runs: []addendum.Run{sent('b', joined, 40)}, Vouched: s.read(50)},
		}
		s.recoverWith(saved)
		other := newIntake(s.kv, duties{bucket: s.client, catalog: s.intake.catalog}, storeClock, s.intake.log, nil)
		s.intake.write = func(ctx context.Context, p pack.Pack) error {
			s.intake.write = s.client.Write
			s.must(other.save(ctx, logs[1-overtaken:][:1]))
			return s.client.Write(ctx, p)
		}
		if s.intake.save(t.Context(), logs[overtaken:][:1]) == nil {
			t.Error("the upload that was overtaken is committed")
		}
		s.must(s.intake.save(t.Context(), logs[overtaken:][:1]))
		s.wantSaved("ba")
	}
}

// The feed had passed a pause, so the seats have forgotten it. The stores come back from a backup that is older.
func TestARelayDoesNotAttestVideoInAPauseThatIsForgotten(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	saved := s.savedUntil(5)
	s.change(room.VideoOff, guest, 10)
	s.change(room.CameraOn, guest, 12)
	annex, err := ledger.ReadAnnex(t.Context(), s.kv, showID)
	s.must(err)
	annex.Seats.MakeRoom(second(20))
	s.recoverWith(saved)
	attested := annex.Seats.AirLogUntil(second(30), second(20))
	s.must(s.handInWith(attested, sent('A', joined, 4), sent('X', joined, 11), sent('b', joined, 11), afterCameraOn(sent('C', joined, 21))))
	s.wantSaved("AbC")
}

// A stall of the link leaves a frame with no lower bound, so it might be from a pause before the feed's end. But there was none.
func TestARelayAttestsDelayedVideoOfASpeakerWhoNeverPausedIt(t *testing.T) {
	t.Parallel()
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	annex, err := ledger.ReadAnnex(t.Context(), s.kv, showID)
	s.must(err)
	s.recover(20)
	delayed, p := sent('B', joined, 20.5), trunk.Packet{}
	p.Read(delayed.Records)
	p.Unbounded = true
	delayed.Records = p.Append(nil)
	s.must(s.handInWith(annex.Seats.AirLogUntil(second(30), second(20)), sent('a', joined, 20.5), delayed))
	s.wantSaved("aB")
}

// newCellWithoutTheShow returns one that has been recovered from a backup that is older than the room.
func newCellWithoutTheShow(t *testing.T) *show {
	s := newShow(t)
	forget := []ledger.Op{ledger.Delete(ledger.SeatsKey(showID)), ledger.Delete(ledger.HeadKey(showID))}
	_, err := s.kv.Do(t.Context(), ledger.Txn{Then: forget})
	s.must(err)
	return s
}

func TestARoomThatTheCellHasLostExpiresNoSoonerThanItsOwnRetention(t *testing.T) {
	t.Parallel()
	lost := newShow(t)
	joined, head := lost.change(room.Join, guest, 1), feed.Head{Profile: feed.Thin, Policy: feed.Policy{Retention: time.Hour}}
	_, err := lost.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(showID), head.Encode())}})
	lost.must(err)
	attested := lost.read(20)
	ofAnOlderRelay := room.AirLog{Revocations: attested.Revocations}
	for want, air := range map[time.Duration]room.AirLog{time.Hour: attested, feed.MaxRetention: ofAnOlderRelay} {
		s := newCellWithoutTheShow(t)
		s.must(s.handInWith(air, sent('a', joined, 3)))
		annex, err := s.intake.annex(t.Context(), showID)
		if s.must(err); annex.Head.Policy != (feed.Policy{Private: true, Retention: want}) {
			t.Errorf("its policy is %+v, want a retention of %v", annex.Head.Policy, want)
		}
	}
}

func TestAttestedSpeechOfARoomThatTheCellHasLostIsSavedUntilItIsDeleted(t *testing.T) {
	t.Parallel()
	lost := newShow(t)
	joined := lost.change(room.Join, guest, 1)
	lost.stalled = 2
	lost.change(room.Kick, room.Host, 10)
	attested, log := lost.read(20), []addendum.Run{sent('a', joined, 3), sent('b', joined, 9), sent('x', joined, 11)}

	s := newCellWithoutTheShow(t)
	s.must(s.handInWith(attested, log...))
	s.must(s.archiver(s.kv).archive(t.Context()))
	s.wantSaved("ab")
	s.delete(showID)
	s.must(s.handInWith(attested, log...))
	s.wantSaved("")
}

// In one history the guest is kicked as the ledger is lost, and this relay and the stores do not hear of it. In the other nothing happens.
func TestSpeechThatNobodyCanAttestOutlastsTheLedger(t *testing.T) {
	bug := knownbug.Expect(t, "Speech after a relay last heard from the ledger is lost with the ledger")
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	attested := s.read(30)
	s.recover(30)
	s.must(s.handInWith(attested, sent('a', joined, 31)))
	if s.saved() == "" {
		bug.Errorf("the upload was answered, and nothing of it is saved")
	}
}

func (s *show) wantNothingInTheLedger() {
	s.t.Helper()
	if a, err := ledger.ReadAnnex(s.t.Context(), s.kv, showID); err != nil || a.Head.Rev != 0 || !a.AirLog.Empty() || a.Addenda != nil {
		s.t.Errorf("the ledger still has %+v, %v", a, err)
	}
}

func TestAnUploadThatADeletionOvertakesIsNotCommitted(t *testing.T) {
	for _, place := range []string{"beside its seats", "in the ledger", "in the catalog"} {
		s := newShow(t)
		joined := s.change(room.Join, guest, 1)
		s.change(room.End, room.Host, 10)
		if place != "beside its seats" {
			s.retire()
		}
		if place == "in the catalog" {
			s.must(s.archiver(s.kv).archive(t.Context()))
		}
		s.intake.write = func(ctx context.Context, p pack.Pack) error {
			s.delete(showID)
			s.must(s.archiver(s.kv).archive(ctx))
			return s.client.Write(ctx, p)
		}
		if s.handIn(sent('a', joined, 2)) == nil {
			t.Errorf("with the head %s, the upload was committed", place)
		}
		statuses, err := s.intake.catalog.Statuses(t.Context(), s.kv, []room.ID{showID})
		if err != nil || statuses[0] != catalog.Deleted {
			t.Errorf("with the head %s, the recording's status became %v, %v", place, statuses, err)
		}
	}
}

func TestLateMediaIsAcknowledgedOnlyOnceItsCommitIsWitnessed(t *testing.T) {
	s := newShow(t)
	logs := []addendum.Log{{Room: showID, Runs: []addendum.Run{sent('a', s.change(room.Join, guest, 1), 5)}}}
	silent, committed := errors.New("no store answers"), 0
	s.intake.awaitWitnesses = func(ctx context.Context) error {
		annex, err := ledger.ReadAnnex(ctx, s.kv, showID)
		committed = len(annex.Addenda)
		return cmp.Or(err, silent)
	}
	if err := s.intake.save(t.Context(), logs); !errors.Is(err, silent) || committed != 1 {
		t.Errorf("the relay is told %v, and the witnesses were asked after %d commits", err, committed)
	}
}
