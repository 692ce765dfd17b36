package ledger

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// A signed id has the ten bytes of any other: seven at random, and three of an HMAC under the ledger's newest salt.
// So nothing is stored until its room opens. A rotation of the secret leaves it good, and a recovery, which draws a new salt, does not.
//
// Only the operator may open rooms, so the signature guards against mistakes: an id that is guessable, another service's, or too old.
const nonceSize = 7

// NewID returns a signed id for a room in the named cell, without that name.
func (s Salts) NewID(cell string) room.ID {
	salts, nonce := s.Each(), make([]byte, nonceSize)
	for {
		_, _ = rand.Read(nonce) // It never fails.
		id := signID(salts[0], cell, nonce)
		if _, stale := s.Signed(cell, id); !stale {
			return id
		}
	}
}

// Signed reports whether an id is from [Salts.NewID] in the named cell, and whether that was before a recovery.
func (s Salts) Signed(cell string, id room.ID) (signed, stale bool) {
	bare := strings.TrimPrefix(string(id), cell+"-")
	raw, err := base32.StdEncoding.DecodeString(strings.ToUpper(bare))
	if err != nil || len(raw) < nonceSize {
		return false, false
	}
	signs := func(salt []byte) bool { return hmac.Equal([]byte(signID(salt, cell, raw[:nonceSize])), []byte(bare)) }
	salts := s.Each()
	stale = slices.ContainsFunc(salts[1:], signs)
	return stale || signs(salts[0]), stale
}

func signID(salt []byte, cell string, nonce []byte) room.ID {
	mac := hmac.New(sha256.New, salt)
	mac.Write([]byte(cell + "\n")) // The salt also hashes idempotency keys, and no header has a line break.
	mac.Write(nonce)
	return room.IDFrom(mac.Sum(slices.Clone(nonce)))
}
