# Three mutes, one for each side

**The rule.** A speaker is on air only while they, the host and the operator all agree. Each side lifts its own mute, and the operator
the host's too. A mute belongs to the speaker, not to the seat. The speaker's own acts in their client first, and in the room second.

## The problem

A seat had one field, `muted_by`, and the host's mute overwrote the guest's. Seen with Chromium:

- The host's Unmute put a guest who had chosen "Go off air" back on, with camera and microphone.
- The host could lift the operator's mute, which every event reported as the host's own.
- "Go off air" was only a request, so it did nothing while control was down.
- A reload turned on devices that were off.

The lab's and the audit's models had been written from the same documents, and so agreed with the first.

## Options

| question | kept | not kept |
|---|---|---|
| The state | a flag for each side; `muted_by` is their summary, so relays and mixers read what they read before | one owner with ranks: lifting the higher mute still forgets the lower |
| The host lifts theirs, and the guest's stays | an `unmute` event with `mutes` | a new op: followers that match an answer with its request would break. The cost: one that ignores `mutes` shows that guest as on air, though no relay forwards them |
| An unmute that can lift nothing | `forbidden`, with the side in the reason | success: the caller would believe that it worked |
| The guest unmutes under the host's mute | `forbidden`, as before, and their own stays | lifting their own: a success would no longer mean "you are on air" |
| Seats of format 5 | the history says whether the guest's mute lies under the host's; past its 64 events, assume so | always the host's alone (the bug once more), or always both (every muted guest needs a click) |

Format 5 did not record the operator, so its old mutes count as the host's.

None of these was timed. The packed history is no larger: the sides use spare bits. A mute that adds a side is exempt from the budgets, like
one that takes someone off the air, or a muted guest could be refused the choice to stay off.

## The client

`OwnMute` holds the choice. Sending follows the choice or the room's mutes, whichever is stricter, and the client asks again whenever
its seat lacks the mute. So an unmute that was held up, or made with a copy of the token, turns nothing on.

The client muted by setting `enabled` on the page's tracks, which blanked them in every other room. Sending clones would have kept a
camera running after the page stopped its own track. Now the page's track is sent while on air, and a disabled clone of the microphone otherwise.

The Go speaker is the lab's, and has no switch. It must go on sending when muted, or the lab would not test the relay.

Tests: `internal/room/mutes_test.go`, `e2e/consent_test.go`.
