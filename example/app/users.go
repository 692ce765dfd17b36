package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"strings"

	"kiteline.dev/kiteline"
)

type user struct {
	kiteline.User
	role string
}

// These stand in for your database and your login.
var (
	users = []user{
		{kiteline.User{ID: "u1", Name: "Ann"}, "host"},
		{kiteline.User{ID: "u2", Name: "Mo"}, "moderator"},
		{kiteline.User{ID: "u3", Name: "Bob"}, "member"},
		{kiteline.User{ID: "u4", Name: "Cyd"}, "member"},
		{kiteline.User{ID: "u5", Name: "Vi"}, "member"},
	}
	sessions = map[string]user{}
)

// signIn returns the key of a new session. It is called only before the server starts.
func signIn(u user) string {
	key := rand.Text()
	sessions[key] = u
	return key
}

// signedIn serves what answer returns as JSON, to those who have a session.
func signedIn[T any](answer func(context.Context, user) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		u, ok := sessions[strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")]
		if !ok {
			http.Error(w, "Sign in with one of the links that the server has printed.", http.StatusUnauthorized)
			return
		}
		result, err := answer(r.Context(), u)
		switch kiteline.CodeOf(err) {
		case "":
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(result)
		case kiteline.Banned:
			http.Error(w, "You are banned from this show.", http.StatusForbidden)
		case kiteline.NotFound, kiteline.Ended:
			http.Error(w, "No show is on. Reload once the host has come.", http.StatusNotFound)
		default:
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
	}
}
