package token

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// A viewer's token lets its holder watch one room. It is in the path of every request, where a CDN has to check it
// too, so it is no JWT but EXPIRES.NONCE.MAC: Unix seconds, 16 hex digits, and the first macDigits
// hex digits of the HMAC-SHA256 of ROOM/EXPIRES.NONCE. deploy/varnish-private.vcl has the same check.
// The nonce is random, unless the token is for a user. It is then their [room.UserKey], masked so that a URL does not show who watches.
const (
	macDigits      = 32
	maxViewerToken = 64 // characters
)

// ErrNotForRoom is why a viewer's token is refused, unless it has only expired.
var ErrNotForRoom = errors.New("the token is malformed, or was not given out for this room")

// ViewerKeys sign and check viewers' tokens. The first signs and any verifies, so the secret can be rotated.
type ViewerKeys []*viewerKey

type viewerKey struct {
	text    string
	signers sync.Pool // An edge checks a token for each request. Setting up an HMAC costs three times as much as using it.
}

type signer struct {
	hash.Hash
	scratch []byte
}

// NewViewerKeys derives the keys from the service's secret.
func NewViewerKeys(secret mesh.Secret) (keys ViewerKeys) {
	for _, each := range secret.All() {
		keys = append(keys, newViewerKey(hex.EncodeToString(each.Key("viewers' tokens"))))
	}
	return keys
}

// ParseViewerKeys undoes [ViewerKeys.Texts], joined by commas.
func ParseViewerKeys(texts string) (keys ViewerKeys, _ error) {
	for text := range strings.SplitSeq(strings.TrimSpace(texts), ",") {
		if key, err := hex.DecodeString(text); err != nil || len(key) != sha256.Size {
			return nil, errors.New("the keys are not what `kiteline token viewer-keys` prints")
		}
		keys = append(keys, newViewerKey(text))
	}
	return keys, nil
}

func newViewerKey(text string) *viewerKey {
	return &viewerKey{text, sync.Pool{New: func() any { return &signer{Hash: hmac.New(sha256.New, []byte(text))} }}}
}

// Texts returns the keys for a CDN. Each text is itself the HMAC's key, and is good for nothing but watching.
func (keys ViewerKeys) Texts() (texts []string) {
	for _, k := range keys {
		texts = append(texts, k.text)
	}
	return texts
}

// Sign returns a new token for a room, which names no user.
func (keys ViewerKeys) Sign(id room.ID, expires time.Time) string {
	return keys.SignFor("", id, expires)
}

// SignFor returns a token for a room, which names the user with an id unless that is empty.
func (keys ViewerKeys) SignFor(user string, id room.ID, expires time.Time) string {
	seconds, nonce := strconv.FormatInt(expires.Unix(), 10), rand.Uint64()
	if user != "" {
		nonce = uint64(room.KeyOf(user)) ^ keys[0].mask(id, seconds)
	}
	claims := fmt.Sprintf("%s.%016x", seconds, nonce)
	return fmt.Sprintf("%s.%s", claims, keys[0].mac(id, claims))
}

// NamesAny reports whether a token, which has passed [ViewerKeys.Check], names one of some users.
func (keys ViewerKeys) NamesAny(text string, id room.ID, users []room.UserKey) bool {
	if len(users) == 0 {
		return false
	}
	seconds, rest, _ := strings.Cut(text, ".")
	digits, _, _ := strings.Cut(rest, ".")
	nonce, err := strconv.ParseUint(digits, 16, 64)
	return err == nil && slices.ContainsFunc(keys, func(k *viewerKey) bool {
		return slices.Contains(users, room.UserKey(nonce^k.mask(id, seconds)))
	})
}

// mask returns what hides the user in a room's tokens of one expiry. Nobody is shown enough of that MAC to make a token of it.
func (k *viewerKey) mask(id room.ID, seconds string) uint64 {
	digits := k.mac(id, "user/"+seconds)
	mask, _ := strconv.ParseUint(string(digits[:16]), 16, 64) // They are hex digits.
	return mask
}

// Check returns when a token expires, if it is good for a room at now.
func (keys ViewerKeys) Check(text string, id room.ID, now time.Time) (expires time.Time, _ error) {
	end := len(text) - macDigits - 1
	if end < 0 || len(text) > maxViewerToken || text[end] != '.' || !id.Valid() {
		return time.Time{}, ErrNotForRoom
	}
	for _, k := range keys {
		if mac := k.mac(id, text[:end]); !hmac.Equal(mac[:], []byte(text[end+1:])) {
			continue
		}
		digits, _, _ := strings.Cut(text, ".")
		seconds, _ := strconv.ParseInt(digits, 10, 64) // We wrote them.
		if expires = time.Unix(seconds, 0); !now.Before(expires) {
			return time.Time{}, ErrExpired
		}
		return expires, nil
	}
	return time.Time{}, ErrNotForRoom
}

func (k *viewerKey) mac(id room.ID, claims string) (digits [macDigits]byte) {
	s := k.signers.Get().(*signer)
	defer k.signers.Put(s)
	s.Reset()
	s.scratch = append(append(append(s.scratch[:0], id...), '/'), claims...)
	s.Write(s.scratch)
	s.scratch = s.Sum(s.scratch[:0])
	hex.Encode(digits[:], s.scratch[:macDigits/2])
	return digits
}
