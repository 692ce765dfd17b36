package main

import (
	"context"
	"sync"

	"kiteline.dev/kiteline"
)

// A show turns the application's users into Kiteline's tokens. The operator's token never leaves it.
type show struct {
	service *kiteline.Client
	control []string

	mu       sync.Mutex
	room     kiteline.RoomID
	speakers map[string]kiteline.Speaker // the host and the moderators, by their user's id
}

// A pass is all that a page needs to act in the room.
type pass struct {
	Control []string `json:"control"`
	Role    string   `json:"role"`
	Token   string   `json:"token"`
}

var errNoShow = &kiteline.Error{Code: kiteline.NotFound}

func (s *show) enter(ctx context.Context, u user) (pass, error) {
	id, speaker, err := s.place(ctx, u)
	if err != nil {
		return pass{}, err
	}
	request := kiteline.TokenRequest{Speaker: speaker}
	if u.role == "member" {
		request.User = u.User // This token can only ask for a seat.
	}
	token, err := s.service.Token(ctx, id, request)
	return pass{s.control, u.role, token}, err
}

// place returns the room, and the user's number in it if they have one. It opens a room for the host, and invites a moderator.
func (s *show) place(ctx context.Context, u user) (kiteline.RoomID, kiteline.Speaker, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case u.role == "host" && s.isOver(ctx):
		room, err := s.service.CreateRoom(ctx, kiteline.NewRoom{Host: u.User, Private: true})
		if err != nil {
			return "", 0, err
		}
		s.room, s.speakers = room.ID, map[string]kiteline.Speaker{u.ID: kiteline.FirstHost}
	case s.room == "":
		return "", 0, errNoShow
	case u.role == "moderator" && s.speakers[u.ID] == 0:
		invitation, err := s.service.Invite(ctx, s.room, kiteline.InvitationRequest{User: u.User, Moderator: true})
		if err != nil {
			return "", 0, err
		}
		s.speakers[u.ID] = invitation.Speaker
	}
	return s.room, s.speakers[u.ID], nil
}

func (s *show) isOver(ctx context.Context) bool {
	if s.room == "" {
		return true
	}
	_, err := s.service.Room(ctx, s.room)
	return kiteline.CodeOf(err) == kiteline.Ended || kiteline.CodeOf(err) == kiteline.NotFound
}

// viewerToken lets a user watch. A page asks again before it expires, and a banned user is then refused.
func (s *show) viewerToken(ctx context.Context, u user) (string, error) {
	s.mu.Lock()
	id := s.room
	s.mu.Unlock()
	if id == "" {
		return "", errNoShow
	}
	ticket, err := s.service.ViewerToken(ctx, id, kiteline.ViewerRequest{User: u.User, TTLS: 300})
	return ticket.Token, err
}
