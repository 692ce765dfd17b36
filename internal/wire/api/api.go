// Package api is the public face of a cell: the types that travel over its HTTP
// API and its signaling, and a client for both.
//
// It depends on nothing of the server's. Any control node serves any request,
// and every change carries an idempotency key, so the client may ask several
// nodes for the same change and have it happen once.
package api

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// KeyHeader carries a change's idempotency key.
const KeyHeader = "Idempotency-Key"

// NewRoom asks for a room. The zero value is a fine request.
type NewRoom struct {
	Profile  feed.Profile `json:"profile,omitempty" enum:"standard,thin" doc:"The media rates. The default is standard."`
	Engine   room.Engine  `json:"engine,omitempty" enum:"synthetic,real" doc:"Real, the default, mixes cameras and microphones. Synthetic is for load tests: it costs far less, and shows a camera as a silhouette."`
	Speakers int          `json:"speakers,omitempty" minimum:"0" maximum:"9" doc:"How many speakers are expected, with the host. Capacity is held for them until they have come. The default is 4."`
	Site     string       `json:"site,omitempty" maxLength:"64" doc:"The site nearest to the host. The room gets a relay there if one has space. Otherwise it gets any relay, and moves to the site once there is space."`
	Relay    string       `json:"relay,omitempty" maxLength:"64" doc:"The relay to use, if it is up and has room."`
	Mixer    string       `json:"mixer,omitempty" maxLength:"64" doc:"The mixer to use, if it is up and has room."`

	WholeTracks bool  `json:"whole_tracks,omitempty" doc:"Save all that each speaker sends on air in their own track, and not only what the mix leaves out. It takes about three times the storage."`
	Quarantine  *bool `json:"quarantine,omitempty" doc:"True by default: media that can be shown neither to be on air nor to be off air is saved where only the operator can get it. With false it is dropped and counted, so some speech around a mute or an unmute may be lost."`

	Private    bool  `json:"private,omitempty" doc:"Serve the feed and the recording only to viewers who have a token from the route viewer-tokens."`
	RetentionS int64 `json:"retention_s,omitempty" minimum:"0" maximum:"3155760000" doc:"Delete the recording this many seconds after the room's end, whether the stores' own retention is longer or shorter. By default theirs holds."`

	Rehearsal bool `json:"rehearsal,omitempty" doc:"Open the room without a feed. Its speakers can talk, and nothing is saved or served until the change go_live."`

	Simulcast bool        `json:"simulcast,omitempty" doc:"Book the room for speakers who send simulcast, as our client does. It then holds less of a mixer. Others may still join, and get what the mixer can spare."`
	Portrait  bool        `json:"portrait,omitempty" doc:"Make a real room's picture upright, for phones: the default ladder is then 720x1280 and 360x640."`
	Ladder    feed.Ladder `json:"ladder,omitempty" maxItems:"4" doc:"The video renditions of a real room, best first, all of one shape and at most 1080p. The default is 1280x720 at 2 Mbit/s and 640x360 at 360 kbit/s, both at 30 frames/s. A rendition with only audio is always added."`

	Host     room.User `json:"host,omitzero" required:"false" doc:"Who the host is to the application."`
	Metadata string    `json:"metadata,omitempty" doc:"The application's own text about the room, of at most 4,096 bytes."`
}

// Room is a live room, and the nodes that carry it.
type Room struct {
	ID       room.ID      `json:"id"`
	Cell     string       `json:"cell,omitempty" doc:"The cell that carries the room. A node's name is unique only in its cell."`
	Profile  feed.Profile `json:"profile"`
	Engine   room.Engine  `json:"engine"`
	Site     string       `json:"site,omitempty" doc:"The site of the room's relay, which may not be the one that it asked for."`
	Relay    string       `json:"relay"`
	Standby  string       `json:"standby,omitempty" doc:"The relay that speakers move to when the first goes silent."`
	Mixer    string       `json:"mixer"`
	Speakers int          `json:"speakers" doc:"How many seats are taken."`

	WholeTracks bool  `json:"whole_tracks,omitempty" doc:"All that each speaker sends on air is saved."`
	Quarantine  *bool `json:"quarantine,omitempty" doc:"False if the room was opened without a quarantine."`
	Rehearsal   bool  `json:"rehearsal,omitempty" doc:"The room has not gone live, and has no feed."`

	Private    bool  `json:"private,omitempty" doc:"Watching takes a viewer's token."`
	RetentionS int64 `json:"retention_s,omitempty" doc:"The room's own retention, in seconds."`
	Viewers    int   `json:"viewers" doc:"How many were watching about ten seconds ago, at all edges of all cells."`

	Ladder feed.Ladder `json:"ladder,omitempty" doc:"The video renditions of a real room, best first."`

	Metadata string `json:"metadata,omitempty" doc:"The application's own text. A list of rooms leaves it out."`
}

