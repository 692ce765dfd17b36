package edge

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// These answer a player that follows a live feed, for callers that must not block. They refuse nothing: whenever they report
// false, the caller asks [hls.answer].

var errNotAtHand = errors.New("those bytes are not in the cache")

// admitAtOnce is [hls.admit] if the room's bans are known, and will be for a while.
func (s *hls) admitAtOnce(id room.ID, token string) (pass, bool) {
	if token != "" {
		if found, ok := s.roomBans.known.GetIfPresent(id); !ok || clock.Elapsed(found.began, time.Now()) > bans.LookupLife*3/4 {
			return pass{}, false
		}
	}
	p, err := s.admit(context.Background(), id, token)
	return p, err == nil
}

// findAtOnce is [hls.find] for a blocking reload whose part is committed, or for a part that is in the cache.
func (s *hls) findAtOnce(v *view, f file, query string) (answer, bool) {
	part, valid := f.last, true
	if f.kind == liveFile {
		part, valid = parseReload(query)
	}
	if !valid || part >= v.Next || !v.has(f.rendition) {
		return answer{}, false
	}
	if f.kind == liveFile {
		if !v.Ended {
			s.heads.keepFollowing(v.room)
		}
		return playlist(v.live(f.rendition), briefly), true
	}
	data, err := readPart(v, f.rendition, part, s.cache.peek)
	if err != nil {
		return answer{}, false
	}
	s.readAhead(v, f.rendition, part+1)
	return newAnswer(contentType(&v.Head, f.rendition), forever, data), true
}

func (c *cache) peek(ref feed.Ref) ([]byte, error) {
	if data, ok := c.saved.GetIfPresent(ref); ok {
		return data, nil
	}
	return nil, errNotAtHand
}
