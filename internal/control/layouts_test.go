package control

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func greyPNG(width int) []byte {
	var b bytes.Buffer
	_ = png.Encode(&b, image.NewGray(image.Rect(0, 0, width, 8)))
	return b.Bytes()
}

func TestALayoutIsChangedFieldByFieldInTheRoomsOrder(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(2)
	host := f.operator.As(tokens[room.Host])
	logo := must(host.UploadImage(t.Context(), id, greyPNG(16)))
	if again := must(host.Via(1).UploadImage(t.Context(), id, greyPNG(16))); again != logo || logo.Width != 16 {
		t.Fatalf("one file is %+v, and then %+v", logo, again)
	}
	tiles := []room.CustomTile{{Rect: room.Rect{X: .667, Width: .334, Height: 1}}}
	must(host.SetLayout(t.Context(), id, room.LayoutChange{Tiles: tiles, Logo: &room.Logo{Image: logo.ID}, HideNames: new(true)}))
	must(host.SetLayout(t.Context(), id, room.LayoutChange{Avatars: map[room.Speaker]room.ImageID{2: logo.ID, 3: logo.ID}}))
	kick := must(host.Change(t.Context(), id, room.Kick, 3))

	at := "PATCH /v1/rooms/" + string(id) + "/layout"
	_, first := f.raw(at, tokens[room.Host], "key", `{"kind":"side_by_side"}`)
	if _, repeat := f.raw(at, tokens[room.Host], "key", `{"kind":"side_by_side"}`); repeat != first {
		t.Errorf("a change is answered with %s, and its repeat with %s", first, repeat)
	}
	if _, other := f.raw(at, tokens[room.Host], "key", `{"kind":"grid"}`); !strings.Contains(other, string(api.KeyReused)) {
		t.Errorf("another layout under the same key gets %s", other)
	}
	want := room.Layout{
		Version: kick.Version + 1, Kind: room.SideBySide, HideNames: true,
		Logo: room.Logo{Image: logo.ID}, Avatars: map[room.Speaker]room.ImageID{2: logo.ID},
	}
	seats := must(host.Room(t.Context(), id)).State
	if diff := cmp.Diff(want, seats.Layout); diff != "" {
		t.Error(diff)
	}
	whole := must(ledger.ReadRoom(t.Context(), f.kv, id)).Seats
	signals := newStream(id, 2, int64(kick.Version)).appendSeats(nil, &whole, nil)
	if !bytes.Contains(signals, []byte(`"kind":"side_by_side"`)) {
		t.Errorf("a speaker is told %s", signals)
	}
}

func TestABadLayoutImageOrMessageIsRefusedAndChangesNothing(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(1)
	other, _ := f.show(0)
	foreign := must(f.operator.UploadImage(t.Context(), other, greyPNG(8))).ID
	before, at := must(f.operator.Room(t.Context(), id)), " /v1/rooms/"+string(id)
	layout, images, messages := "PATCH"+at+"/layout", "POST"+at+"/images", "POST"+at+"/messages"
	for _, c := range []struct{ request, body, want string }{
		{layout, `{"tiles":[{"x":0.6,"width":0.5,"height":1}]}`, "tiles[0] is off the canvas"},
		{layout, `{"tiles":[{"width":1,"height":1},{"y":-0.1,"width":1,"height":1}]}`, "tiles[1] is off the canvas"},
		{layout, `{"tiles":[{"width":640,"height":360}]}`, "the canvas from (0, 0) to (1, 1)"},
		{layout, `{"tiles":[{"width":0,"height":1}]}`, "too small"},
		{layout, `{"tiles":[{"width":1,"height":1,"speaker":1},{"width":1,"height":1,"speaker":1}]}`, "two tiles"},
		{layout, `{"kind":"grid","tiles":[{"width":1,"height":1}]}`, "only the kind custom"},
		{layout, `{"kind":"custom"}`, "at least one tile"},
		{layout, `{"kind":"mosaic"}`, "side_by_side"},
		{layout, `{"logo":{"place":{"x":1,"width":0.1,"height":0.1}}}`, "the logo is off the canvas"},
		{layout, `{"logo":{"image":"http://localhost/logo.png"}}`, "has no image"},
		{layout, `{"background":{"image":"` + string(foreign) + `"}}`, "has no image"},
		{layout, `{"background":{"color":"red"}}`, "#rrggbb"},
		{layout, `{"avatars":{"host":""}}`, "bad_request"},
		{images, "<svg/>", "is no PNG"},
		{images, string(greyPNG(64)[:50]), "damaged"},
		{images, "", "bad_request"},
		{images, strings.Repeat("a", art.MaxBytes+1), "the most is 10 MB"},
		{messages, `{"data":"` + strings.Repeat("é", 513) + `"}`, "this has 1026"},
		{messages, "{\"data\":\"caf\xe9\"}", "not UTF-8"},
		{messages, `{"data":""}`, "bad_request"},
	} {
		if res, body := f.raw(c.request, tokens[room.Host], "", c.body); res.StatusCode/100 != 4 || !strings.Contains(body, c.want) {
			t.Errorf("%.80s: got %d %s, want %q", c.body, res.StatusCode, body, c.want)
		}
	}
	for request, sent := range map[string]string{layout: `{}`, images: `{}`, messages: `{"data":"hello"}`} {
		if _, body := f.raw(request, tokens[2], "", sent); !strings.Contains(body, string(api.Forbidden)) {
			t.Errorf("a guest's %s gets %s", request, body)
		}
	}
	if diff := cmp.Diff(before, must(f.operator.Room(t.Context(), id))); diff != "" {
		t.Errorf("the room changed:\n%s", diff)
	}
}

