# The wrong person was acted on, and input was dropped

| seen | cause | fix |
|---|---|---|
| A double click on Kick removed two guests, and on Accept admitted two. | The change is quicker than the second click, and the next card moves under the pointer. | No button takes a double click's second click. A card takes no pointer click for 500 ms after it has moved, and says so, which also covers a guest who leaves as the host aims. |
| A second person on a guest's link took their seat and name. | That is how a guest changes device, and a token cannot tell the two apart. | The lobby names who is seated, looks again on the click, and its button says "Take over the seat". The new op `rename` gives the seat the new name once that client has connected. Leaving and joining would have put the first person out even if the second never connected. |
| A viewer who asked and reloaded was never let in. | The ask's token was only in memory. | It is in the tab's session storage. |
| An invitation's body got 201. | huma reads no body or parameter that a route does not declare. | One middleware refuses both on every route. `{}` and `null` pass. |

Two of our own tests had sent one body to every route, and were changed.

**Test.** `e2e/consent_test.go`, `TestNoRouteDropsInputInSilence`.

**Role.** Control.
