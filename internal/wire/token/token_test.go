package token

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kiteline.dev/kiteline/internal/wire/mesh"
)

var (
	key   = NewKey(mesh.Secret("ours"))
	now   = time.Unix(1e9, 0)
	guest = Speaker("r", 2)
)

func TestCheck(t *testing.T) {
	good := key.Sign(guest, now.Add(time.Hour))
	operator := strings.Split(key.Sign(Holder{Role: Operator}, now.Add(time.Hour)), ".")
	unsigned := jwt.NewWithClaims(jwt.SigningMethodNone, claims{
		Holder: guest, RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(now.Add(time.Hour))},
	})
	unsigned.Header["kid"] = key.id
	none, _ := unsigned.SignedString(jwt.UnsafeAllowNoneSignatureType)

	for name, c := range map[string]struct {
		text string
		want error
	}{
		"good":           {good, nil},
		"expired":        {key.Sign(guest, now.Add(-time.Second)), ErrExpired},
		"another cell's": {NewKey(mesh.Secret("theirs")).Sign(guest, now.Add(time.Hour)), ErrForged},
		"promoted":       {operator[0] + "." + operator[1] + good[strings.LastIndex(good, "."):], ErrForged},
		"unsigned":       {none, ErrForged},
	} {
		if h, err := key.Check(c.text, now); !errors.Is(err, c.want) || (err == nil) != (h == guest) {
			t.Errorf("%s: got %+v, %v; want %v", name, h, err, c.want)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(key.Sign(guest, now.Add(time.Hour)))
	f.Fuzz(func(t *testing.T, text string) {
		if h, err := key.Check(text, now); err == nil && h != guest {
			t.Errorf("%q passes as %+v", text, h)
		}
	})
}

func TestATokenOutlivesARotationUntilItsSecretIsDropped(t *testing.T) {
	old := key.Sign(guest, now.Add(time.Hour))
	for secret, want := range map[string]error{"ours\nnext": nil, "next\nours": nil, "next": ErrForged} {
		if _, err := NewKey(mesh.Secret(secret)).Check(old, now); !errors.Is(err, want) {
			t.Errorf("under %q: %v", secret, err)
		}
	}
}
