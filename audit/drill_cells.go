package main

import (
	"fmt"
)

// cells drains a cell, loses single nodes, and then parts the two cells, while all clients use both.
func cells(s *trial) error {
	s.crowd(true)
	for _, name := range s.cells {
		drained := s.insist(request{method: "POST", path: "/cells/" + name + "/drain", token: s.admin})
		s.expect("cell_drains", drained.status == 200, "the drain of %s got %s", name, gist(drained))
		for i := range 24 {
			resp := request{
				method: "POST", path: "/rooms", token: s.admin, key: fmt.Sprint(name, i), body: `{"engine":"synthetic","profile":"thin"}`,
			}.send(s.ctx, s.api(i))
			opened := decode[struct{ ID, Cell string }](resp)
			s.expect("cell_drains", resp.status == 201 && opened.Cell != name, "with %s drained, an opening got %s in %q: %s",
				name, gist(resp), opened.Cell, decode[refusal](resp).Reason)
			if resp.status == 201 {
				s.insist(request{method: "DELETE", path: "/rooms/" + opened.ID, token: s.admin})
			}
		}
		s.claim("cell_drains", "the removal of a drained cell that has rooms", "unsafe",
			decode[refusal](s.insist(request{method: "DELETE", path: "/cells/" + name, token: s.admin})).Code)
		s.insist(request{method: "POST", path: "/cells/" + name + "/undrain", token: s.admin})
		s.wait(2)
	}
	for until := now() + *duration/2; now() < until && s.ctx.Err() == nil; s.wait(2) {
		n := s.nth(pickFrom(s, "control", "control", "edge"), s.rng.IntN(6))
		undo := s.hit(s.anyFault(n), true, n)
		s.wait(pickFrom(s, 0.6, 1, 2, 4))
		undo()
		s.well()
	}
	cellsApart.Store(true)
	for _, do := range []string{"cut", "dumb", "kill", "pause"} {
		undo := s.hit(do, true, s.of(pickFrom(s, s.cells...))...)
		s.wait(8)
		undo()
		s.well()
		s.wait(6)
	}
	return nil
}

// blip cuts one control node off for a moment, again and again, while clients open rooms. Both cells stay up.
func blip(s *trial) error {
	s.fleeting(8)
	s.wait(3)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(3) {
		undo := s.hit("cut", false, s.nth("control", s.rng.IntN(6)))
		s.wait(1 + s.rng.Float64())
		undo()
	}
	return nil
}

// calm is blip with no fault.
func calm(s *trial) error {
	s.fleeting(8)
	s.wait(duration.Seconds())
	return nil
}
