# When is a node dead?

## The problem

A mixer's death stops its feeds until its rooms are moved, and a player's buffer hides
about 1.4 s. A wrong verdict is safe but dear, since hundreds of rooms are taken over for
nothing. The likeliest cause of a wrong one is an election in etcd, which silences every
node at once for 0.5 to 0.8 s: longer than we want to wait.

## What we chose

Beats go through the ledger, and silence is measured on a clock that only beats advance. A
gap of over 150 ms between any two beats counts as 25 ms. So an election, or a pause of the
observer, accuses nobody, while a ledger that is merely slow still reaches verdicts. A node
is down after 4.5 of its intervals: 450 ms for a mixer.

Every control node runs the same planner and acts at once, by compare-and-swap. We had meant
to stagger them by rank, but that adds its delay exactly when the first has died with the
mixer, and a plan that loses the race costs only some failed compares.

In `scenarios/extra/capped.yaml` the rooms had their new mixers 6 ms after the verdict. The
longest gap between two announcements, which is 0.53 s at best, was 1.12 s after a kill,
and in `zombies.yaml` 1.08 s after a pause and after a one-way cut. No player stalled. With
the leader cut off it was 0.89 s.

## What we got wrong

- **Nodes that fail together are found out one by one.** If all the relays lose control at
  once, acting on each verdict would herd every room onto the last, and tear down connections
  on which people are still talking. So a node that is halfway to a verdict is given nothing.
- **They come back one by one, too.** We had missed that, and a test in virtual time showed
  it: when the first nodes were marked up again, all 12 rooms were moved, although their own
  nodes had been beating for a second. Now a node that beats keeps what it has.
- **A mixer that cannot reach two stores may be right for everyone.** Its complaint counts
  only against peers that have beaten since it was made. Otherwise the death of two stores
  would send every room on a tour of the mixers. After such an outage, too,
  [the mixers keep their rooms](parts-in-hand.md) for a while.
- **And it may be out of date.** When the only relay restarts at once, every mixer has just complained of it, and its first beat bore them all out. The
  first mixer to take its complaint back was then given the rooms of the others, who had the only copy of the last second. That was the five pictures of
  `random-921.yaml`, which showed in two runs of eleven. Now a complaint counts only if it is repeated 300 ms after the peer's return, and no room changes mixer
  for balance once its relay has been silent for 450 ms. Of 2,500 pictures in `relay-restarts.yaml`, three runs had lacked 34, 24 and 50, and three now lack none.
  At first the heir's complaint was forgiven too, so rooms went to a mixer that was [just as lost](audit.md#after-the-stale-complaint-and-the-minute).
