package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

var noon = time.Unix(1_800_000_000, 0)

func TestAViewersTokenIsGoodForOneRoomUntilItExpires(t *testing.T) {
	keys := NewViewerKeys(mesh.Secret("ours"))
	text, early := keys.Sign("r", noon), noon.Add(-time.Nanosecond)
	if expires, err := keys.Check(text, "r", early); err != nil || !expires.Equal(noon) {
		t.Errorf("a good token expires at %v: %v", expires, err)
	}
	if _, err := keys.Check(text, "r", noon); !errors.Is(err, ErrExpired) {
		t.Errorf("at its expiry: %v", err)
	}
	if keys.Sign("r", noon) == text {
		t.Error("two viewers have the same token")
	}
	bad := []string{"", text + "0", "0" + text, keys.Sign("r2", noon), NewViewerKeys(mesh.Secret("theirs")).Sign("r", noon)}
	for i := range text {
		changed := []byte(text)
		changed[i] ^= 1
		bad = append(bad, string(changed), text[:i], text[i+1:])
	}
	for _, forged := range append(bad, ForOperator(mesh.Secret("ours"), time.Hour)) {
		if _, err := keys.Check(forged, "r", early); !errors.Is(err, ErrNotForRoom) {
			t.Errorf("%q: %v", forged, err)
		}
	}
}

func TestViewersTokensOutliveEachStepOfARotation(t *testing.T) {
	steps := []string{"old", "old\nnew next", "new next\nold", "next"}
	for i, signer := range steps {
		text := NewViewerKeys(mesh.Secret(signer)).Sign("r", noon)
		for j, checker := range steps {
			_, err := NewViewerKeys(mesh.Secret(checker)).Check(text, "r", noon.Add(-time.Hour))
			if unknown := i < 2 && j == 3 || i >= 2 && j == 0; unknown != (err != nil) {
				t.Errorf("signed under %q and checked under %q: %v", signer, checker, err)
			}
		}
	}
}

func TestACDNCanCheckATokenAsTheManualSays(t *testing.T) {
	keys := NewViewerKeys(mesh.Secret("ours"))
	text := keys.Sign("r", noon)
	claims := text[:len("1800000000.0123456789abcdef")]
	mac := hmac.New(sha256.New, []byte(keys.Texts()[0]))
	mac.Write([]byte("r/" + claims))
	if want := fmt.Sprintf("%s.%.16x", claims, mac.Sum(nil)); text != want {
		t.Errorf("the token is %s; want %s", text, want)
	}
}

func FuzzViewersTokens(f *testing.F) {
	keys := NewViewerKeys(mesh.Secret("ours"))
	f.Add(keys.Sign("other", noon))
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := keys.Check(text, "r", noon.Add(-time.Hour)); err == nil {
			t.Errorf("%q is accepted", text)
		}
	})
}

func BenchmarkCheckAViewersToken(b *testing.B) {
	keys := NewViewerKeys(mesh.Secret("ours"))
	text := keys.Sign("west-2hcupjpgrbge3247", noon)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := keys.Check(text, "west-2hcupjpgrbge3247", noon.Add(-time.Hour)); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAViewersTokenNamesItsUserThroughARotation(t *testing.T) {
	before, during := NewViewerKeys(mesh.Secret("old")), NewViewerKeys(mesh.Secret("new"))
	during = append(during, before...)
	for user, want := range map[string]bool{"troll": true, "fan": false, "": false} {
		if got := during.NamesAny(before.SignFor(user, "r", noon), "r", []room.UserKey{room.KeyOf("troll"), room.KeyOf("")}); got != want {
			t.Errorf("whether the token of %q is banned is %v", user, got)
		}
	}
}

func BenchmarkLookingForAViewerAmongTheMostBans(b *testing.B) {
	keys, banned := NewViewerKeys(mesh.Secret("ours")), make([]room.UserKey, room.MaxBans)
	text := keys.SignFor("fan", "r", noon)
	for b.Loop() {
		keys.NamesAny(text, "r", banned)
	}
}
