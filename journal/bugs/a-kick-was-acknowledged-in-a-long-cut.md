# A kick was acknowledged in a region's long cut

**Found by** an independent test of the core. It is open.

**How it showed.** The path to a far site was cut for over 60 s, and a guest there was kicked or muted. In two runs of two the answer was 200 within 60 ms, and 533 and 437 more of their audio packets reached another guest at that site.
Nothing was saved. Five seconds into a cut, the answer is `unavailable` until it heals.

**Cause.** After `longestCut` the planner deletes a silent site's leaf, so that the seats of a dead region can time out. A change waits only for the relays in the placement.

**Fix.** None has been tried. Control cannot tell a dead site from one that is cut off.

| option | what it would cost |
|---|---|
| Keep the leaf until its relays answer or are removed | A dead region's seats never time out. |
| Delete the leaf, but remember its relays and speakers until then | A new field of the placement. Kicks of a dead region's speakers are `unavailable` until the operator removes its relays. |
| Far relays stop forwarding after a minute without control | A region that is cut off no longer talks on. |

**Test.** `TestARegionThatIsCutOffIsStillAwaitedAfterAMinute` in placement shows the cause, and is expected to fail.