func TestARoomsImagesAreBoundedAndNoneOutlastsADeletion(t *testing.T) {
	var id room.ID
	f, deleting := newFront(t, Config{}), make(chan bool, 1)
	write := func(ctx context.Context, _ pack.Pack) (err error) {
		if len(deleting) > 0 {
			must(f.operator.EndRoom(ctx, id))
			err = f.servers[0].deleter.Delete(ctx, id)
		}
		return err
	}
	f.servers[0].uploads, f.servers[1].uploads = newUploads(write), newUploads(write)
	id, _ = f.show(0)
	for width := range ledger.MaxImages {
		must(f.operator.UploadImage(t.Context(), id, greyPNG(1+width)))
	}
	if _, err := f.operator.UploadImage(t.Context(), id, greyPNG(500)); api.AsRefusal(err).Code != api.Full {
		t.Errorf("one image too many gets %v", err)
	}

	id, _ = f.show(0)
	deleting <- true
	if _, err := f.operator.UploadImage(t.Context(), id, greyPNG(8)); api.AsRefusal(err).Code != api.Ended {
		t.Errorf("an image whose room is deleted while it is saved gets %v", err)
	}
	if images := must(ledger.Images(t.Context(), f.kv, id)); len(images) > 0 {
		t.Errorf("the deleted room has the images %v", images)
	}
}

func TestAMessageIsKeptUntilTheFeedHasIt(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(0)
	longest := strings.Repeat("<", room.MaxMessage) // Go escapes each.
	var sent []room.Event
	for range room.MaxUnsavedMessages {
		sent = append(sent, must(f.operator.SendMessage(t.Context(), id, longest)))
	}
	send := func() string {
		_, body := f.raw("POST /v1/rooms/"+string(id)+"/messages", tokens[room.Host], "key", `{"data":"one more"}`)
		return body
	}
	if body := send(); !strings.Contains(body, "changes behind") {
		t.Errorf("a message beyond those that the room can hold gets %s", body)
	}
	head := feed.Head{Profile: feed.Standard, Messaged: sent[len(sent)-2].Version}
	must(f.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}))
	send()
	send()
	kept := must(ledger.ReadRoom(t.Context(), f.kv, id)).Seats.Messages
	if len(kept) != 2 || string(kept[0].Data) != longest || string(kept[1].Data) != "one more" || kept[1].At < kept[0].At || kept[0].At == 0 {
		t.Errorf("the room keeps %.200v", kept)
	}
}

func TestNeitherAnImageNorItsRepeatIsAcknowledgedWithoutWitnesses(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(0)
	var witnessed atomic.Bool
	f.servers[1].queue.awaitWitnesses = func(context.Context) error {
		if !witnessed.Load() {
			return context.DeadlineExceeded
		}
		return nil
	}
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusServiceUnavailable, http.StatusCreated} {
		witnessed.Store(want == http.StatusCreated)
		if res, body := f.raw("POST /v1/rooms/"+string(id)+"/images", tokens[room.Host], "", string(greyPNG(8))); res.StatusCode != want {
			t.Errorf("got %d %s, want %d", res.StatusCode, body, want)
		}
	}
}

func TestUploadsAtOnceDoNotPassARoomsLimit(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(0)
	keep := func(i int) *api.Error {
		return f.servers[0].keepImage(t.Context(), id, room.ImageID(strings.Repeat("a", 1+i)), greyPNG(8))
	}
	for i := range ledger.MaxImages - 1 {
		if refusal := keep(i); refusal != nil {
			t.Fatal(refusal)
		}
	}
	const atOnce = 4
	var counted, uploads sync.WaitGroup
	var full atomic.Int32
	counted.Add(atOnce)
	f.servers[0].uploads.write = func(context.Context, pack.Pack) error { counted.Done(); counted.Wait(); return nil }
	for i := range atOnce {
		uploads.Go(func() {
			if refusal := keep(ledger.MaxImages + i); refusal != nil && refusal.Code == api.Full {
				full.Add(1)
			}
		})
	}
	uploads.Wait()
	if saved := must(ledger.Images(t.Context(), f.kv, id)); len(saved) != ledger.MaxImages || full.Load() != atOnce-1 {
		t.Errorf("the room has %d images, and %d were refused as full", len(saved), full.Load())
	}
}
