package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A proposal is the head that the commit of a pack asks for.
type proposal struct {
	feed.Head
	pack feed.PackID
}

func latestFirst(a, b proposal) int {
	return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.pack.Seq, a.pack.Seq), cmp.Compare(b.Next, a.Next))
}

// followProposals advances a recording to its latest proposal whose parts were saved. That is the last one of the last epoch.
// It includes all that was committed, and at most some parts that were about to be.
//
// An epoch has one writer, unless a cold start at format 9 has lost a claim and the epoch was given out again. If two writers then
// differ in a part, nothing says which version viewers got. The recording then ends before that part, and lists the two as rivals.
func (inv *inventory) followProposals(ctx context.Context, r *recording, entries []pack.Entry) error {
	proposals, err := inv.readProposals(ctx, r.head, entries)
	if err != nil {
		return err
	}
	last, err := inv.lastOfEachWriter(ctx, r.head, proposals)
	if err != nil || len(last) == 0 {
		return err
	}
	longest := slices.MaxFunc(last, func(a, b proposal) int { return cmp.Compare(a.reach(), b.reach()) })
	agreed := longest.Next
	for _, other := range last {
		fork, err := inv.firstDifference(ctx, r.head.Next, longest, other)
		if err != nil {
			return err
		}
		if fork < min(agreed, other.Next) {
			agreed, r.rivals = fork, []feed.PackID{longest.pack, other.pack}
		}
	}
	if r.rivals == nil {
		r.head, r.headless = longest.Head, false
		return nil
	}
	return inv.followUpTo(ctx, r, longest, agreed, proposals)
}

// reach orders proposals by their length. Of two that are equally long, one that ends the feed is the further.
func (p proposal) reach() feed.Part {
	if p.Ended {
		return 2*p.Next + 1
	}
	return 2 * p.Next
}

// readProposals returns those that may follow a head, the latest first.
func (inv *inventory) readProposals(ctx context.Context, committed feed.Head, entries []pack.Entry) (proposals []proposal, _ error) {
	for _, e := range entries {
		data, err := inv.read(ctx, e.Ref)
		if errors.Is(err, errUnreadable) {
			if err := inv.noteDamage(ctx, e.Ref.Pack); err != nil {
				return nil, err
			}
			continue
		}
		var head feed.Head
		if err == nil {
			head, err = feed.DecodeHead(data)
		}
		if err != nil {
			return nil, err
		}
		if head.Epoch >= committed.Epoch && head.Next >= committed.Next {
			proposals = append(proposals, proposal{head, e.Ref.Pack})
		}
	}
	slices.SortFunc(proposals, latestFirst)
	return proposals, nil
}

// lastOfEachWriter returns each writer's last proposal whose parts were saved, in the last epoch that has any such proposal.
// A writer whose last one adds nothing to the committed head has none.
func (inv *inventory) lastOfEachWriter(ctx context.Context, committed feed.Head, proposals []proposal) (last []proposal, _ error) {
	done := map[uint64]bool{}
	for _, p := range proposals {
		if len(last) > 0 && p.Epoch != last[0].Epoch {
			break
		}
		writer := p.pack.Writer
		if done[writer] = done[writer] || p.Next == committed.Next && !p.Ended; done[writer] {
			continue
		}
		switch err := inv.checkProposal(ctx, p.Head, committed); {
		case err == nil:
			last, done[writer] = append(last, p), true
		case !errors.Is(err, errUnreadable):
			return nil, err
		}
	}
	return last, nil
}

// followUpTo advances a recording to the furthest proposal that is a beginning of another, and has no part from a number on.
func (inv *inventory) followUpTo(ctx context.Context, r *recording, whole proposal, end feed.Part, proposals []proposal) error {
	committed := r.head
	for _, p := range proposals {
		if p.Next > end || p.Next <= r.head.Next {
			continue
		}
		fork, err := inv.firstDifference(ctx, committed.Next, whole, p)
		if err == nil {
			err = inv.checkProposal(ctx, p.Head, committed)
		}
		if err == nil && fork == p.Next {
			r.head, r.headless = p.Head, false
		} else if err != nil && !errors.Is(err, errUnreadable) {
			return err
		}
	}
	return nil
}

// firstDifference returns the first part from a number on that two proposals do not share, or else the end of the shorter.
// A part that was packed twice has two refs, so it goes by the bytes. A part that cannot be located counts as a difference.
func (inv *inventory) firstDifference(ctx context.Context, from feed.Part, a, b proposal) (feed.Part, error) {
	end := min(a.Next, b.Next)
	readPage := func(page feed.Ref) ([]byte, error) { return inv.read(ctx, page) }
	for part := from; part < end && a.pack != b.pack; part++ {
		var y feed.Ref
		x, err := feed.Locate(&a.Head, part, readPage)
		if err == nil {
			y, err = feed.Locate(&b.Head, part, readPage)
		}
		if err != nil && !errors.Is(err, errUnreadable) {
			return 0, err
		}
		if err != nil || x.Size != y.Size || x.CRC != y.CRC {
			return part, nil
		}
	}
	return end, nil
}

// checkProposal returns errUnreadable if a proposal cannot follow a committed head.
func (inv *inventory) checkProposal(ctx context.Context, proposal, committed feed.Head) error {
	if err := inv.checkContinues(ctx, proposal, committed); err != nil {
		return err
	}
	return inv.checkParts(ctx, proposal, committed)
}
