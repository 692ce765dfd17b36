package ledger

import (
	"context"
	"fmt"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// RestreamsPrefix begins the key of each [Restream]. Only edges follow these, so a stream key is in no mirror, signal or webhook.
const RestreamsPrefix = "restreams/"

func restreamsOf(id room.ID) string { return RestreamsPrefix + string(id) + "/" }

// A Restream is one RTMP destination of a room's feed. It is added and removed with the room's seats, which list its ID.
// In between, only the edge that sends it changes it, or one that takes it over.
type Restream struct {
	Room room.ID `json:"room"`
	// ID is the version of the change that added it.
	ID        uint64 `json:"id"`
	Name      string `json:"name,omitempty"`
	Server    string `json:"server"` // the scheme and the host, which are no secret
	Rendition int    `json:"rendition,omitempty"`
	// Sealed is the whole URL and the stream key, encrypted under the cell's secret.
	Sealed []byte `json:"sealed"`

	// Edge and Run name the sender, if it has one.
	Edge  string `json:"edge,omitempty"`
	Run   uint64 `json:"run,omitempty"`
	State string `json:"state,omitempty"`
	// Resume, if set, opens a segment from which on nothing has been sent. A sender clears it before it sends.
	Resume  *feed.Part      `json:"resume,omitempty"`
	Failure RestreamFailure `json:"failure,omitzero"`
	Changed clock.Time      `json:"changed"` // when the record was last written
}

// A RestreamFailure is the last reason for which a restream was not live, and when that began.
type RestreamFailure struct {
	Code   string     `json:"code"`
	Reason string     `json:"reason"`
	At     clock.Time `json:"at"`
}

// Key returns the key that holds r.
func (r *Restream) Key() string { return fmt.Sprintf("%s%016x", restreamsOf(r.Room), r.ID) }

// Restreams returns a room's, oldest first.
func Restreams(ctx context.Context, kv KV, id room.ID) (list []Restream, err error) {
	err = scan(ctx, kv, restreamsOf(id), func(e Entry) error {
		r, err := Decode[Restream](e)
		list = append(list, r)
		return err
	})
	return list, err
}

// RestreamChanges are the restreams that an [Amendment] adds, by their IDs. One that it removes is nil.
type RestreamChanges map[uint64]*Restream

func (c RestreamChanges) steps(id room.ID) (steps []Op) {
	for number, r := range c {
		if r == nil {
			steps = append(steps, Delete((&Restream{Room: id, ID: number}).Key()))
		} else {
			steps = append(steps, PutJSON(r.Key(), r))
		}
	}
	return bundle(steps)
}

// OperatorsRestreams returns the versions at which the operator has added or removed a restream, going by the room's answers.
func OperatorsRestreams(ctx context.Context, kv KV, id room.ID) (versions []uint64, err error) {
	for generation := 0; generation < 2 && err == nil; generation++ {
		err = scan(ctx, kv, generationOf(id, Hosts, generation), func(e Entry) error {
			a, err := Decode[Answer](e)
			if a.Event.Op == room.Restream && a.Event.Operator {
				versions = append(versions, a.Event.Version)
			}
			return err
		})
	}
	return versions, err
}
