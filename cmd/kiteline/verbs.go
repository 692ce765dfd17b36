package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/textfile"
	"kiteline.dev/kiteline/internal/wire/api"
)

// operator holds the flags that all the operator's verbs share.
type operator struct {
	Cluster string   `default:"data/cluster.json" type:"path" placeholder:"FILE" help:"Take the API's URLs and the token from this file of 'kiteline up' (${default})."`
	API     []string `placeholder:"URL" help:"The control nodes, such as http://10.0.0.1:7001, in place of those in the file."`
	Token   string   `help:"The operator's token, from 'kiteline token', in place of that in the file."`
	Cell    string   `env:"-" placeholder:"NAME" help:"In a service of several cells, the one whose rooms or nodes are meant, or where a new room must open."`
	JSON    bool     `help:"Print JSON, not a table."`
}

// inRoom begins the verbs that are about one room.
type inRoom struct {
	operator
	Room room.ID `arg:""`
}

// find returns the service's API and token, from the flags or else from the file.
func (o *operator) find() (cell up.Cluster, _ error) {
	if len(o.API) == 0 || o.Token == "" {
		text, err := textfile.Read(o.Cluster)
		if err == nil {
			err = json.Unmarshal(text, &cell)
		}
		if err != nil {
			return cell, fmt.Errorf("find the cell in %s (name its file with --cluster, or give --api and --token): %w", o.Cluster, err)
		}
	}
	if len(o.API) > 0 {
		cell.API = o.API
	}
	if len(cell.API) == 0 {
		return cell, fmt.Errorf("%s names no control node; give --api", o.Cluster)
	}
	cell.AdminToken = strings.Trim(cmp.Or(o.Token, cell.AdminToken), "\ufeff \t\r\n") // It may be the text of a file.
	return cell, nil
}

// operate asks the service for something. It prints the answer as JSON or by table, whose columns are
// separated by tabs. An answer that lacks a cell is printed, and then fails.
func operate[T any](o *operator, ask func(*api.Client) (T, error), table func(io.Writer, T)) error {
	service, err := o.find()
	if err != nil {
		return err
	}
	answer, err := ask(api.NewClient(service.API, service.AdminToken, nil).In(o.Cell))
	if _, partial := errors.AsType[*api.PartialError](err); err != nil && !partial {
		return err
	}
	if o.JSON {
		out := json.NewEncoder(os.Stdout)
		out.SetIndent("", "  ")
		return errors.Join(out.Encode(answer), err)
	}
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	table(out, answer)
	return errors.Join(out.Flush(), err)
}

func either[T any](is bool, yes, no T) T {
	if is {
		return yes
	}
	return no
}

type roomCmd struct {
	List       roomListCmd       `cmd:"" help:"List the live rooms."`
	Show       roomShowCmd       `cmd:"" help:"Show a room's seats and its feed's URLs."`
	Create     roomCreateCmd     `cmd:"" help:"Open a room, and print its host's token."`
	Layout     roomLayoutCmd     `cmd:"" help:"Change how a room's feed looks: its tiles, names, background and logo."`
	Message    roomMessageCmd    `cmd:"" help:"Put a timed message for viewers into a room's feed."`
	GoLive     roomGoLiveCmd     `cmd:"" help:"End a room's rehearsal, and start its feed."`
	End        roomEndCmd        `cmd:"" help:"End a room. Its recording stays."`
	Metadata   roomMetadataCmd   `cmd:"" help:"Replace a room's metadata."`
	Recordings roomRecordingsCmd `cmd:"" help:"List the oldest recordings, and their sizes."`
	Delete     roomDeleteCmd     `cmd:"" help:"Delete an ended room's recording, for good."`
}

func printRooms(w io.Writer, rooms []api.Room) {
	fmt.Fprintln(w, "ROOM\tENGINE\tPROFILE\tSPEAKERS\tRELAY\tSTANDBY\tMIXER\tCELL\tSITE")
	for _, r := range rooms {
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\n",
			r.ID, r.Engine, r.Profile, r.Speakers, r.Relay, cmp.Or(r.Standby, "none"), r.Mixer, r.Cell, r.Site)
	}
}

