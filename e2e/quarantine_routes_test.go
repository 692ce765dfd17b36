package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:shared 2
func TestAnyCellKeepsTheQuarantineForTheOperator(t *testing.T) {
	t.Parallel()
	home, other := startService(t)
	eventually(t, "a room without a quarantine", func() bool {
		out, _ := home.verb("room create --engine synthetic --no-quarantine --json")
		return strings.Contains(out, `"quarantine": false`)
	})
	for _, keeps := range []bool{true, false} {
		var r api.CreatedRoom
		eventually(t, "a room to be admitted", func() bool {
			r, _ = other.operator.In(room.DefaultCell).CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Quarantine: &keeps})
			return r.ID != ""
		})
		guest := home.seatNewGuest(r.ID)
		other.expectVerb(fmt.Sprint("track download --quarantine ", r.ID), "nothing in its quarantine", false)
		other.expectVerb(fmt.Sprint("track download --quarantine ", r.ID, " 2-pcmu.mkv"), "in its quarantine", true)
		other.expectVerb(fmt.Sprint("track list --quarantine ", r.ID, " --token ", r.HostToken), "operator", true)
		for _, c := range []*manualCell{home, other} {
			url := fmt.Sprintf("%s/v1/rooms/%s", c.API[0], r.ID)
			if _, shown := request(t, http.MethodGet, url, r.HostToken, ""); !bytes.Contains(shown, fmt.Appendf(nil, `"quarantine":%v`, keeps)) {
				t.Errorf("GET %s: %.400s", url, shown)
			}
			// Nobody has sent anything, so the operator finds no file.
			for path, operators := range map[string]int{"/quarantine": 200, "/quarantine/2-pcmu.mkv": 404} {
				statuses := map[string]int{c.AdminToken: operators, r.HostToken: 403, guest.Token: 403, r.AudienceToken: 403, "": 401}
				for credential, want := range statuses {
					if status, answer := request(t, http.MethodGet, url+path, credential, ""); status != want {
						t.Errorf("GET %s with the token %q: %d %.200s, want %d", url+path, credential, status, answer, want)
					}
				}
			}
		}
	}
}
