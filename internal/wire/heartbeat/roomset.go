package heartbeat

import (
	"hash/crc32"

	"kiteline.dev/kiteline/internal/room"
)

// roomSetBytes leaves half of a datagram for the rest of a relay's report.
const roomSetBytes = 512

// A RoomSet is a Bloom filter of rooms, so any number of them fit in a heartbeat. It may seem to have a room
// that was not added, by a chance of one in 4,096 for each that was. The zero value is empty.
type RoomSet []byte

func bitOf(id room.ID) (index int, mask byte) {
	hash := crc32.ChecksumIEEE([]byte(id))
	return int(hash / 8 % roomSetBytes), 1 << (hash % 8)
}

// Add puts a room in the set.
func (s *RoomSet) Add(id room.ID) { s.set(bitOf(id)) }

// Merge adds all the rooms of another set.
func (s *RoomSet) Merge(other RoomSet) {
	for i, mask := range other {
		s.set(i, mask)
	}
}

func (s *RoomSet) set(index int, mask byte) {
	if *s == nil {
		*s = make(RoomSet, roomSetBytes)
	}
	(*s)[index] |= mask
}

// Has reports whether a room may have been added.
func (s RoomSet) Has(id room.ID) bool {
	i, mask := bitOf(id)
	return i < len(s) && s[i]&mask != 0
}