type roomListCmd struct{ operator }

func (c *roomListCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) ([]api.Room, error) { return cell.Rooms(ctx) }, printRooms)
}

type roomShowCmd struct{ inRoom }

func (c *roomShowCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) (api.RoomDetail, error) { return cell.Room(ctx, c.Room) },
		func(w io.Writer, r api.RoomDetail) {
			printRooms(w, []api.Room{r.Room})
			fmt.Fprintln(w)
			printSeats(w, seating{r.State, r.Presence})
			fmt.Fprintf(w, "\nFEED\n%s\n", strings.Join(r.Feeds, "\n"))
			fmt.Fprintf(w, "\nADAPTIVE FEED, FOR PLAYERS\n%s\n", strings.Join(r.AdaptiveFeeds, "\n"))
		})
}

type roomDeleteCmd struct{ inRoom }

func (c *roomDeleteCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) (api.Deletion, error) { return cell.DeleteRecording(ctx, c.Room) },
		func(w io.Writer, d api.Deletion) {
			fmt.Fprintf(w, either(d.Deleted, "The recording of %s is deleted. The stores are erasing its bytes.\n",
				"There is no recording of %s.\n"), c.Room)
		})
}

type roomCreateCmd struct {
	operator
	Profile  feed.Profile `enum:"standard,thin" default:"standard" help:"The media rates: ${enum}."`
	Engine   room.Engine  `enum:"real,synthetic" default:"real" help:"How to mix: ${enum}. Synthetic is for load tests, and shows a camera as a silhouette."`
	Speakers int          `placeholder:"N" help:"How many speakers to hold capacity for, with the host."`
	Site     string       `env:"-" placeholder:"NAME" help:"Use a relay at this site, if one has space."`
	Relay    string       `placeholder:"NODE" help:"Start on this relay, if it has room."`
	Mixer    string       `placeholder:"NODE" help:"Start on this mixer, if it has room."`

	WholeTracks bool  `help:"Save all that each speaker sends in their own track, and not only what the mix leaves out."`
	Quarantine  *bool `negatable:"" help:"Save the media that can be shown neither to be on air nor off air, for the operator alone. That is the default."`
	Rehearsal   bool  `help:"Open the room without a feed, until 'kiteline room go-live'."`

	Private   bool          `help:"Show the feed only to viewers with a token, from 'kiteline token viewer'."`
	Retention time.Duration `env:"-" placeholder:"DURATION" help:"Delete the recording this long after the room's end, whatever the stores' own retention."`

	Simulcast bool     `help:"Hold less of a mixer, since the speakers send simulcast, as our client does."`
	Portrait  bool     `help:"Make the picture upright, for phones."`
	Ladder    []string `placeholder:"WxH@FPS:KBPS" help:"The video renditions, best first. The default is 1280x720@30:2000,640x360@30:360."`

	Host     userFlags `embed:"" prefix:"host-"`
	Metadata string    `placeholder:"TEXT" help:"The application's own text about the room."`
}

func (c *roomCreateCmd) Run(ctx context.Context) error {
	ask := api.NewRoom{Profile: c.Profile, Engine: c.Engine, Speakers: c.Speakers, Site: c.Site, Relay: c.Relay, Mixer: c.Mixer}
	ask.WholeTracks, ask.Simulcast, ask.Portrait, ask.Rehearsal = c.WholeTracks, c.Simulcast, c.Portrait, c.Rehearsal
	ask.Private, ask.RetentionS = c.Private, int64(math.Ceil(c.Retention.Seconds()))
	ask.Host, ask.Metadata, ask.Quarantine = room.User(c.Host), c.Metadata, c.Quarantine
	for _, text := range c.Ladder {
		var r feed.Rung
		if _, err := fmt.Sscanf(text+"\n", "%dx%d@%d:%d\n", &r.Width, &r.Height, &r.FrameRate, &r.BitRate); err != nil {
			return fmt.Errorf("--ladder has %q, where a rung is its size, frames/s and kbit/s, such as 1280x720@30:2000", text)
		}
		r.BitRate *= 1000
		ask.Ladder = append(ask.Ladder, r)
	}
	return operate(&c.operator,
		func(cell *api.Client) (api.CreatedRoom, error) { return cell.CreateRoom(ctx, ask) },
		func(w io.Writer, r api.CreatedRoom) {
			printRooms(w, []api.Room{r.Room})
			fmt.Fprintf(w, "\nHOST'S TOKEN\n%s\n\nAUDIENCE'S TOKEN\n%s\n", r.HostToken, r.AudienceToken)
		})
}

