package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// replay runs a schedule in virtual time, with each test as long as its record says. It calls look after each second's starts.
func replay(t *testing.T, s *schedule, look func(now time.Time)) time.Duration {
	t.Helper()
	var now time.Time
	for ; !s.done(); now = now.Add(time.Second) {
		for _, p := range slices.Clone(s.running) {
			if now.Sub(p.began).Seconds() >= p.cost.Wall {
				s.end(p.test)
			}
		}
		if s.start(now); len(s.running) == 0 && !s.done() {
			t.Fatalf("nothing runs, and %s waits", s.waiting[0].name)
		}
		look(now)
	}
	return now.Sub(time.Time{})
}

func TestTheSuiteRunsOnAnyMachineAndNoTestSharesCoresThatItOwns(t *testing.T) {
	t.Chdir("../..")
	tests, err := find()
	if err != nil {
		t.Fatal(err)
	}
	tests = append(tests,
		test{name: "timed", cores: 8, cost: cost{Wall: 100}}, test{name: "sim", class: background, cost: cost{Wall: 900}},
		test{folder: "e2e", name: "wide", cores: 64}, test{folder: "e2e", name: "wide and shared", cores: 64, class: shared})
	for _, machine := range []struct{ cores, atOnce int }{{2, 4}, {8, 1}, {8, 12}, {32, 70}} {
		s, ran := newSchedule(tests, machine.cores, machine.atOnce), map[string]bool{}
		took := replay(t, s, func(now time.Time) {
			booked, owned, users := make([]float64, s.cores), make([]bool, s.cores), make([]int, s.cores)
			inBackground := slices.ContainsFunc(s.running, func(p placement) bool { return p.class == background })
			for _, p := range s.running {
				if ran[p.name] = true; len(slices.Compact(slices.Sorted(slices.Values(p.on)))) != p.cores {
					t.Fatalf("%s asks for %d cores, and has %v", p.name, p.cores, p.on)
				}
				mayLend := s.pool == s.cores && p.cores <= narrowCores && !p.isTarget()
				if inBackground && p.class == exclusive && slices.Max(p.on) >= s.cores-s.pool && !mayLend {
					t.Fatalf("on %+v, a background target runs on the cores of %s", machine, p.name)
				}
				if p.class == background {
					continue
				}
				for _, core := range p.on {
					booked[core], owned[core], users[core] = booked[core]+p.share(now), owned[core] || p.class == exclusive, users[core]+1
					if booked[core] >= 2 || owned[core] && users[core] > 1 {
						t.Fatalf("on %+v, %s overloads core %d", machine, p.name, core)
					}
				}
			}
			if len(s.running) > machine.atOnce {
				t.Fatalf("on %+v, %d tests run at once", machine, len(s.running))
			}
		})
		if t.Logf("on %+v they take %v", machine, took); len(ran) != len(tests) {
			t.Errorf("on %+v, %d of %d tests ran", machine, len(ran), len(tests))
		}
	}
}

// CI has eight cores and 90 minutes. The set-up takes up to ten of those, and a test may have to repeat an invalid run.
func TestByItsRecordsTheSuiteLeavesTimeToSpareInCI(t *testing.T) {
	t.Chdir("../..")
	tests, err := find()
	if err != nil {
		t.Fatal(err)
	}
	tests = append(tests, test{name: "timed", cores: 2, cost: cost{Wall: 480}}, test{name: "members", cores: 4, cost: cost{Wall: 150}},
		test{name: "untimed", class: background, cost: cost{Wall: 1800}})
	if took := replay(t, newSchedule(tests, 8, 12), func(time.Time) {}); took > 72*time.Minute {
		t.Errorf("the tests would take %v on eight cores", took)
	}
}

func TestASharedTestBooksByItsRecordAndWholeCoresWithoutOne(t *testing.T) {
	for _, c := range []struct {
		cost cost
		most int // that run at once on two cores
	}{{cost{}, 1}, {cost{Wall: 100, CPU: 120}, 1}, {cost{Wall: 100, CPU: 60}, 2}, {cost{Wall: 100, CPU: 30}, 5}} {
		var tests []test
		for i := range 10 {
			tests = append(tests, test{folder: "e2e", name: fmt.Sprint(i), cores: 2, class: shared, cost: c.cost})
		}
		s, most := newSchedule(tests, 2, 10), 0
		if replay(t, s, func(time.Time) { most = max(most, len(s.running)) }); most != c.most {
			t.Errorf("with the record %+v, %d ran at once, want %d", c.cost, most, c.most)
		}
	}
}

func TestDirectivesComeInAnyOrderAndAWrongOneIsAnError(t *testing.T) {
	var got test
	err := got.readDirectives("// It is quick.\n//\n//e2e:shared 3\n//e2e:quick\n")
	if err != nil || got != (test{cores: 3, class: shared, quick: true}) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, wrong := range []string{"//e2e:core 2", "//e2e:cores", "//e2e:shared 0", "//e2e:quick 2"} {
		if new(test).readDirectives(wrong+"\n") == nil {
			t.Errorf("%q was taken", wrong)
		}
	}
}
