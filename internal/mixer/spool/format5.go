package spool

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A file of format 5 is records, end to end. Each is the sizes of a description and of a part's data,
// the description's checksum, the description, and the data.
const recordHeader = 12

// A record describes a part in a file of format 5.
type record struct {
	publish.Part
	Epoch        uint64    // of the mixer that composed it
	Sum, Follows uint32    // the checksums of its data, and of the part before
	Cleared      feed.Part // the parts before this one are known to precede every revocation

	path         string
	offset, size int
}

// oldFiles returns the paths of the files in dir that are not batches.
func oldFiles(dir string) (paths []string) {
	files, _ := os.ReadDir(dir) // There may never have been one.
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), batchSuffix) {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths
}

// readRecords returns the sound records of some files, by room.
func readRecords(paths []string) (map[room.ID][]record, error) {
	rooms, be := map[room.ID][]record{}, binary.BigEndian
	for _, path := range paths {
		file, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for at := 0; at+recordHeader <= len(file); {
			r := record{path: path, offset: at + recordHeader + int(be.Uint32(file[at:])), size: int(be.Uint32(file[at+4:]))}
			if r.offset+r.size > len(file) {
				break
			}
			description, data := file[at+recordHeader:r.offset], file[r.offset:][:r.size]
			described := feed.Checksum(description) == be.Uint32(file[at+8:]) && json.Unmarshal(description, &r) == nil
			if described && (r.size == 0 || feed.Checksum(data) == r.Sum) {
				rooms[r.Room] = append(rooms[r.Room], r)
			}
			at = r.offset + r.size
		}
	}
	return rooms, nil
}

// continuing returns those of a room's records that continue its head, in order. Of two with one number, the later one counts.
func continuing(head *feed.Head, records []record) (chain []record) {
	slices.SortStableFunc(records, func(a, b record) int {
		return cmp.Or(cmp.Compare(a.Number, b.Number), cmp.Compare(b.Epoch, a.Epoch),
			cmp.Compare(b.Turn, a.Turn), cmp.Compare(b.Cleared, a.Cleared))
	})
	next, follows := head.Next, uint32(0)
	if n := len(head.Recent); n > 0 {
		follows = head.Recent[n-1].CRC
	}
	for _, r := range records {
		if r.Number == next && r.Follows == follows {
			chain, next, follows = append(chain, r), next+1, r.Sum
		}
	}
	for i := len(chain) - 1; i > 0; i-- {
		chain[i-1].Cleared = max(chain[i-1].Cleared, chain[i].Cleared)
	}
	return chain
}

func (r *record) cleared() bool { return r.Number < r.Cleared }
