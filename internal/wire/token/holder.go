package token

import "github.com/golang-jwt/jwt/v5"

// HolderOf returns who a token claims that its bearer is, or the zero Holder. It checks nothing.
func HolderOf(text string) Holder {
	var c claims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &c); err != nil {
		return Holder{}
	}
	return c.Holder
}
