package packetlog

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/space"
)

// A store node saves late media only if the room's air log shows that it was on air. The ledger may be lost before the media is handed in.
// So the relay keeps the air log that it last read from the ledger, and hands that in with the media.

// AirFile is the file, beside the store's folder, that has a checksum and then each room's air log in JSON.
const AirFile = "air-logs"

// Owing returns the rooms that have packets which are neither saved nor handed in.
func (s *Store) Owing() (ids []room.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, r := range s.rooms {
		if slices.ContainsFunc(r.blocks, r.owes) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Attest replaces the air logs of some rooms. Each is kept, on disk too, for as long as the room's packets are.
func (s *Store) Attest(logs map[room.ID]room.AirLog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, air := range logs {
		if r := s.rooms[id]; r != nil {
			s.setAttested(r, air)
		}
	}
}

func (s *Store) setAttested(r *roomLog, air room.AirLog) {
	if !r.attested.Empty() || !air.Empty() {
		r.attested, s.attestedAnew = air, true
		wake(s.wakeAirSaver)
	}
}

func (s *Store) airPath() string { return filepath.Join(filepath.Dir(s.dir), AirFile) }

// saveAirLogs brings the file up to date. A file that is out of date is still true, and only covers less time.
func (s *Store) saveAirLogs() {
	s.mu.Lock()
	if !s.attestedAnew {
		s.mu.Unlock()
		return
	}
	logs := map[room.ID]room.AirLog{}
	for id, r := range s.rooms {
		if !r.attested.Empty() {
			logs[id] = r.attested
		}
	}
	s.attestedAnew = false
	s.mu.Unlock()

	if err := writeAirLogs(s.airPath(), logs); err != nil {
		s.report(err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.attestedAnew = true
	}
}

func writeAirLogs(path string, logs map[room.ID]room.AirLog) error {
	draft := path + ".new"
	defer os.Remove(draft) // A failure or a crash may have left it.
	if len(logs) == 0 {
		return os.RemoveAll(path)
	}
	text, _ := json.Marshal(logs) // It has no type that can fail.
	if err := os.WriteFile(draft, append(le.AppendUint32(nil, feed.Checksum(text)), text...), 0o600); err != nil {
		return err
	}
	if err := space.Sync(draft); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), space.Sync(filepath.Dir(path)))
}

// restoreAirLogs takes up an earlier process's air logs, for the rooms of which it has left packets.
func (s *Store) restoreAirLogs() {
	s.attestedAnew = true // The file, or its draft, may have rooms that are gone.
	wake(s.wakeAirSaver)
	const checksumSize = 4
	var logs map[room.ID]room.AirLog
	data, err := os.ReadFile(s.airPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return
	case err != nil:
	case len(data) < checksumSize || le.Uint32(data) != feed.Checksum(data[checksumSize:]):
		err = errDamaged
	default:
		err = json.Unmarshal(data[checksumSize:], &logs)
	}
	if err != nil {
		slog.Warn("if the ledger is lost, the recordings may lack what only this relay has", "file", s.airPath(), "err", err)
		return
	}
	s.Attest(logs)
}
