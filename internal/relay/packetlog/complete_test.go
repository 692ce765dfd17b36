package packetlog

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestALateBlockThatCannotBeReadForAWhileIsHandedInAfterwards(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1, 2)
	s.Work()
	s = open(s.dir)
	s.End("red", nil)
	path := s.pathOf(s.segments[0])
	if err := errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	if u := s.Late(1); u != nil {
		s.HandedIn(u)
	}
	if err := errors.Join(os.Remove(path), os.Rename(path+".away", path)); err != nil {
		t.Fatal(err)
	}
	if u := s.Late(1); u == nil || len(u.Logs) != 1 || len(u.Logs[0].Runs) != 2 {
		t.Errorf("once the file can be read, the upload is %+v", u)
	}
}

func TestARestartKnowsWhetherItsLogIsComplete(t *testing.T) {
	for fault, complete := range map[string]bool{"none": true, "no space for video": false, "a torn file": false} {
		s := open(t.TempDir())
		add(s, "red", 1)
		s.Work()
		if fault == "no space for video" {
			s.Space = func(string) (free, size space.Amount, _ error) { return leaveFree.Plus(s.taken), size, nil }
		}
		add(s, "red", 2)
		s.Work()
		if g := s.segments[0]; fault == "a torn file" {
			if err := os.Truncate(s.pathOf(g), g.size-1); err != nil {
				t.Fatal(err)
			}
		}
		s = open(s.dir)
		if upTo, lost := s.Watermark("red", 1), s.LostUpTo(); upTo == 0 || (lost < upTo) != complete {
			t.Errorf("with the fault %q, the log ends at %v, and has losses up to %v", fault, upTo, lost)
		}
	}
}

func TestADiskThatWasFullFromTheStartIsReportedOnceItIsNeeded(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	s := open(t.TempDir())
	s.Space = func(string) (free, size space.Amount, _ error) { return leaveFree.Times(0.5), leaveFree, nil }
	for _, needed := range []bool{false, true} {
		if s.Work(); strings.Contains(log.String(), "nearly full") != needed {
			t.Errorf("the disk is needed: %v; the log has %q", needed, log.String())
		}
		add(s, "red", 1)
	}
}

func TestWhatAReplayCouldNotReadIsHandedInThoughTheOffsetPassesIt(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1)
	add(s, "red", 2)
	s.Work()
	s = open(s.dir)
	path := s.pathOf(s.segments[0])
	if err := errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	for replay := s.Replay("red", func(uint64) bool { return true }); !replay.Step(Span{Until: never}, func(trunk.Run) {}); {
		s.Work()
	}
	if err := errors.Join(os.Remove(path), os.Rename(path+".away", path)); err != nil {
		t.Fatal(err)
	}
	s.End("red", feed.Offsets{{Source: 1, Before: never}})
	if u := s.Late(1); u == nil || len(u.Logs) != 1 || len(u.Logs[0].Runs) != 2 || u.Logs[0].OffsetsApply {
		t.Errorf("once the file can be read, the upload is %+v", u)
	}
}