// CreatedRoom is a new room. Its seats are empty: the host joins like anyone else.
type CreatedRoom struct {
	Room
	HostToken     string      `json:"host_token" doc:"The token of the host, who is speaker 1."`
	AudienceToken string      `json:"audience_token" doc:"Lets any viewer who has it ask for a seat, and do nothing else. Its holders are told apart only by their addresses; the route tokens gives one viewer a token of their own."`
	Sites         []RelaySite `json:"sites,omitempty" doc:"Only in a cell with far relays. A speaker who is given these can probe them before signaling has begun."`
}

// RoomDetail is a room with its seats and the places to watch it.
type RoomDetail struct {
	Room
	Presence
	State         room.Seats  `json:"state"`
	Feeds         []string    `json:"feeds" doc:"The live playlist's URL at each edge of the room's cell that is up, and then at those of the other cells."`
	AdaptiveFeeds []string    `json:"adaptive_feeds" doc:"The multivariant playlist's URL at the same edges. Give one to a player: it has every rendition, and backups at other edges, where feeds has only the best rendition."`
	Watch         []string    `json:"watch" doc:"The watch page's URL at the same edges."`
	Control       []string    `json:"control" doc:"The URLs that the room's clients should use, turning to another when one is silent. In a cell with API nodes they are those nodes'. Otherwise they are of every control node, those of the room's cell first."`
	Fallback      []string    `json:"fallback,omitempty" doc:"In a cell with API nodes, the URLs to ask if none in control answers."`
	ICEServers    []ICEServer `json:"ice_servers" doc:"For an RTCPeerConnection. The credentials are the caller's own, and good for a day. A viewer who has not been accepted gets none."`
	Sites         []RelaySite `json:"sites,omitempty" doc:"As in a room that has just been created."`
}

// ICEServer is a TURN server, in the form that a browser takes.
type ICEServer struct {
	URLs       []string `json:"urls"`
	Username   string   `json:"username"`
	Credential string   `json:"credential"`
}

// RoomList holds every live room, ordered by id.
type RoomList struct {
	Partial
	Rooms []Room `json:"rooms"`
}

// Invitation names a new guest of one room. One who was invited may join until
// kicked; one who asked must first be accepted, and may follow the room meanwhile.
type Invitation struct {
	room.Event
	Token string `json:"token" doc:"The guest's token."`
}

// SeatChange asks for a change of one speaker's seat.
type SeatChange struct {
	Op      room.Op      `json:"op" enum:"join,leave,kick,mute,unmute,accept,spotlight,ban,unban,promote,demote,hand_over,backstage,on_stage,go_live,mute_video,unmute_video,rename,mic_on,mic_off,camera_on,screen_on,video_off" doc:"With the last five, a speaker tells the room of their own devices."`
	Speaker room.Speaker `json:"speaker,omitempty" doc:"Whom the change is about. The default is whoever asks, and for a spotlight nobody, which shows the grid."`
	User    string       `json:"user,omitempty" maxLength:"128" doc:"A user's id, in place of speaker, with ban, unban or demote."`
	Name    string       `json:"name,omitempty" maxLength:"40" doc:"What to call the speaker, with join or rename."`
	Stopped bool         `json:"stopped,omitempty" doc:"With video_off: this client sends no video while it is off. Any that comes later is then shown, also if its camera_on is held up."`
	Client  string       `json:"client,omitempty" maxLength:"64" doc:"As in an offer. While the seat is that of another client with the same token, this one's leave is refused as not_seated, and its changes of devices as seated."`

	Unconnected bool `json:"unconnected,omitempty" doc:"With leave and client: this client has never connected to a relay, so any earlier client keeps the seat."`

	Backstage bool `json:"backstage,omitempty" doc:"With accept: the guest begins backstage."`
}

// SeatRequest is a viewer's request for a seat.
type SeatRequest struct {
	Name   string `json:"name,omitempty" maxLength:"40" doc:"What the host should call the viewer. It is needed unless their token has a name, which is then used instead."`
	Secret string `json:"secret,omitempty" minLength:"16" maxLength:"128" doc:"Random text that only this viewer knows. All viewers share the audience's token, so with that token an Idempotency-Key counts only together with a secret. Without one, each request is a new ask."`
}

