package control

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestAStreamKeyNeedsARealRoomAnEdgeAndAnInvitation(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	id, _ := f.show(1)
	expect := func(ask api.StreamKeyRequest, code api.Code) api.StreamKey {
		t.Helper()
		key, err := f.operator.StreamKey(t.Context(), id, ask)
		if (err != nil || code != "") && api.CodeOf(err) != code {
			t.Errorf("%+v: %v, want %q", ask, err, code)
		}
		return key
	}
	expect(api.StreamKeyRequest{}, api.BadRequest)
	f.makeReal(id)
	expect(api.StreamKeyRequest{}, api.AtCapacity)
	for _, edge := range []ledger.Node{
		{Name: "far", Site: "far", RTMP: "rtmp://far/live"}, {Name: "near", RTMP: "rtmp://near/live"}, {Name: "shut"},
	} {
		edge.Role = ledger.Edge
		rev := must(ledger.Register(t.Context(), f.kv, edge)).Rev
		for _, s := range f.servers {
			_ = s.mirror.WaitFor(t.Context(), rev)
		}
	}
	expect(api.StreamKeyRequest{Speaker: 3}, api.NotInvited)
	expect(api.StreamKeyRequest{Name: "two\nlines"}, api.BadRequest)
	expect(api.StreamKeyRequest{TTLS: 604801}, api.BadRequest)
	for ask, want := range map[*api.StreamKeyRequest]token.StreamKey{
		{}: {Speaker: room.Host, Encoding: 3 * time.Second},
		{Speaker: 2, Name: "B", EncodingMS: new(int64)}: {Speaker: 2, Name: "B"},
	} {
		made := expect(*ask, "")
		want.Room, want.Expires = id, made.Expires
		if got := must(token.CheckStreamKey(secret, made.Key, time.Now())); got != want {
			t.Errorf("the key is %+v, want %+v", got, want)
		}
		if !slices.Equal(made.URLs, []string{"rtmp://near/live", "rtmp://far/live"}) || made.URL != made.URLs[0] {
			t.Errorf("the URLs are %s of %v", made.URL, made.URLs)
		}
	}
}
