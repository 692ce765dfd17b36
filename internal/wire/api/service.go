package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// Cell is one cell of the service.
type Cell struct {
	Name      string     `json:"name"`
	State     string     `json:"state" enum:"active,draining,removed" doc:"A draining cell gets no new rooms."`
	Reachable bool       `json:"reachable" doc:"Whether the node that was asked hears from a control node there that is ready."`
	Reason    string     `json:"reason,omitempty" doc:"Why it is not reachable."`
	Rooms     int        `json:"rooms" doc:"Its live rooms, as of the last poll. 0 if it is not reachable."`
	RoomsLeft int        `json:"rooms_left" doc:"How many more of the default kind it would admit, or -1 if nothing limits that."`
	Kinds     []RoomKind `json:"kinds,omitempty" doc:"The same for each kind of room, the default first."`
	Sites     []Site     `json:"sites,omitempty"`
	Keys      string     `json:"keys,omitempty" enum:"home,imported,pending" doc:"In a list: an opening with a new idempotency key needs the home, and each cell whose keys that has yet to import."`
	Control   []string   `json:"control" doc:"The URLs of its control nodes."`
}

// CellList holds the cells of the service, ordered by name.
type CellList struct {
	Cells []Cell `json:"cells"`
}

// NewCell asks for a running cell to be added to the service.
type NewCell struct {
	Peer string `json:"peer" maxLength:"300" doc:"The HOST:PORT of one of its control nodes, as in --join. It must have the service's secret."`
}

// CellRemoval says what the operator gives up with a cell.
type CellRemoval struct {
	// AbandonRecordings removes a cell although it has recordings.
	AbandonRecordings bool
	// Force removes a cell without asking it what it has.
	Force bool
}

// Partial is the part of a list that says what it lacks.
type Partial struct {
	Unreachable []UnreachableCell `json:"unreachable,omitempty" doc:"The cells that could not be asked. Nothing of theirs is listed or counted."`
}

// UnreachableCell is a cell that a list lacks.
type UnreachableCell struct {
	Cell   string `json:"cell"`
	Reason string `json:"reason"`
}

// A PartialError comes with a list that is good, but lacks some cells.
type PartialError Partial

func (e *PartialError) Error() string {
	var lines []string
	for _, c := range e.Unreachable {
		lines = append(lines, "the answer lacks cell "+c.Cell+": "+c.Reason)
	}
	return strings.Join(lines, "\n")
}

// or returns err, or else a [*PartialError] if the list lacks a cell.
func (p Partial) or(err error) error {
	if err == nil && len(p.Unreachable) > 0 {
		return (*PartialError)(&p)
	}
	return err
}

// OwnCell stands for the name of the cell whose node is asked.
const OwnCell = "."

// In returns a client whose lists, new rooms, and requests about nodes and members, are for one cell. "" is all cells.
func (c *Client) In(cell string) *Client {
	in := *c
	in.cell = cell
	return &in
}

// inCell returns path with the client's cell in its query.
func (c *Client) inCell(path string) string {
	switch {
	case c.cell == "":
		return path
	case strings.Contains(path, "?"):
		return path + "&cell=" + url.QueryEscape(c.cell)
	}
	return path + "?cell=" + url.QueryEscape(c.cell)
}

// Cells lists the cells of the service. It takes the operator's token, like all requests about cells.
func (c *Client) Cells(ctx context.Context) ([]Cell, error) {
	list, err := call[CellList](ctx, c, http.MethodGet, "/v1/cells", nil)
	return list.Cells, err
}

// AddCell takes the cell of the control node at peer into the service, or back into it.
func (c *Client) AddCell(ctx context.Context, peer string) (Cell, error) {
	return call[Cell](ctx, c, http.MethodPost, "/v1/cells", NewCell{peer})
}

// DrainCell stops new rooms from opening in a cell. Its live rooms go on.
func (c *Client) DrainCell(ctx context.Context, name string) (Cell, error) {
	return call[Cell](ctx, c, http.MethodPost, cellPath(name)+"/drain", nil)
}

// UndrainCell undoes DrainCell.
func (c *Client) UndrainCell(ctx context.Context, name string) (Cell, error) {
	return call[Cell](ctx, c, http.MethodPost, cellPath(name)+"/undrain", nil)
}

// RemoveCell takes a drained cell out of the service.
func (c *Client) RemoveCell(ctx context.Context, name string, how CellRemoval) (Removal, error) {
	query := url.Values{"abandon_recordings": {strconv.FormatBool(how.AbandonRecordings)}, "force": {strconv.FormatBool(how.Force)}}
	return call[Removal](ctx, c, http.MethodDelete, cellPath(name)+"?"+query.Encode(), nil)
}

// ForgetCell gives up the idempotency keys that only a removed cell knew. They may then open rooms again.
func (c *Client) ForgetCell(ctx context.Context, name string) (Removal, error) {
	return call[Removal](ctx, c, http.MethodPost, cellPath(name)+"/forget", nil)
}

// cellPath escapes [OwnCell] too, which a server would otherwise clean out of the path.
func cellPath(name string) string {
	return "/v1/cells/" + strings.ReplaceAll(url.PathEscape(name), ".", "%2E")
}
