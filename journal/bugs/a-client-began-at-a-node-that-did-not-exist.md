# A JavaScript client began at a node that did not exist

**Found by** an independent test of the clients.

**How it showed.** With one `--public-url` for all control nodes, as the Helm chart has, two of three `Control`s first fetched `undefined/v1/rooms/ID`.
In a browser that is a relative URL, so the room's token went to the server of the page. The second try then succeeded.

**Cause.** The client drew its first node by a count of the directory's URLs, with their repeats, and used that as an index into a list without them.

**Fix.** The draw is given URLs and not a count, and chooses among the indexes that the list has. No other index is computed outside `Nodes`.

**Cost.** None.

**Test.** "control nodes that share one public URL are one node to a room's clients", in `web/test/apinodes.js`.

**Role.** Clients.
