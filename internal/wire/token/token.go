// Package token signs and checks the bearer tokens of operators, hosts, guests and viewers.
//
// A token is a JWT that expires, under a key derived from the cell's secret, so
// any node can check what any other signed. It says who its holder is. Whether a
// guest is still welcome is for the room's seats to say: a speaker's number is
// never given out twice, so a kicked guest's token stays worthless.
package token

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Role is what a token's holder may do.
type Role string

// The roles.
const (
	Operator Role = "operator" // anything, and in any room as its host
	Host     Role = "host"     // speaker 1: anything in one room, until they hand that over
	Guest    Role = "guest"    // look after one seat, or more if the room makes them a moderator or its host
	Audience Role = "audience" // ask for a seat
)

// Holder is who a token says its bearer is.
type Holder struct {
	Role    Role         `json:"role"`
	Room    room.ID      `json:"room,omitempty"`
	Speaker room.Speaker `json:"speaker"`
	// User is who the holder is to the application, if that has said. The token that a room's whole audience shares has none.
	User room.User `json:"user,omitzero"`
	// Maker is the host who renewed this token for another speaker, if one did. It expires with their role,
	// unless the speaker has nothing but a host's invitation, and then it counts as that.
	Maker room.Speaker `json:"maker,omitempty"`
	// Inviter is the host who got this token for a new guest, if one did. It gives a role only while they are the host.
	Inviter room.Speaker `json:"inviter,omitempty"`
	// FormerHost is the Maker of the token that a plain guest has exchanged for this one. It counts as that host's invitation.
	FormerHost room.Speaker `json:"former_host,omitempty"`
	// Secret is that of the client which has made the exchange. The token gives a role that is bound to it. See [room.Secrets].
	Secret uint64 `json:"secret,omitempty,string"`
	// Edge says that an edge has signed this token for itself, to seat an encoder. The tokens that it gets reach no speaker.
	Edge bool `json:"edge,omitempty"`
}

// SeenBy returns the host who got the token for another speaker, and so may have kept a copy, or else Nobody.
func (h Holder) SeenBy() room.Speaker { return cmp.Or(h.Maker, h.Inviter, h.FormerHost) }

// Speaker returns the holder of a token for one room. Nobody is its audience.
func Speaker(id room.ID, who room.Speaker) Holder {
	switch who {
	case room.Nobody:
		return Holder{Role: Audience, Room: id}
	case room.Host:
		return Holder{Role: Host, Room: id, Speaker: who}
	}
	return Holder{Role: Guest, Room: id, Speaker: who}
}

// ForOperator returns an operator's token for the cell with this secret.
func ForOperator(secret mesh.Secret, life time.Duration) string {
	return NewKey(secret).Sign(Holder{Role: Operator, Speaker: room.Host}, time.Now().Add(life))
}

// A Key signs and checks one cell's tokens. While the cell's secret is being
// rotated, it signs under one and accepts either; each token names its own.
type Key struct {
	id       string
	accepted map[string][]byte
}

// NewKey derives the key from the cell's secret.
func NewKey(secret mesh.Secret) Key {
	k := Key{accepted: map[string][]byte{}}
	for _, each := range secret.All() {
		id := hex.EncodeToString(each.Key("token key's id")[:4])
		k.id, k.accepted[id] = cmp.Or(k.id, id), each.Key("tokens")
	}
	return k
}

type claims struct {
	Holder
	// Viewer is a viewer's id as builds of format 6 sign and read it.
	Viewer string `json:"viewer,omitempty"`
	jwt.RegisteredClaims
}

// Sign returns a token for h.
func (k Key) Sign(h Holder, expires time.Time) string {
	c := claims{Holder: h}
	if h.Role == Audience {
		c.Viewer = h.User.ID
	}
	c.ExpiresAt = jwt.NewNumericDate(expires)
	t := jwt.NewWithClaims(jwt.SigningMethodHS256, c)
	t.Header["kid"] = k.id
	text, err := t.SignedString(k.accepted[k.id])
	if err != nil {
		panic(err) // HMAC fails only for a key that is not bytes.
	}
	return text
}

// Why a token is refused.
var (
	ErrExpired = errors.New("the token has expired; ask for a new one")
	ErrForged  = errors.New("the token is malformed, or was not signed by this cell")
)

// Check returns the holder of a token that k signed and that is good at now.
func (k Key) Check(text string, now time.Time) (Holder, error) {
	var c claims
	_, err := jwt.ParseWithClaims(text, &c, k.find,
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
		jwt.WithExpirationRequired(),
		jwt.WithTimeFunc(func() time.Time { return now }))
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return Holder{}, ErrExpired
	case err != nil:
		return Holder{}, ErrForged
	}
	c.User.ID = cmp.Or(c.User.ID, c.Viewer)
	return c.Holder, nil
}

// Expiry returns when a token expires. It checks nothing, so the token must have passed [Key.Check].
func Expiry(text string) time.Time {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &c); err != nil || c.ExpiresAt == nil {
		return time.Time{}
	}
	return c.ExpiresAt.Time
}

// Signs reports whether a token is under the secret that k signs with. It checks nothing else.
func (k Key) Signs(text string) bool {
	t, _, err := jwt.NewParser().ParseUnverified(text, &claims{})
	return err == nil && t.Header["kid"] == k.id
}

func (k Key) find(t *jwt.Token) (any, error) {
	id, _ := t.Header["kid"].(string)
	if key, ok := k.accepted[id]; ok {
		return key, nil
	}
	return nil, fmt.Errorf("unknown key %q", id)
}
