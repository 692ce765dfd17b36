package token

import (
	"errors"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/mesh"
)

func TestAStreamKeyIsGoodOnlyWholeInTimeAndAsAStreamKey(t *testing.T) {
	old, now := mesh.Secret("old"), time.Unix(2e9, 0).UTC()
	key := StreamKey{Room: "east-abc", Speaker: 7, Name: "A/B é", Encoding: 10 * time.Second, Expires: now.Add(time.Second)}
	text := key.Sign(old)
	if got, err := CheckStreamKey(mesh.Secret("new\nold"), text, now); err != nil || got != key {
		t.Errorf("during a rotation it is %+v, %v", got, err)
	}
	if _, err := CheckStreamKey(old, text, key.Expires); !errors.Is(err, ErrStreamKeyExpired) {
		t.Errorf("at its expiry: %v", err)
	}
	forgeries := []string{key.Sign(mesh.Secret("another")), ForOperator(old, time.Hour)}
	for i := range text {
		forgeries = append(forgeries, text[:i], text[:i]+string(text[i]^1)+text[i+1:])
	}
	for _, forged := range forgeries {
		if _, err := CheckStreamKey(old, forged, now); !errors.Is(err, ErrStreamKeyForged) {
			t.Errorf("%q: %v", forged, err)
		}
	}
	if _, err := NewKey(old).Check(text, now); !errors.Is(err, ErrForged) {
		t.Errorf("as a bearer token: %v", err)
	}
}
