package mixer

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"kiteline.dev/kiteline/internal/room"
)

func TestACutterThatIsHeldUpHoldsUpOnlyItsRoom(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		var done pile[room.ID]
		release := make(chan struct{})
		c := cutters{carryOut: func(o order) {
			if o.assignment.id == "stuck" {
				<-release
			}
			done.add(o.assignment.id)
		}}
		expect := func(want ...room.ID) {
			t.Helper()
			synctest.Wait()
			if got := done.take(); !slices.Equal(got, want) {
				t.Errorf("%v were cut, want %v", got, want)
			}
		}
		stuck := order{assignment: &assignment{id: "stuck"}}
		c.assign([]order{stuck})
		expect()
		c.assign([]order{stuck, {assignment: &assignment{id: "a"}}, {assignment: &assignment{id: "b"}}})
		expect("a", "b")
		close(release)
		expect("stuck")
	})
}
