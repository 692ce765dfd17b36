package room

import "regexp"

// DefaultCell is the name of a cell that was given none. Until it meets another cell, its
// rooms' ids name no cell, like all ids from before cells had names.
const DefaultCell = "main"

// cellName leaves space for a hyphen and idLength within the longest valid id.
var cellName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,14}$`)

// ValidCell reports whether name could name a cell.
func ValidCell(name string) bool { return cellName.MatchString(name) }

// In returns the id of a room in the named cell, given one from [IDFrom].
func (id ID) In(cell string) ID { return ID(cell) + "-" + id }

// Cell returns the name of the cell that the id names, or "" if it names none.
func (id ID) Cell() string {
	if end := len(id) - idLength - 1; end > 0 && id[end] == '-' {
		return string(id[:end])
	}
	return ""
}
