# A kick was acknowledged in a region's long cut

**Found by** an independent test of the core.

**How it showed.** The path to a far site was cut for over 60 s, and a guest there was kicked or muted. In two runs of two the answer was 200 within 60 ms, and 533 and 437 more of their audio packets reached another guest at that site.
Nothing was saved. Five seconds into a cut, the answer is `unavailable` until it heals.

**Cause.** After `longestCut` the planner deletes a silent site's leaf, so that the seats of a dead region can time out. A change waits only for the relays in the placement.
Reading showed three more ways to the same answer. The leaf also went as soon as its last speaker was kicked, so that kick acknowledged itself. A disposable relay was forgotten after three minutes.
And an offer in a cut's first second struck a speaker who had just been kicked off the leaf's list.

**Fix.** Control cannot tell a dead site from one that is cut off, so no timer can be right. The second option below was built: a leaf that is given up moves to the placement's `Lost`.
It stays until each of its relays has reported a later revision, has restarted or has been removed. It holds no capacity, and does not keep seats from timing out.
A change waits for it only if it restricts a speaker who may be there: a kick, leave, mute, ban, demotion, hand-over, move to backstage, or a device that goes off.

| option | what it would cost |
|---|---|
| Keep the leaf until its relays answer or are removed | A dead region's seats never time out. |
| Delete the leaf, but remember its relays and speakers until then | A new field of the placement. Kicks of a dead region's speakers are `unavailable` until the operator removes its relays. |
| Far relays stop forwarding after a minute without control | A region that is cut off no longer talks on. |

The first draft kept only leaves with two speakers, as one alone has no listener. But a site may lose control and keep its trunks, and a kicked speaker there goes on hearing the room.
It also counted a speaker who had left the site before its death as still there, so that all their mutes would have been `unavailable`. Each answer from another site is now noted in `Elsewhere`.

**Cost.** The kick of a speaker who never returns from a dead site is in force at once, but is answered `unavailable` until its relays refuse connections, restart or are removed. The answer says so.
A leaf's ordinary end may take one more write of the placement. A node of 0.6.0 drops the new fields, so the fix holds once the control nodes are upgraded.
A client that was replaced from another site counts as a sender while a listener there has a seat, and no longer: otherwise one guest who never returns would spoil every mute of those who did.

**Test.** In placement, `TestARegionThatIsCutOffIsAwaitedUntilItCannotBeForwarding` and the two after it. In control, `TestOnlyWhatALostLeafCouldDisobeyWaitsForIt`. In e2e, `TestAKickAtASilentFarSiteIsAcknowledgedOnlyOnceThatIsBack`.

**Role.** Control.
