# One source for the npm package and the pages

**The rule.** `web/static/client` is the package. It is JavaScript with its types in comments, and the binary serves those very files.
`npm pack` has `tsc` write the `.d.ts` files, and builds nothing else. The pages use only classes and functions that the package exports.

## The problem

An application could import the client from a node's URL, with no types and nothing for a backend. The player was a part of the watch page.
A build must still need only Go: one by `go install` [once lacked hls.js](our-own-player.md).

## The options

Only the first of each pair was built.

| kept | against | why |
|---|---|---|
| JSDoc, checked by `tsc --strict` | TypeScript, with its output committed for `go install` | Two copies of every file, which can differ. |
| Types of the API, written in `api.js` | types made from `openapi.json` | That has most lists as nullable, and the files would depend on a running node. The price: no test notices a new field that `api.js` lacks. |
| Web Crypto for webhooks | the `standardwebhooks` library | A bare import does not load in a page with no bundler. The HMAC and its comparison are still the runtime's. |
| Tokens from the API | signing them in the backend | The key comes from the cell's secret, which also admits a node to the mesh. |

The tarball is 69 kB. Bundled and minified by esbuild 0.28, and in gzip, `Player` is 5.9 kB, and `Speaker` with `Control` 11.8.
The watch page grew from 10 files and 64 kB to 15 and 69 kB, although it now loads the API's client only for a link that can ask for a seat.
[Its first picture](viewer-delay.md) was not timed again.

## A rewind

The player jumps to live when it is over 3 s behind, which undid each rewind. It must tell the viewer's seeks from its own.
A flag around its own seeks would stay set after a start at 0, which fires no event. But the player never seeks backward, so any seek that does is the viewer's.

## What the first screenshots and tests showed

- Cropping each camera to its tile left only the eyes of a guest with an upright phone. A camera now fills its tile only if their shapes are within a factor of 2.
- Buttons on a tile cover the face on a phone and backstage, so a phone has only **More**. Hiding them on every tile under 256 pixels also took Kick from a desktop with five speakers, which the test of double clicks caught.
- The host had a "poor link" on loopback. The relay reported 12% lost of the thumbnail, which is one packet, and the worst stream decided. Loss is now averaged over all packets. Why it reported that packet, on a busy machine, was not looked into.
- A message that floats moves no button under the pointer. On the watch page it covered the picture for as long as an ask waited, so there it has a line of its own.

axe-core found one fault, a heading's level, in the lobby, the studio, its dialog, the watch page and the status page, and none once that was mended.
No screen reader, real phone or Safari has been run. The player's path for an iPhone was run once, in a Chromium with `MediaSource` removed.
