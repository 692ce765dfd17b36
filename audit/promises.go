package main

import (
	"fmt"
	"slices"
	"strings"
)

// A promise is an entry of PROMISES.md, with the checks that speak for it.
type promise struct {
	title    string
	evidence string // patterns of checks; CHECK@RUN counts only in such runs
	gaps     string // what no run checks
}

// promises are in the order of their numbers, from P1.
var promises = []promise{
	{"Announced parts are never lost", "saved readable three_copies", ""},
	{"Nor changed", "saved dates init", ""},
	{"Numbers are contiguous", "numbers replay", ""},
	{"Timestamps run on", "numbers", ""},
	{"The replay and the download are whole", "replay download", ""},
	{"What was said on air is recorded", "kept recorded preserved", ""},
	{"Drains and upgrades lose nothing", "kept@restarts hold@restarts saved@restarts kept@*-drain *@rolling *@rolling-c*", ""},
	{"One bad store loses nothing", "two_copies saved@rounds saved@chaos saved@cold saved@disks saved@rot", ""},
	{"A store refills itself", "three_copies", ""},
	{"Acknowledged changes survive", "linearizable@rounds linearizable@chaos* linearizable@cold linearizable@disks", ""}, // P10
	{"An old or empty disk catches up first", "no_rollback linearizable@rounds linearizable@cold linearizable@disks", "another cell's disk"},
	{"A deletion is for good", "deletes stays_deleted", ""},
	{"A deleted recording leaves edges and disks", "unserved erased", ""},
	{"Nothing else is deleted", "outlasts retained", ""},
	{"An ended room's recording is served", "recording outlasts", ""},
	{"A full disk loses nothing", "*@full*", ""},
	{
		"A loss of power loses nothing",
		"saved@*power readable@*power linearizable@*power returns@*power outlasts@power stays_deleted@power", "",
	},
	{"Seats are linearizable", "linearizable read_own", ""},
	{"Followers are told the order", "told", ""},
	{"A kicked or muted speaker is absent", "absent video_absent track_absent", ""}, // P20
	{"Their earlier words are kept", "kept@outage-* kept@single*", ""},
	{"Relays stop forwarding them", "unforwarded", ""},
	{"One key, one answer", "one_answer remembered one_body", ""},
	{"Refusals have a code, and change nothing", "coded one_opening", ""},
	{"A key opens one room", "one_room one_opening", ""},
	{"An ended room stays ended", "ended spent_key all_ended", ""},
	{"A kick is for good", "for_good no_rollback linearizable", ""},
	{"Nine seats", "linearizable", ""},
	{"The lists tell the truth", "listed recordings", ""},
	{"Changes are quick", "change_delay", "the 4 s of every request"}, // P30
	{"Outages free no seat", "told@*timeouts linearizable@*timeouts times_out", "a lost uplink"},
	{"Webhooks", "hooked signed", ""},
	{"The queue of asks", "asks", "the shares of addresses"},
	{"Any cell answers for any room", "linearizable@cells* one_answer@cells* told@cells* read_own@cells*", "the 1.5 s"},
	{"One key, one room, in several cells", "one_room@cells* one_room_apart", "ids, and cells that are added or removed"},
	{"Within 4 s of live", "live", ""},
	{"Holds of 3 s at most", "hold", ""},
	{"Never backward", "forward final hold", ""},
	{"No stale playlist, no denial", "fresh undenied", ""},
	{"The feed decodes, and is on time", "decodes aligned", "the 80 ms"}, // P40
	{"Speakers are in the feed", "present video_present", ""},
	{"A lossy speaker delays nobody", "present@lossy live@lossy hold@lossy present@late live@late hold@late", ""},
	{"Feeds start and end", "starts closed", "the 5 s and the 2 s"},
	{"All comes back by itself", "returns runs", ""},
	{"Any edge serves any cell", "saved@cells* undenied@cells* fresh@cells*", "headers, and the 600 ms"},
	{"400 ms under 5% loss", "speakers@lossy pictures@lossy", "links with delay and jitter; browsers"},
	{"Speakers talk through outages", "speakers@outage-* speakers@backlog-*", ""},
	{"A relay's death is short", "speakers@rounds speakers@single* pictures@rounds pictures@single*", "the half second"},
	{"No storm", "calm", "signaling; 2,000 rooms"},
	{"A join shows in 2 s", "unmuted", ""}, // P50
	{
		"Other addresses, transports and codecs",
		"reaches hiccup present@encoders kept@encoders speakers@encoders pictures@encoders", "VP8, simulcast, a narrow downlink",
	},
	{"Existing rooms are not degraded", "*@crowded", "admission by measured load"},
	{"Refusals are clear and quick", "capacity", ""},
	{"The limit is not overshot", "capacity cap", ""},
	{
		"A full cell survives a loss", "live@crowded hold@crowded speakers@crowded pictures@crowded",
		"machines and zones; admission by measured load",
	},
	{"Admission closes before a disk is full", "closes reopens", ""},
	{"20,000 rooms, 50,000 viewers", "peak", "speakers in more than two of those rooms; the rooms and the viewers at once"},
	{"Tokens are needed, and expire", "trespass expires", ""},
	{"Tokens keep to their role", "trespass", ""},
	{"Budgets are each caller's own", "budgets", "keys and asks"}, // P60
	{"Strangers get nothing", "*@strangers", "more connections than a node has files"},
	{"Hostile media harms nobody", "*@hostile", "the codec's sandbox; what is valid and costly"},
	{"Rotation", "dropped *@rotate*", ""},
	{"A drained node exits", "drains saved@stores three_copies@stores", ""},
	{
		"Members can be changed", "operates@members* operates@stores linearizable@members* saved@members* returns@members*",
		"that no room is interrupted",
	},
	{"force-quorum loses nothing", "operates@force-quorum linearizable@force-quorum saved@force-quorum", ""},
	{"Recovery", "all_ended operates@recover* saved@recover* readable@recover* outlasts@recover* stays_deleted@recover*", ""},
	{"A backup restores", "restores operates@backup saved@backup readable@backup", ""},
	{"A mistake destroys nothing", "saved@restored linearizable@restored returns@restored", "another cell's ledger; a newer format"},
	{"A draining cell opens no room", "cell_drains", "the removal of a cell that has only recordings"}, // P70
	{"Readiness tells the truth", "readyz", "node list, capacity"},
	{"kiteline up restarts nodes", "returns@cells-up saved@cells-up", ""},
	{"Resources are bounded", "bounded", "memory, the ledger and the queues"},
	{"Timeouts do fire", "times_out", ""},
	{"The retention deletes", "expired", ""},
	{"An older build's data is served unchanged", "*@upgrade", ""},
	{"Devices and the layout", "tiles", ""},
	{"Slots run on", "slots", ""},
	{"Offers and WHIP", "one_offer sessions", ""},
	{"Rooms leave a degraded node", "placed", "a degraded mixer"}, // P80
	{"Speakers are told of trouble", "warned", ""},
	{"S3 and an outside etcd", "*@own-*", "time limits"},
	{"A deletion holds from its acknowledgement", "gone", ""},
	{"A mixer's fault costs the recording nothing", "recorded", ""},
	{"A late copy of a request changes nothing", "one_answer@*sleeper told@*sleeper linearizable@*sleeper", "copies that outlast the room"},
	{"What was said under a mute stays unheard", "unforwarded", "slow links"},
	{
		"Nothing waits for what can be recomputed",
		"returns@chaos* returns@rounds closed@chaos* returns@bare closed@bare", "a relay that never returns",
	},
	{"A change is in force when it is acknowledged", "", "all of it; P22 allows 1 s"},
	{"A later client takes the seat over", "sessions", "clients that name themselves"},
	{"Streams end with their tokens, which are renewed", "", "all of it"}, // P90
	{"Odd bodies are refused", "", "all of it"},
	{"A bucket that lost packs is noticed", "", "all of it"},
	{"A removed cell hands over its keys and events", "", "all of it"},
	{"A recovery tells the webhook", "", "all of it"},
	{"The ledger is back soon after its majority", "", "all of it"},
	{"Nodes are followed to new addresses", "", "all of it"},
	{"Only the stores witness a change", "witnessed@outage-stores-*", "that it takes effect meanwhile"},
	{"A later recovery only appends", "", "all of it"},
	{"No cost grows with the recordings", "", "all of it"},
	{"What the mix leaves out is in a track", "preserved track_absent in_step", "simulcast; pictures outside whole tracks"}, // P100
	{"Tracks are private, and last as the recording does", "track_access tracks_last erased@handin-*", "the retention"},
	{"A far speaker is in the feed", "present@late kept@late warned", "their first word"},
	{"An unmute fails closed", "unforwarded absent track_absent", "slow encoders"},
	{"An offer displaces nothing", "", "all of it"},
	{"What is not carried is reported", "", "all of it"},
	{"Legal video is shown as it describes itself", "", "all of it"},
	{"Stock players play the feed", "", "all of it"},
	{"The download is an indexed MP4", "", "all of it; P5 has its media"},
	{"A cache keeps only what stays true", "lifetimes", "a real cache; the pages"},
	{"A costly room loses only its own video", "", "all of it"}, // P110
	{"A layout holds, and names obey exits", "layouts all_absent", "the names as they are drawn; avatars"},
	{"Each message is in the feed once", "messages", "players"},
	{"Bad layouts and images harm nothing", "images erased@dressed-cameras", "bad layouts and messages"},
	{"A thumbnail obeys exits", "all_absent renditions", "the thumbnail while the room is live"},
	{"Clips, and the word that a recording is complete", "clips completed", "a clip's index"}, // P115
	{"All renditions are one feed", "renditions all_absent", "other ladders; their live playlists"},
	{"A relay's last seconds outlast its process", "preserved@tail preserved@tail-power", ""},
	{"An edge that asks an owner is as fresh as one", "fresh forward undenied unserved", "the load on the ledger; sites"},
	{"HTTP/2 gives the same answers", "", "all of it"},
	{"A recovery keeps late media, and fences late PUTs", "preserved@recover-un* track_absent@recover-un*", "the late PUTs"}, // P120
	{
		"A user is the same everywhere", "told@shows* hooked@shows* linearizable@shows*",
		"names and metadata; the users in a state or a list of tracks",
	},
	{"A ban is a kick, and shuts the API", "linearizable@shows* absent@shows* track_absent@shows* stream_key", "asks; anonymous speakers"},
	{"A role ends at its place in the order", "linearizable@shows* own_token", "a moderator's mutes; an invitation that a former host made"},
	{"A hand-over keeps the media, and moves the tracks", "last_host recorded@shows* preserved@shows*", "a gap in what the speakers get"},
	{
		"Backstage and muted video are never on air",
		"absent@shows* video_absent@shows* all_absent@shows* track_absent@shows*", "a track's last 200 ms before a return",
	},
	{"Only the crew gets backstage", "overheard", "that the crew does get it"},
	{"A rehearsal has no feed until it goes live", "not_live first_segment linearizable@shows*", "a full cell; a room that never goes live"},
	{"A restream has only committed parts", "", "all of it"},
	{
		"A bad destination harms nothing, and keys stay secret", "undialed untold@shows-rtmp",
		"slow, dead and refusing destinations; signals and webhooks",
	},
	{"A stream key takes one seat", "stream_key", "mutes; a relay's death"}, // P130
	{"An encoder is told what is wrong", "", "all of it"},
	{"The npm package's calls happen once", "", "all of it"},
	{"Our player rewinds and renews", "", "all of it"},
	{"A private room takes a token", "private untold lifetimes@shows* linearizable@shows*", "a real cache; a rotation"},
	{"A room has its own retention", "", "all of it"}, // P135
	{"A room counts its viewers", "", "all of it"},
	{"The Go speaker and player outlive a node", "", "all of it"},
	{"A restream lasts as long as its feed", "", "all of it"},
	{"Users, bans and destinations have limits", "", "all of it"},
	{"Late media is judged alike in any order", "preserved@shows-recover track_absent@shows-recover", "a relay that never hands in"}, // P140
	{"A node can go back until an upgrade is finished, and not after", "returns@rolling *@rolling-back", "S3, and an etcd of one's own"},
	{"A node that drains on SIGTERM takes nothing with it", "*@scale-in *@scale-outage", "a drain that runs out of time; encoders"},
	{"A disposable node is forgotten, and can return", "forgotten *@scale-forgotten", "mixers and edges that die"},
	{"Speakers reach a relay at its public addresses", "", "all of it"},
	{"The promises hold on far relays", "*@regions*", "the delay between regions; a cut of a whole region; probes; encoders"},
	{"Feeds resume at once after an outage", "", "all of it"},
	{"The cell describes itself", "", "all of it"},
	{"No cache may outlast a token", "", "all of it"},
	{"A bad link costs only its speaker", "", "all of it"},
	{"A relay is never silent", "", "all of it"}, // P150
	{"A WHIP encoder outlasts a cut", "", "all of it"},
	{"Whole tracks are whole", "", "all of it"},
	{"A broken download is an error", "", "all of it"},
	{"A real feed is as specified", "", "all of it"},
	{"A webhook is retried, and delays no other room", "", "all of it"},
	{"A receiver's wishes are heeded", "", "all of it"},
	{"The npm package runs where it says", "", "all of it"},
	{"A Speaker's failures are told", "", "all of it"},
	{"Follow gives each event once", "", "all of it"},
	{"The pages offer what a role allows", "", "all of it"}, // P160
	{"The manual's commands work", "", "all of it"},
	{"A flood of rooms keeps no guest out", "", "all of it"},
	{"Another cell's feed is cheap, and changes edge quickly", "", "all of it"},
	{"Speakers use the nearest site", "", "all of it"},
	{"A stream crosses to a region once", "", "all of it"},
	{"A dead region's speakers move", "", "all of it"},
	{"What deploy/ has works", "", "all of it"},
	{"A flag, its variable and its key mean the same", "", "all of it"},
	{"Requests have the stated rates", "", "all of it"},
	{"Changes have the stated rates", "", "all of it"}, // P170
	{"Stalled downloads make way", "", "all of it"},
	{"A cell survives the loss of a zone", "*@zones", "delay between the zones; a restart or a recovery without the zone"},
	{
		"A kick holds through a takeover",
		"absent@takeover* track_absent@takeover* linearizable@takeover* change_delay@takeover", "a starved mixer; 2,000 rooms",
	},
	{"A takeover changes no announced part", "saved@takeover* numbers@takeover* forward@takeover* three_copies@takeover*", ""},
	{"The quarantine keeps the doubtful, for the operator alone", "somewhere", "how much off-air media it has; other tokens"},
	{"A track repeats nothing", "tracks_last", ""},
	{"A phone does not play a kicked guest again", "", "all of it"},
	{"API nodes serve as members do", "", "all of it"},
	{"A recovery does not guess", "", "all of it; P67 has recoveries with one version"},
	{"The status tells the truth", "", "all of it"}, // P180
	{"The player takes no more than it shows", "", "all of it"},
}

