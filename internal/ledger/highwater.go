package ledger

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
)

// A node must obey only the ledger that it has seen before, or a later state of it. Revisions alone cannot prove
// that, because a ledger that was restored from a backup soon reaches its old revisions again with other contents.
//
// So the ledger's history is cut into timelines, as PostgreSQL's is. A ledger can go backward only by way of a verification,
// and the end of each verification starts a timeline with a random name. Every write of a node also writes a key of the
// current timeline: its high-water mark. When a timeline ends, its marks are replaced by one key that holds the last of their
// revisions. A ledger that lacks a mark is therefore another ledger or an older copy, however long it runs.
const (
	// HighWaterMarksPrefix has the high-water marks of the current timeline, as TIMELINE/OWNER.
	// The marks of formats 2 to 5 belong to no timeline. They stay, since a disk that comes back old may name them.
	HighWaterMarksPrefix = "marks/"
	// timelineKey holds the name of the current timeline.
	timelineKey = "timeline"
	// endsPrefix has, for each timeline that has ended, the revision of its last high-water mark.
	endsPrefix = "timeline-ends/"
	// coldStartKey has no value. It is written as a timeline starts, so that mirrors learn of that. See [Mirror.ColdStart].
	coldStartKey = StatePrefix + "cold-start"
)

// A HighWaterMark is an acknowledged write of a node. The zero HighWaterMark is held by every ledger.
type HighWaterMark struct {
	Key string `json:"key"`
	Rev int64  `json:"rev"`
}

// markKey returns the key of a node's high-water mark in a timeline. The superblocks of stores and control nodes decide cold starts, so no
// other node may renew their marks. The other roles come and go under any names, and share a key for each role.
func markKey(timeline string, role Role, name string) string {
	owner := string(role)
	if role == Store || role == Control {
		owner += ":" + name
	}
	return HighWaterMarksPrefix + timeline + "/" + owner
}

// EndKey is the key that stands for the high-water mark once its timeline has ended.
func (m HighWaterMark) EndKey() string {
	timeline, _, _ := strings.Cut(strings.TrimPrefix(m.Key, HighWaterMarksPrefix), "/")
	return endsPrefix + timeline
}

// HeldBy reports whether a ledger holds the high-water mark, given its entries for m.Key and m.EndKey.
func (m HighWaterMark) HeldBy(own, end Entry) bool {
	last, _ := strconv.ParseInt(string(end.Value), 10, 64) // It is 0 if the key is absent.
	return max(own.Rev, last) >= m.Rev
}

// held is the compare that a ledger holds the high-water mark, and that the mark's timeline has not ended.
func (m HighWaterMark) held() Compare { return Compare{Key: m.Key, Is: Greater, Rev: m.Rev - 1} }

func startTimeline() Op { return Put(timelineKey, []byte(rand.Text())) }

// NoteColdStart is the step that tells the planners that the ledger may have lost some placements.
func NoteColdStart() Op { return Put(coldStartKey, nil) }

// nextTimeline returns the steps that end the timeline of a ledger and start another. The ledger must stay unverified
// until they have run, so that no high-water mark is written meanwhile.
func nextTimeline(ctx context.Context, kv KV) ([]Op, error) {
	current, err := read(ctx, kv, timelineKey)
	if err != nil {
		return nil, err
	}
	marks, end := HighWaterMarksPrefix+string(current.Value)+"/", endsPrefix+string(current.Value)
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(marks)}})
	if err != nil {
		return nil, fmt.Errorf("read the ledger's high-water marks: %w", err)
	}
	var last int64
	for _, mark := range res.Ops[0].Entries {
		last = max(last, mark.Rev)
	}
	if last == 0 {
		return []Op{startTimeline(), NoteColdStart()}, nil
	}
	return []Op{deleteAll(marks), Put(end, strconv.AppendInt(nil, last, 10)), startTimeline(), NoteColdStart()}, nil
}
