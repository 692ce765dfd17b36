package main

import (
	"context"
	crand "crypto/rand"
	"errors"
	"hash/crc32"
	"log"
	"math"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

// restarts upgrades every node as docs/operations/upgrading.md says, which no viewer is to see.
func restarts(s *trial) error {
	s.talk(3)
	s.open(6, "thin", (*room).scramble)
	s.fleeting(4)
	s.wait(5)
	s.rec.From = now()
	s.rollAll()
	s.wait(5)
	return nil
}

// members takes a control node out of the ledger and puts it back, again and again, while nodes are killed and paused.
func members(s *trial) error {
	s.crowd(true)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		n := s.nth("control", s.rng.IntN(3))
		for _, verb := range []string{"demote", "add"} {
			s.changeMembers(s.nth("control", s.rng.IntN(3)), verb, n.name)
			s.well()
			s.wait(2)
		}
	}
	return nil
}

// forceQuorum loses one control node as another restarts, and follows "A lost majority" in docs/operations/recovering.md.
// Both stop at one moment. If the lost one went first, the others would serve by themselves.
func forceQuorum(s *trial) error {
	s.crowd(true)
	s.talk(2)
	control := s.shuffled("control")
	s.must(errors.Join(control[0].process.Signal(syscall.SIGSTOP), control[1].process.Signal(syscall.SIGSTOP)))
	lost := s.hit("wipe", true, control[0])
	s.wait(3)
	s.hit("kill", true, control[1])()
	s.wait(4)
	out, err := s.command("node", "force-quorum", "--yes", "--join", s.addresses("control"))
	s.expect("operates", err == nil, "force-quorum: %v: %s", err, out)
	s.must(s.awaitReady(control[1:]...))
	s.wait(5)
	lost()
	s.wait(2)
	s.operate("node", "add", control[0].name)
	s.well()
	s.wait(10)
	return nil
}

// stores retires one of five stores after another, as "Removing any other node" in docs/operations/operating.md says,
// and brings it back empty.
// Meanwhile the others are killed, paused and cut off.
func stores(s *trial) error {
	s.crowd(true)
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; {
		n := s.nth("store", s.rng.IntN(5))
		s.hit(pickFrom(s, "drain", "kill"), true, n)
		for back := now() + 30*time.Second; now() < back && s.ctx.Err() == nil; s.wait(2) {
			if other := s.nth("store", s.rng.IntN(5)); other != n {
				undo := s.hit(pickFrom(s, "kill", "pause", "cut", "dumb", "deaf"), true, other)
				s.wait(pickFrom(s, 0.3, 1, 3))
				undo()
			}
		}
		s.operate("node", "remove", n.name)
		s.hit("wipe", true, n)()
		s.well()
	}
	for _, n := range s.role("store") {
		s.stocked(n)
	}
	return nil
}

// rollAll drains and restarts one node after another, as docs/operations/upgrading.md says.
func (s *trial) rollAll() {
	for _, n := range s.nodes {
		s.hit("drain", false, n)()
		s.well()
	}
}

func (s *trial) rotateSecret(step string) {
	err := execute(s.binary, "secret", s.secret(), "--rotate", step)
	s.expect("operates", err == nil, "%v", err)
	s.rollAll()
}

// rotate takes the first two steps of a rotation, which is to cost no downtime.
func rotate(s *trial) error {
	s.talk(3)
	s.open(3, "thin", (*room).scramble)
	s.fleeting(3)
	s.rotateSecret("add")
	s.rotateSecret("use")
	s.wait(5)
	return nil
}

