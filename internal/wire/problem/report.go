package problem

import "kiteline.dev/kiteline/internal/room"

// maxGroups bounds a Report's distinct problems. Past it, a further one loses its message, and so joins others of its kind and reason.
const maxGroups = 256

// A Report is the problems of all of a node's rooms. Each is written once, with the rooms that
// have it, so a relay that sheds 2,000 rooms reports little more than their ids.
type Report []Group

// A Group is one problem, and the rooms that have it.
type Group struct {
	Problem
	Rooms []room.ID `json:"rooms"`
}

// InRoom is the problems of one room.
type InRoom struct {
	Room     room.ID
	Problems []Problem
}

// NewReport returns the report of some rooms.
func NewReport(rooms []InRoom) (r Report) {
	groups := map[Problem]int{}
	for _, in := range rooms {
		for _, p := range in.Problems {
			if _, known := groups[p]; !known && len(r) >= maxGroups {
				p.Message = string(p.Reason)
			}
			if _, known := groups[p]; !known {
				groups[p], r = len(r), append(r, Group{Problem: p})
			}
			r[groups[p]].Rooms = append(r[groups[p]].Rooms, in.Room)
		}
	}
	return r
}
