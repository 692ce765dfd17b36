package room

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAChangeKeepsTheLayoutAndIdentitiesOfALaterBuild(t *testing.T) {
	const later = `"layout":{"kind":"side"},"identities":{"2":{"user":"u7"}}`
	var seats Seats
	if err := json.Unmarshal([]byte("{"+later+"}"), &seats); err != nil {
		t.Fatal(err)
	}
	seats, _, err := seats.Apply(Change{Op: Invite, By: Host})
	if text, _ := json.Marshal(seats); err != nil || !strings.Contains(string(text), later) {
		t.Errorf("the seats became %s, %v", text, err)
	}
}
