package commitlog

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A Bid asks for a room's feed, for one slot of a log.
type Bid struct {
	ledger.Bid
	Slot uint64
	// Overdue, unless zero, is a log that is to be closed if it still has the room. So is Slow, if its mixer is degraded.
	Overdue, Slow ledger.LogID
	// Withdrawn says that the room is no longer wanted. The bid then only finds out whether an earlier try has won, or may yet.
	Withdrawn bool
}

// Standing says what has become of a bid.
type Standing uint8

const (
	// Undecided is the standing of a bid that must be made again, for the same slot.
	Undecided Standing = iota
	// Won says that the log continues the room, from the head in its key.
	Won
	// Lost says that a later epoch has the room, or that its feed has ended, is deleted or cannot be decoded.
	Lost
	// Held says that another tenure has the room, in a log that is open. No try of this bid has applied, or ever will.
	Held
)

// An Answer is the outcome of one bid. Only one that has won has a RevocationRev.
type Answer struct {
	Standing Standing
	ledger.Claimed
}

// Claim bids for up to [ledger.HeadsPerTxn] rooms on behalf of an open log. It closes the logs in its way whose mixers are gone.
// The answers hold even if there is an error, which only says why some are undecided.
func Claim(ctx context.Context, kv ledger.KV, r *Reader, own *ledger.Log, bids []Bid) ([]Answer, error) {
	answers := make([]Answer, len(bids))
	view, err := clearWay(ctx, kv, own.ID, bids)
	if err != nil {
		return answers, err
	}
	var free []int
	var heads []Found
	var claims []ledger.LogClaim
	var claimants []int
	for i, bid := range bids {
		if answers[i].Head, answers[i].Standing = view.Heads[i], bid.standing(own.ID, &view, i); answers[i].Standing == Won {
			answers[i].Standing = Undecided // until its revocation has been read
			claims, claimants = append(claims, ledger.LogClaim{Room: bid.Room, Slot: bid.Slot, OnlyRead: true}), append(claimants, i)
		} else if answers[i].Standing == Undecided {
			free, heads = append(free, i), append(heads, Found{Head: view.Heads[i]})
		}
	}
	r.advance(ctx, view.Logs, heads)
	for k, i := range free {
		if h := heads[k]; h.Err == nil {
			h.Epoch = bids[i].Epoch
			claims = append(claims, ledger.LogClaim{Room: bids[i].Room, From: h.Rev, Head: h.Head.Head, Slot: bids[i].Slot})
			claimants = append(claimants, i)
		} else {
			err = cmp.Or(err, h.Err)
		}
	}
	if len(claims) == 0 {
		return answers, err
	}
	claimed, claimErr := ledger.ClaimInLog(ctx, kv, own, claims)
	for k, c := range claimed {
		if i := claimants[k]; c.Tenure == (ledger.Tenure{Log: own.ID, Slot: bids[i].Slot}) {
			answers[i] = Answer{Won, c}
		} else if bids[i].loses(&c.Head) {
			answers[i] = Answer{Lost, ledger.Claimed{Head: c.Head}}
		}
	}
	return answers, cmp.Or(claimErr, err)
}

func (b *Bid) loses(key *ledger.Head) bool {
	return key.Rev == 0 || key.Ended || key.Damaged || key.Epoch > b.Epoch
}

// standing returns what a view says of the i-th bid. It is undecided if the room is free to be claimed.
func (b *Bid) standing(own ledger.LogID, view *ledger.LogView, i int) Standing {
	switch key := &view.Heads[i]; {
	case key.Tenure == ledger.Tenure{Log: own, Slot: b.Slot}:
		return Won
	case b.loses(key):
		return Lost
	case view.Logs.Of(key.Tenure.Log).IsOpen():
		return Held
	}
	return Undecided
}

// clearWay closes those of the logs that hold the bids' rooms that it may, and returns a view from after that.
func clearWay(ctx context.Context, kv ledger.KV, own ledger.LogID, bids []Bid) (ledger.LogView, error) {
	ids := make([]room.ID, len(bids))
	for i, bid := range bids {
		ids[i] = bid.Room
	}
	view, err := ledger.ReadLogs(ctx, kv, ids...)
	if err != nil {
		return view, err
	}
	if !view.Logs.Of(own).IsOpen() {
		return view, ledger.ErrLogClosed
	}
	var judged []ledger.LogID
	closedAny := false
	for i, bid := range bids {
		id := view.Heads[i].Tenure.Log
		if bid.Withdrawn || bid.standing(own, &view, i) != Held || slices.Contains(judged, id) {
			continue
		}
		judged = append(judged, id)
		overdue := slices.ContainsFunc(bids, func(b Bid) bool { return b.Overdue == id })
		slow := slices.ContainsFunc(bids, func(b Bid) bool { return b.Slow == id })
		closed, err := closeIfLost(ctx, kv, view.Logs.Of(id), overdue, slow)
		if err != nil {
			return view, err
		}
		closedAny = closedAny || closed
	}
	if !closedAny {
		return view, nil
	}
	return ledger.ReadLogs(ctx, kv, ids...) // A log may have committed between the read and its close.
}