// dropSecret takes the last step of a rotation under load. The old secret's tokens are then void, and its keys still spent.
func dropSecret(s *trial) (err error) {
	opening := request{"POST", "/rooms", s.admin, crand.Text(), thinRoom}
	opened := s.insist(opening)
	old := s.roomOf(opened)
	s.rotateSecret("add")
	s.rotateSecret("use")
	if s.admin, err = s.command("token", "operator"); err != nil {
		return err
	}
	s.must(s.learnHookKey())
	s.talk(3)
	s.open(3, "thin", (*room).scramble)
	s.fleeting(3)
	uses := []request{old.request(host, "GET", "", ""), {method: "GET", path: "/rooms", token: opening.token}}
	for _, want := range []int{200, 401} {
		if want == 401 {
			s.rotateSecret("drop")
		}
		for i := range 6 {
			s.claim("dropped", "a token of the old secret", want, s.settle(uses[i%2], i).status)
		}
	}
	opening.token = s.admin
	again := gist(s.insist(opening))
	s.expect("one_room", again == gist(opened) || strings.HasSuffix(again, "key_reused"),
		"a key got %q, and after a rotation %q", gist(opened), again)
	s.wait(5)
	return nil
}

// upgrade stops every node under load, and starts the audited binary on the disks of the previous one.
func upgrade(s *trial) error {
	s.crowd(*engine != "real")
	s.wait(duration.Seconds())
	restart := s.hit("kill", true, s.nodes...)
	s.binary, s.rec.Upgraded = *program, now()
	restart()
	s.old.Store(false)
	s.well()
	s.wait(20)
	return nil
}

// upgradeLive is upgrade with real rooms, which then get layouts and messages, and lose a mixer.
func upgradeLive(s *trial) error {
	err := upgrade(s)
	s.dress(s.rooms)
	s.wait(5)
	s.hit("kill", true, s.carrier(s.rooms[0], "mixer"))()
	s.well()
	s.wait(10)
	return err
}

// replace has a fourth control node take the place of a member, dead or alive, again and again, while others have faults.
func replace(s *trial) error {
	s.crowd(true)
	control := s.role("control") // The last is no member.
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(2) {
		i := s.rng.IntN(3)
		old, revive := control[i], func() {}
		if do := pickFrom(s, "", "kill", "wipe", "pause", "cut"); do != "" {
			revive = s.hit(do, true, old)
			s.wait(s.rng.Float64() * 3)
		}
		s.changeMembers(control[3], "replace", old.name, control[3].name)
		revive()
		control[i], control[3] = control[3], old
		s.well()
	}
	return nil
}

// changeMembers runs a verb of `kiteline node`. Half of the time, a control node has a short fault meanwhile.
func (s *trial) changeMembers(victim *node, args ...string) {
	var change sync.WaitGroup
	change.Go(func() { s.operate(append([]string{"node"}, args...)...) })
	if s.wait(s.rng.Float64()); s.rng.IntN(2) == 0 {
		undo := s.hit(pickFrom(s, "kill", "pause", "cut"), true, victim)
		s.wait(s.rng.Float64() * 2)
		undo()
	}
	change.Wait()
}

// backup follows "Backing up" in docs/operations/recovering.md, loses every disk, and restores the backup.
func backup(s *trial) error {
	rooms := s.talk(4)
	s.fleeting(6)
	store := s.nth("store", s.rng.IntN(3))
	s.wait(5)
	undo := s.hit(pickFrom(s, "wipe", "kill", "cut", "pause"), true, store)
	s.wait(6)
	undo()
	s.well()
	s.actors.stop()
	s.actors = newCrew(s.ctx)
	sums := map[*room]uint32{}
	for _, r := range rooms {
		r.change(host, "end", 0)
	}
	s.wait(3)
	for _, r := range rooms {
		s.awaitClose(r, func() int { return 0 })
		resp, err := r.reread(0, "recording.mp4")
		s.must(err)
		sums[r] = crc32.ChecksumIEEE(resp.body)
	}
	s.expect("three_copies", s.stocked(store), "%s still wants packs", store.name)
	store.doomed.Store(true)
	s.operate("node", "drain", store.name)
	if !s.exits(store, 2*patience) {
		store.kill()
	}
	s.must(copyDisk(s.disk(store), s.disk(store)+".old"))
	s.stop()
	for _, n := range s.nodes {
		s.must(os.RemoveAll(s.disk(n)))
	}
	s.must(os.Rename(s.disk(store)+".old", s.disk(store)))
	for _, n := range s.nodes {
		s.must(s.start(n))
		n.doomed.Store(true) // It restarts itself.
	}
	s.wait(3)
	out, err := s.command(s.recovery()...)
	s.expect("operates", err == nil, "recover: %v: %s", err, out)
	s.well()
	for _, r := range rooms {
		resp, err := r.reread(0, "recording.mp4")
		s.expect("restores", err == nil && crc32.ChecksumIEEE(resp.body) == sums[r], "room %s is not as it was backed up: %v", r.log.ID, err)
	}
	s.wait(3)
	return nil
}