// TokenRequest asks for a fresh token for someone whom a room knows already.
type TokenRequest struct {
	Speaker room.Speaker `json:"speaker,omitempty" doc:"The default, 0, is the audience. A speaker's token names the user that they are."`
	User    room.User    `json:"user,omitzero" required:"false" doc:"With speaker 0: one viewer. They get a rate limit, idempotency keys and one place among the asks, none of which another viewer can take. A host can name only their own user."`
	Viewer  string       `json:"viewer,omitempty" maxLength:"128" doc:"Short for a user who has only this id."`
}

// Token is a bearer token.
type Token struct {
	Token string `json:"token"`
}

// RecoveredVersion is that of the State with which the webhook is told that a recovery has ended a room. The room's
// own version was lost, so this is later than any. It is the largest whole number that JavaScript reads exactly.
const RecoveredVersion = 1<<53 - 1

// A Delivery is the body of a webhook: the next thing that has happened in one room.
// One may come twice, and then has the same Webhook-Id.
type Delivery struct {
	Room Room `json:"room"`
	// Opened is set in a room's first delivery, which has nothing else.
	Opened bool `json:"opened,omitempty"`
	// Events has the one that follows the last delivery's. State stands in the place of events that the cell does not
	// have: those that a recovery has lost, and old ones from a time when it had no webhook.
	Events []room.Event `json:"events,omitempty"`
	State  *room.Seats  `json:"state,omitempty"`
	// Recorded is in a room's last delivery, once its feed has ended and all of that is saved.
	Recorded *Recorded `json:"recorded,omitempty"`
	// Problems is in a delivery of its own whenever they change, and has all of the room's. An empty list says that none is left.
	Problems []problem.Problem `json:"problems,omitzero"`
}

// Recorded describes a recording that is complete. Its feed and its MP4 no longer change.
type Recorded struct {
	Segments uint64    `json:"segments"`       // each is one second long
	Until    time.Time `json:"until,omitzero"` // when the last was captured
}

// Offer is a seated speaker's WebRTC offer to one of the room's relays.
type Offer struct {
	Relay string `json:"relay,omitempty" maxLength:"64" doc:"One of the two relays that signaling names. The default is the primary."`
	SDP   string `json:"sdp" minLength:"1"`
	Site  string `json:"site,omitempty" maxLength:"64" doc:"One of the sites that signaling names. The default is the cell's own region. One that is full, down or unknown is refused as at_capacity."`
	// Client and AgeMS keep two clients with one token from taking the connection from each other for ever.
	Client string `json:"client,omitempty" maxLength:"64" doc:"Random text that is the same in all the offers of one client."`
	AgeMS  int64  `json:"age_ms,omitempty" minimum:"0" maximum:"1000000000000" doc:"For how long the client has had the seat. The offer is refused as seated while a younger client has a live connection to this relay."`

	EncodingMS *int64 `json:"encoding_ms,omitempty" minimum:"0" maximum:"10000" doc:"The longest that a frame of video takes from its capture until it is sent; 1000 by default. Video goes on air that long after an unmute. State 0 if you send nothing while muted."`
	Muxed      bool   `json:"muxed,omitempty" doc:"The audio waits for the video, as it does in RTMP, so encoding_ms holds for both."`
}

// Answer is a relay's answer to an Offer.
type Answer struct {
	Relay room.Assignment `json:"relay"`
	SDP   string          `json:"sdp"`
}

// Node is one process of the cell.
type Node struct {
	Name         string  `json:"name"`
	Cell         string  `json:"cell,omitempty"`
	Role         string  `json:"role" enum:"control,relay,mixer,store,edge"`
	API          bool    `json:"api,omitempty" doc:"Says that a control node is not a member of the ledger, and only serves clients."`
	Zone         string  `json:"zone"`
	Site         string  `json:"site,omitempty"`
	State        string  `json:"state" enum:"up,degraded,down,draining"`
	URL          string  `json:"url,omitempty"`
	Rooms        int     `json:"rooms" doc:"The rooms placed on a relay or a mixer."`
	Standbys     int     `json:"standbys" doc:"The rooms for which a relay stands by."`
	Exposed      int     `json:"exposed" doc:"Those of a relay's rooms that have no standby, or one to which their speakers are still connecting. The relay's death would keep these off the air for longer."`
	Alone        int     `json:"alone,omitempty" doc:"The rooms of a far site's only relay. They have no standby either, but are not counted as exposed, since no wait gives them one."`
	Fill         float64 `json:"fill" doc:"The share of what the node can carry that is spoken for."`
	Machine      string  `json:"machine,omitempty" doc:"The same for all nodes that share a machine."`
	Cores        float64 `json:"cores" doc:"The most cores that the node can keep busy."`
	LinkMbps     float64 `json:"link_mbps,omitempty" doc:"What its machine's link carries in each direction. Absent if that is unknown, and then it limits nothing."`
	RoomsPerCore float64 `json:"rooms_per_core,omitempty" doc:"A relay's or a mixer's benchmark: the standard rooms of six that keep one core completely busy."`
	Version      string  `json:"version,omitempty" doc:"Of the node's build, as its --version prints it. Absent for a build from before that flag."`
	Disk         *Disk   `json:"disk,omitempty" doc:"Of a store, or of a control node that holds the ledger."`

	ZoneHoldsLedger bool `json:"zone_holds_ledger,omitempty" doc:"Says that the node is a member of the ledger, and that the members outside its zone are no majority."`
}

