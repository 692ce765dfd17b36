package packetlog

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Format 5 had files for each room, named by a serial number, two capture times and the room. Such a file is trunk
// messages, each followed by its checksum. They name no source, so no offset passes them, and all are handed in at last.

// convert moves the folder's files of format 5 into segments. One that cannot be moved stays for the next start.
func (s *Store) convert(files []os.DirEntry) {
	for _, file := range files {
		var id room.ID
		fields := strings.Replace(file.Name(), ".", " ", 3)
		if _, err := fmt.Sscanf(fields, "%x %x %x %s", new(uint64), new(int64), new(int64), &id); err != nil {
			continue
		}
		if err := s.convertFile(id, filepath.Join(s.dir, file.Name())); err != nil {
			slog.Error("a file from before the upgrade is not in the packet log; free the disk and restart the relay",
				"room", id, "err", err)
		}
	}
}

func (s *Store) convertFile(id room.ID, path string) error {
	frames, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	const checksumSize = 4
	var log Log
	for m := new(trunk.Message); ; {
		size, _ := m.Read(frames) // It is 0 with any error.
		if size == 0 || size+checksumSize > len(frames) {
			break
		}
		if feed.Checksum(frames[:size]) == le.Uint32(frames[size:]) {
			// The times of arrival were not kept. The latest time of its capture places a packet as well among the revocations.
			for p := range m.Run.Packets() {
				log.Restore(0, trunk.Run{Speaker: m.Run.Speaker, Stream: m.Run.Stream, Arrived: p.Latest(), Records: p.Append(nil)})
			}
		}
		frames = frames[size+checksumSize:]
	}
	var writes []write
	for _, d := range log.fetched {
		b := &block{summary: d.summary}
		s.list(id, b)
		writes = append(writes, write{block: b, id: id, runs: d.blockData})
	}
	if err = errors.Join(s.write(writes), s.sync()); err != nil {
		for _, w := range writes {
			s.release(w.room, func(b *block) bool { return b == w.block })
		}
		return err
	}
	return os.Remove(path)
}
