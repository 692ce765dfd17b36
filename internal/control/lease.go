package control

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

// A lease is how long a signaling stream may last, which is as long as its client's newest token.
type lease struct {
	expires time.Time
	// renewable is set while the client has a seat. They would otherwise go off the air with their token.
	renewable bool
	// outgoing says that the token is under a secret which a rotation is about to drop, or is otherwise to be replaced at once.
	outgoing bool
	sign     func() string
}

// appendRenewal appends a new token to a stream's text, once half of a token's life is left, or if its secret is outgoing.
func (l *lease) appendRenewal(text []byte, now time.Time) []byte {
	if !l.renewable || !l.outgoing && l.expires.Sub(now) > tokenLife/2 {
		return text
	}
	l.expires, l.outgoing = now.Add(tokenLife), false
	return api.AppendSignal(slices.Clip(text), api.Signal{Token: l.sign()})
}