// Disk is the space that a node has left.
type Disk struct {
	State      string  `json:"state" enum:"ok,low,full" doc:"A low disk no longer counts for admission. On a full one a store refuses media, and a member of the ledger cannot start."`
	Fill       float64 `json:"fill" doc:"From 0 to 1, in bytes or in inodes, whichever is fuller. The disk is low at 1."`
	FreeBytes  int64   `json:"free_bytes" doc:"Beyond what the node keeps in reserve."`
	FreeInodes int64   `json:"free_inodes" doc:"Beyond what the node keeps in reserve, or -1 if the file system has no limit."`
}

// The states of a [Disk].
const (
	DiskOK   = "ok"
	DiskLow  = "low"
	DiskFull = "full"
)

// NodeList holds every node that has registered and not been removed, by cell, by role and then by name.
type NodeList struct {
	Partial
	Nodes []Node `json:"nodes"`
}

// Removal says whether there was such a node to remove. Of a cell, it says whether that has left the service, now or earlier.
type Removal struct {
	Removed   bool   `json:"removed"`
	WasMember bool   `json:"was_member,omitempty" doc:"The node was a member of the ledger, and is leaving it."`
	Cell      string `json:"cell,omitempty" doc:"The cell that had the node."`
}

// Member is a control node that holds the ledger, or is about to.
type Member struct {
	Name  string `json:"name,omitempty" doc:"Absent if no node is registered at the address."`
	Addr  string `json:"addr"`
	State string `json:"state" enum:"leader,voter,cut-off,learner,waiting,refused,silent"`
}

// MemberList is the ledger's members. A change is complete when Joining and Leaving are absent.
type MemberList struct {
	Members []Member `json:"members"`
	Joining string   `json:"joining,omitempty" doc:"The address of a node that is being added."`
	Leaving string   `json:"leaving,omitempty" doc:"The address of a member that is being removed."`
}

// MemberChange adds a member, removes one, or with both replaces one.
type MemberChange struct {
	Add    string `json:"add,omitempty" maxLength:"300" doc:"The name or HOST:PORT of a control node that is running."`
	Remove string `json:"remove,omitempty" maxLength:"300" doc:"The name or HOST:PORT of a member. If it is running, it goes on serving the API."`
}

// Recording is what has been saved of a room's feed.
type Recording struct {
	ID       room.ID   `json:"id"`
	Live     bool      `json:"live" doc:"The room must be ended before its recording can be deleted."`
	Until    time.Time `json:"until,omitzero" doc:"When the last saved part was captured."`
	Segments uint64    `json:"segments" doc:"Each is one second long."`
	Bytes    int64     `json:"bytes" doc:"The size of one copy, with the speakers' tracks. It is an estimate for a recording from before format 6."`
	Cursor   string    `json:"cursor" doc:"Pass it as after, to list the recordings that follow this one."`

	Private    bool  `json:"private,omitempty" doc:"Watching takes a viewer's token."`
	RetentionS int64 `json:"retention_s,omitempty" doc:"The room's own retention, in seconds."`
}

// RecordingList holds a page of the recordings, in the order in which their rooms ended. Live rooms come last.
type RecordingList struct {
	Partial
	Recordings []Recording `json:"recordings"`
	Next       string      `json:"next,omitempty" doc:"The last cursor, if the page is full. Pass it as after, for the next page."`
}

// Deletion answers a request to delete a recording.
type Deletion struct {
	Deleted bool `json:"deleted" doc:"False if there was no such recording, as when an earlier try has deleted it."`
}