type roomGoLiveCmd struct{ inRoom }

func (c *roomGoLiveCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) (room.Event, error) { return cell.Change(ctx, c.Room, room.GoLive, room.Nobody) },
		func(w io.Writer, _ room.Event) { fmt.Fprintf(w, "Room %s is live.\n", c.Room) })
}

type roomEndCmd struct{ inRoom }

func (c *roomEndCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) (room.Event, error) { return cell.EndRoom(ctx, c.Room) },
		func(w io.Writer, _ room.Event) { fmt.Fprintf(w, "Room %s has ended.\n", c.Room) })
}

type nodeCmd struct {
	List   nodeListCmd   `cmd:"" help:"List the nodes, and how full each is."`
	Drain  nodeDrainCmd  `cmd:"" help:"Have a node hand over its rooms and then stop."`
	Remove nodeRemoveCmd `cmd:"" help:"Forget a retired node of any role. A control node also leaves the ledger."`

	Members     nodeMembersCmd     `cmd:"" help:"List the control nodes that hold the ledger."`
	Add         nodeAddCmd         `cmd:"" help:"Make a running control node a member of the ledger."`
	Replace     nodeReplaceCmd     `cmd:"" help:"Put a running control node in the place of a member."`
	Demote      nodeDemoteCmd      `cmd:"" help:"Take a member out of the ledger. If it is running, it goes on serving the API."`
	ForceQuorum nodeForceQuorumCmd `cmd:"" help:"Restart a ledger that waits for members which are gone for good. It states the risks, and asks first."`
}

func printNodes(w io.Writer, nodes []api.Node) {
	fmt.Fprintln(w, "NODE\tROLE\tZONE\tSTATE\tROOMS\tSTANDBYS\tFILL\tDISK\tCELL\tEXPOSED\tVERSION")
	warned := map[[2]string]bool{}
	for _, n := range nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%.0f%%\t%s\t%s\t%d\t%s\n",
			n.Name, n.Role, n.Zone, n.State, n.Rooms, n.Standbys, 100*n.Fill, describeDisk(n.Disk), n.Cell, n.Exposed, cmp.Or(n.Version, "-"))
		if n.Alone > 0 {
			fmt.Fprintf(os.Stderr, "%s is its site's only relay, so %d rooms have no standby there.\n", n.Name, n.Alone)
		}
		if place := [2]string{n.Cell, n.Zone}; n.ZoneHoldsLedger && !warned[place] {
			warned[place] = true
			fmt.Fprintf(os.Stderr, "Zone %s holds so many of cell %s's members that the others are no majority, so its loss would stop every feed. "+
				"Spread the members over three zones.\n", n.Zone, n.Cell)
		}
	}
}

type nodeListCmd struct{ operator }

func (c *nodeListCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) ([]api.Node, error) { return cell.Nodes(ctx) }, printNodes)
}

type nodeDrainCmd struct {
	operator
	Node string        `arg:""`
	Wait time.Duration `default:"20s" help:"How long to wait for the node to confirm that it will stop (${default})."`
}

func (c *nodeDrainCmd) Run(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Wait)
	defer cancel()
	return operate(&c.operator,
		func(cell *api.Client) (api.Drain, error) { return cell.DrainUntilConfirmed(ctx, c.Node) },
		func(w io.Writer, d api.Drain) { printNodes(w, []api.Node{d.Node}) })
}
