package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var onAirWords, doubtfulWords = bytes.Repeat([]byte("on air. "), 20), bytes.Repeat([]byte("a doubt "), 20)

// recordQuarantine saves a part in which the host has a track and a quarantined file, and speaker 2 only a quarantined file.
func (f *front) recordQuarantine(id room.ID) {
	var chunks track.Builder
	packet := func(words []byte) *trunk.Packet {
		return &trunk.Packet{Bounds: capture.Bounds{Capture: clock.Time(time.Second)}, Payload: words}
	}
	chunks.Add(room.Host, 1, packet(onAirWords))
	chunks.Quarantine(room.Host, 2, packet(doubtfulWords))
	chunks.Quarantine(2, 3, packet(doubtfulWords))
	var table feed.Bundle
	var data []byte
	for _, chunk := range chunks.Finish() {
		data = chunk.AddTo(&table, data)
	}
	b := pack.NewBuilder(feed.PackID{})
	head := feed.Head{Profile: feed.Standard, Next: 1, Bytes: 1, Anchors: []feed.Anchor{{At: 1}}}
	head.Recent = []feed.Ref{b.AddBundle(pack.Label{Room: id}, table, data)}
	f.pack = slices.Concat(b.Finish().Chunks...)
	must(f.kv.Do(f.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
}

func readAndClose(body io.ReadCloser) []byte {
	defer body.Close()
	return must(io.ReadAll(body))
}

func TestTheQuarantineAndTheTracksHaveNothingOfEachOther(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	f.recordQuarantine("show")
	tracks, quarantined := must(f.operator.Tracks(ctx, "show")), must(f.operator.Quarantine(ctx, "show"))
	if len(tracks) != 1 || len(quarantined) != 2 {
		t.Fatalf("the tracks are %v, and the quarantine has %v", tracks, quarantined)
	}
	file := readAndClose(must(f.operator.OpenTrack(ctx, "show", tracks[0].Name)))
	if !bytes.Contains(file, onAirWords) || bytes.Contains(file, doubtfulWords) {
		t.Error("the track does not have exactly what was on air")
	}
	for _, listed := range quarantined {
		file := readAndClose(must(f.operator.OpenQuarantined(ctx, "show", listed.Name)))
		if bytes.Contains(file, onAirWords) || !bytes.Contains(file, doubtfulWords) {
			t.Errorf("%s does not have exactly what was quarantined", listed.Name)
		}
	}
	refused(t, api.NotFound)(f.operator.OpenTrack(ctx, "show", "2-pcmu.mkv"))
	refused(t, api.NotFound)(f.operator.OpenQuarantined(ctx, "show", "3-pcmu.mkv"))
	refused(t, api.NotFound)(f.operator.Quarantine(ctx, "another"))

	res := f.getOverHTTP10("/v1/rooms/show/quarantine/1-pcmu.mkv")
	defer res.Body.Close()
	if name := res.Header.Get("Content-Disposition"); !strings.Contains(name, "show-quarantine-1-pcmu.mkv") || res.ContentLength <= 0 {
		t.Errorf("the download has the header %v", res.Header)
	}
	if !isDownload(httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/rooms/show/quarantine/1-pcmu.mkv", nil)) {
		t.Error("the download has the deadline of a request")
	}
}

func TestOnlyTheOperatorReadsTheQuarantineOfALiveOrEndedRoom(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	id, tokens := f.show(2)
	must(f.operator.Change(ctx, id, room.Promote, 3))
	others := []string{tokens[room.Host], tokens[2], tokens[3], must(f.operator.Token(ctx, id, room.Nobody)).Token}
	f.recordQuarantine(id)
	for _, ended := range []bool{false, true} {
		if ended {
			must(f.operator.EndRoom(ctx, id))
		}
		for _, other := range others {
			refused(t, api.Forbidden)(f.operator.As(other).Quarantine(ctx, id))
			refused(t, api.Forbidden)(f.operator.As(other).OpenQuarantined(ctx, id, "2-pcmu.mkv"))
		}
		// No name under the route that the host may use leads to the quarantine.
		for _, name := range []string{"2-pcmu.mkv", "..%2Fquarantine%2F2-pcmu.mkv", "../quarantine/2-pcmu.mkv", "2-pcmu.mkv?quarantine=true"} {
			if res, _ := f.raw(fmt.Sprintf("GET /v1/rooms/%s/tracks/%s", id, name), tokens[room.Host], "", ""); res.StatusCode/100 != 4 {
				t.Errorf("for the track %s, the host gets %s", name, res.Status)
			}
		}
		if file := readAndClose(must(f.operator.OpenQuarantined(ctx, id, "2-pcmu.mkv"))); !bytes.Contains(file, doubtfulWords) {
			t.Errorf("the operator's file lacks the media (ended: %v)", ended)
		}
	}

	head := must(ledger.Heads(ctx, f.kv, []room.ID{id}))[0].Head
	head.Ended = true
	must(f.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
	must(f.operator.DeleteRecording(ctx, id))
	refused(t, api.NotFound)(f.operator.Quarantine(ctx, id))
	refused(t, api.NotFound)(f.operator.OpenQuarantined(ctx, id, "2-pcmu.mkv"))
}

func TestEachWayOfOpeningARoomCanRefuseAQuarantine(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{Admission: "off"}), t.Context()
	operator := token.ForOperator(secret, time.Hour)
	for choice, want := range map[string]bool{``: true, `,"quarantine":true`: true, `,"quarantine":false`: false} {
		body, opposite := `{"engine":"synthetic"`+choice+`}`, fmt.Sprintf(`{"engine":"synthetic","quarantine":%v}`, !want)
		for _, route := range []string{"POST /v1/rooms", "PUT /v1/rooms/" + string(must(f.operator.NewRoomID(ctx, api.NewRoom{})).ID)} {
			var created api.CreatedRoom
			if _, answer := f.raw(route, operator, body, body); json.Unmarshal([]byte(answer), &created) != nil || created.ID == "" {
				t.Fatalf("%s with %s gets %s", route, body, answer)
			}
			shown, booking := must(f.operator.Room(ctx, created.ID)), must(ledger.ReadRoom(ctx, f.kv, created.ID)).Placement.Booking
			if *created.Quarantine != want || *shown.Quarantine != want || booking.NoQuarantine == want {
				t.Errorf("after %s with %s, the room shows %v, and is booked as %+v", route, body, *shown.Quarantine, booking)
			}
			if _, answer := f.raw(route, operator, body, opposite); !strings.Contains(answer, "key_reused") {
				t.Errorf("the other choice under the same key gets %s", answer)
			}
		}
	}
	if res, answer := f.raw("POST /v1/rooms", operator, "", `{"quarantine":"false"}`); res.StatusCode != api.BadRequest.Status() {
		t.Errorf("a choice that is no boolean gets %s", answer)
	}
}