func (p promise) restsOn(check, run string) bool {
	return slices.ContainsFunc(strings.Fields(p.evidence), func(pattern string) bool {
		checks, runs, narrowed := strings.Cut(pattern, "@")
		return matches(checks, check) && (!narrowed || matches(runs, run))
	})
}

func isTimed(name string) bool {
	for _, check := range checks {
		if check.name == name {
			return check.timed
		}
	}
	return false
}

// judge says whether the promise held in the runs. A time limit that a starved run missed proves nothing either way,
// and so leaves it not checked. So does a run that did not finish, unless a check failed before that.
func (p promise) judge(runs []*run) (state, evidence string) {
	var broken, doubtful []string
	cases := 0
	for _, r := range runs {
		for name, v := range r.Results {
			where := fmt.Sprintf("`%s` in `%s`", name, r.name)
			switch {
			case !p.restsOn(name, r.name):
			case len(v.Broken) > 0 && isTimed(name) && r.Lag > maxLag:
				doubtful = append(doubtful, where)
			case len(v.Broken) > 0:
				broken = append(broken, where)
			case r.Failure == "":
				cases += v.Checked
			}
		}
	}
	slices.Sort(broken)
	slices.Sort(doubtful)
	switch {
	case broken != nil:
		return "**broken**", strings.Join(broken, ", ")
	case doubtful != nil:
		return "not checked", "missed on a starved machine: " + strings.Join(doubtful, ", ")
	case cases == 0:
		return "not checked", ""
	}
	return "held", fmt.Sprint(cases, " cases")
}
