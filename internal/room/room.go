// Package room is the vocabulary of a live room: who sits where, the one order
// in which that changes, and which nodes carry it.
//
// It is a pure state machine. The ledger decides which change comes next; this
// package says what the change does, the same way on every node.
package room

import (
	"encoding/base32"
	"strings"
)

// ID names a room. It is safe in a URL and in a ledger key.
type ID string

// idLength gives 80 random bits: a feed's URL is public, so it must not be guessable.
const idLength = 16

// IDFrom returns the ID that the first ten bytes of an unguessable hash spell.
func IDFrom(hash []byte) ID {
	return ID(strings.ToLower(base32.StdEncoding.EncodeToString(hash)[:idLength]))
}

// Valid reports whether id could name a room.
func (id ID) Valid() bool {
	foreign := func(r rune) bool {
		letter, digit := 'a' <= r && r <= 'z', '0' <= r && r <= '9'
		return !letter && !digit && r != '-'
	}
	return len(id) > 0 && len(id) <= 2*idLength && !strings.ContainsFunc(string(id), foreign)
}

// Speaker names a person within one room. A number is never given out twice.
type Speaker uint32

const (
	// Nobody is the speaker of an empty seat.
	Nobody Speaker = 0
	// Host is the first speaker of every room, and its host until they hand that over: see [Seats.HostNow].
	// Guests follow, as they are invited.
	Host Speaker = 1
)

const (
	// MaxSeats counts the host's seat, which is at first seat 0, and eight for guests.
	MaxSeats = 9
	// Slots is how many others a speaker can hear.
	Slots = MaxSeats - 1
)

// SeatInSlot returns the seat that the speaker at seat listener gets in one of their
// receive slots. It never changes, so a seat change needs no new SDP.
func SeatInSlot(listener, slot int) int {
	if slot >= listener {
		return slot + 1
	}
	return slot
}

// SlotOfSeat is the inverse of SeatInSlot. A listener has no slot for their own seat.
func SlotOfSeat(listener, seat int) (slot int, ok bool) {
	if seat > listener {
		return seat - 1, true
	}
	return seat, seat != listener
}

// MaxLargeTiles is how many cameras a room may have for every listener to get each at its full size.
// With more, the videos are shown small, and a relay forwards smaller simulcast layers.
const MaxLargeTiles = 4