// restored kicks a guest and ends a room, and then restores the control disks while the stores are down.
func restored(s *trial) error {
	rooms := s.talk(3)
	control := s.role("control")
	s.snapshot(control...)
	s.wait(3)
	s.silence(rooms, "after the backup").Wait()
	s.wait(5)
	stores := s.hit("kill", true, s.role("store")...)
	undo := s.hit("kill", true, control...)
	for _, n := range control {
		s.must(swap(s.disk(n)))
	}
	undo()
	for range 40 {
		s.wait(0.25)
		for i, r := range rooms {
			resp := r.request(host, "GET", "", "").send(s.ctx, s.api(i))
			s.expect("no_rollback", resp.status != 200 || stateOf(resp).version >= 6,
				"room %s is at version %d, after version 6 was acknowledged (%s)", r.log.ID, stateOf(resp).version, r.log.Note)
		}
	}
	resp := rooms[0].request(2, "POST", "/changes", `{"op":"mic_off"}`).send(s.ctx, s.api(0))
	s.expect("no_rollback", resp.status != 200, "the kicked guest's change got %s", resp.body)
	undo = s.hit("kill", true, control...)
	for _, n := range control {
		s.must(swap(s.disk(n)))
	}
	undo()
	stores()
	s.well()
	s.wait(8)
	return nil
}

// rebuild loses every control disk, and recovers as docs/operations/recovering.md says. The first tries may be killed, ever later.
func rebuild(do string, interruptions int) func(*trial) error {
	return func(s *trial) error {
		s.talk(3)
		s.open(3, "thin", (*room).scramble)
		s.fleeting(8)
		s.snapshot(s.role("control")...)
		s.wait(20)
		s.actors.stop()
		s.actors = newCrew(s.ctx)
		s.talk(3)
		s.readEarlyTracks(s.rooms)
		for _, r := range s.rooms {
			if r.log.ending() == nil {
				r.log.Orphaned, r.log.Whole, r.log.Note = now(), false, "live when the ledger was lost"
			}
		}
		s.hit(do, true, s.role("control")...)()
		s.wait(5)
		for _, n := range s.nodes {
			n.doomed.Store(true) // It restarts itself.
		}
		for i := range interruptions {
			ctx, cancel := context.WithTimeout(s.ctx, time.Duration(20e6*math.Pow(1.2, float64(i)+s.rng.Float64())))
			_ = exec.CommandContext(ctx, s.binary, append(s.recovery(), "--secret-file", s.secret())...).Run()
			cancel()
		}
		out, err := s.command(s.recovery()...)
		log.Print(out)
		s.expect("operates", err == nil || interruptions > 0 && strings.Contains(out, "nothing to recover"), "recover: %v: %s", err, out)
		s.well()
		s.wait(3)
		for _, r := range s.rooms {
			resp := s.insist(r.request(host, "POST", "/invitations", ""))
			if resp.status == 0 { // The finding is to show what is answered instead.
				log.Printf("%s", r.request(host, "POST", "/invitations", "").send(s.ctx, s.api(0)).body)
			}
			s.expect("all_ended", resp.status/100 == 4, "after the recovery, room %s answers %s", r.log.ID, gist(resp))
		}
		s.talk(2)
		s.wait(5)
		return nil
	}
}
