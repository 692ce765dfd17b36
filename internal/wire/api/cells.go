package api

// Across asks one cell after another, from cells[first] on, until one neither is full nor lacks the room. It returns
// that cell's answer and its index, or else the refusal that says most. Cells share nothing, so this is all there is
// to having several: it opens a room wherever there is space, and finds it again.
//
// A cell that does not answer ends the search, since it may have done what was asked.
func Across[T any](cells []*Client, first int, ask func(*Client) (T, error)) (answer T, cell int, err error) {
	for i := range cells {
		next := (first + i) % len(cells)
		got, refusal := ask(cells[next])
		code := CodeOf(refusal)
		if code != NotFound || i == 0 {
			answer, cell, err = got, next, refusal
		}
		if code != NotFound && code != AtCapacity {
			break
		}
	}
	return answer, cell, err
}
