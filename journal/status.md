# Who judges the service's health?

**The rule in force.** Each cell judges itself, in `GET /v1/status`, from its ledger and by its own clock. The status page draws that verdict, and adds
only what no node can see: whether the public addresses answer a browser. No page compares the service's dates with the browser's clock.
[`status.go`](../internal/control/status.go) has the rules.

## The problem

The page had rules of its own, in JavaScript, and each differed from the service's.

| the page showed | because |
|---|---|
| "Working", with space for 7 rooms, while two of three stores were dead and openings got 503 | It called a role bad only when all its nodes were down. `/v1/capacity` was wrong too: only the copy that other cells poll knew of the stores. |
| A healthy cell in trouble at a clock 10 s fast, and nothing for a feed that was frozen for 17 s at a clock 5 minutes slow | It took the playlist's date from `Date.now()`. The watch page read "-298.1 s behind" for the same reason. |
| Red for half a second at each opening | An edge holds a request for a feed that has no segment yet, and the page took that for no answer. |
| Nothing for an edge whose proxy answered 502 | It asked two edges, and took whichever answered. |
| An outage, for a token that ended in "…" | `fetch` throws the same `TypeError` for a bad header as for a dead node. |

## The options

| for the feeds | for | against |
|---|---|---|
| The page keeps reading playlists, with the service's time | The least change. | The rules stay in the page, where the command line and a monitor cannot use them. It makes edges follow 20 rooms. |
| **Control reads 20 heads** | One rule for all clients. One read of the ledger replaces the list of all rooms, which was megabytes. | It does not see an edge that fails to serve a saved feed, so the page still asks each edge for one playlist. |
| Control reads every head (not built) | No sample. | Thousands of heads, twice a second, from the ledger that the commits need. The alerts cover all rooms already. |

| for a viewer's delay | for | against |
|---|---|---|
| The `Date` header | No new request. | Whole seconds, the wall clock in place of the room clock, and hidden from other origins. |
| Whether the playlist grows | No clock at all. | A feed that catches up after an outage grows, and is far behind. |
| A field in `viewers.json` | The page asks for that already. | It fails without control, and another cell's copy may be 3 s old. |
| **`clock.json`** | Any edge answers by itself, and a cache may keep it for a second. | One more request in 30 s for each viewer of our page, beside about 120 others. |

A link or a cache can only make a reading older, so the player keeps the reading that is furthest ahead, of its last eight. The delay is then too low by
the quickest of those trips. None of the options that lost was built or measured.

## Downloads

The Download button asked one edge for `main.m3u8`, which an edge can answer from the ledger alone, and then sent the whole page to the file.
Now it asks each edge in turn for the recording's last byte, which takes a read of the stores. A `HEAD` would not do, since an edge keeps the file's index.
The download then runs in a hidden frame, so an error that comes after all cannot replace the page.

## What is left

An S3 bucket that fails is not noticed while no room is live, since no node asks it anything then.

The tests are `TestTheStatusPageShowsWhatTheServiceSaysWhateverTheBrowsersClock`, `TestTheWatchPageTellsTheTruthAndWorksByKeyboard` and
`TestADownloadFindsAnEdgeOrSaysWhyNotAndThePageStays`.
