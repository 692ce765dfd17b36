# The studio lost signaling once all its control nodes had been replaced

**Found by** a tester of the clients.

**How it showed.** Each member was replaced as the runbook says. A host in the studio stayed on the air, saw no error, and neither saw nor heard a guest who then joined.

**Cause.** A page read `/static/cell.json` once.

**Fix.** Each time that it has passed over all its nodes, the client asks its page for the present ones. Our pages read that file again, from their own origin and from an edge.
A tester of that fix replaced the edges too. So the studio also reads the file every 10 s, asks the control nodes if it must, and keeps the edges in the answer.

**Cost.** Two small requests for each round of failures, and every 10 s from a studio. Another site's page must pass `discover` itself.

The Go client keeps the nodes that it was given, which breaks no promise. It is internal, and no speaker's or viewer's client is built on it: the operator's verbs look the nodes up
for each command, and the lab and the demo are given their cell's. An application's own list of addresses is its configuration, which the runbook says to update.

**Test.** `TestTheStudioOutlivesTheReplacementOfEveryMember` and `TestTheStudioLearnsOfANewEdge` in e2e.

**Role.** Clients.
