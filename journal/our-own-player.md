# How does a plain `go build` get a watch page that plays? It has a player of its own

**The rule.** The pages use nothing from npm or another host. [player.js](../web/static/client/player.js) plays the feed through Media Source
Extensions. hls.js and Shaka remain in the tests, as the stock players that a feed must suit.

## The problem

`make build` copied hls.js from npm into the embedded files. `go install` runs no such step, so its watch page could only say so.

## Options

| option | outcome |
|---|---|
| a copy of hls.js in the repository | Minified code that nobody here reviews. |
| hls.js from a public CDN | Every viewer would depend on a third party, and a cell with no internet would not play. |
| a Go module that ships hls.js | A search of public code found only applications that embed a copy for themselves. |
| the browser's own HLS | It cannot change edge, and not every browser has it. It stays as the last resort. |
| **our own player** | About 220 lines. |

It was short because a feed had one rendition, and it needs no remuxing, and takes its times from its numbers. It replaces about 100 lines that
bent hls.js: to change edge, to retry [while the browser says that it is offline](watch-page-offline.md), to leave no segment out of a
replay, and to resume without going backward. The page's tests of outages were kept as they were.

It [now chooses among renditions](adapting.md), which has tripled its length.
