package token

import (
	"encoding/base64"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/mesh"
	"kiteline.dev/kiteline/internal/room"
)

func TestAnEdgeOfTheLastReleaseFindsTheRoomOfAStreamKey(t *testing.T) {
	bug := knownbug.Expect(t, "An edge of 0.6.0 refuses a stream key that a host made for a guest")
	for _, maker := range []room.Speaker{room.Nobody, room.Host} {
		raw, err := base64.RawURLEncoding.DecodeString(StreamKey{Room: "abc", Speaker: 2, Maker: maker}.Sign(mesh.Secret("secret")))
		if err != nil {
			t.Fatal(err)
		}
		id, _, _ := strings.Cut(string(raw[streamKeyHeader:len(raw)-streamKeyMAC]), "/") // as 0.6.0 reads it
		if maker == room.Host && id == "abc@1" {
			bug.Errorf("it looks for room %s", id)
		} else if id != "abc" {
			t.Errorf("with maker %d it looks for room %s", maker, id)
		}
	}
}
