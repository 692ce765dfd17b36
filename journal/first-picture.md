# How long may a slow edge keep a new viewer?

**The rule.** A new viewer's first playlist starts the fetches of the initialization section and the opening parts, and waits at most 250 ms for them.
The initialization section waits for the rest. So a viewer meets one long wait, and leaves a slow edge at the first.

In `random-1113.yaml` an edge has 1 Mbit/s towards the other nodes, and a first picture took 2.008 s. A viewer forgives an edge 750 ms for each request, and needs three: the playlist, the
initialization and a part. We kept no record, and the next run passed, so that cause is inferred. At first we had the playlist wait until the other two were in hand, fetched together. The price
was [finding 18](audit.md): it hid their failure, and an edge whose every fetch takes over 750 ms started nobody at the first try.

Now the playlist begins the fetches, and waits until 250 ms after it was asked for. The initialization waits for the rest, and either answers 503 if they fail. So there is still only one long wait, and fetches of up to 1 s
start a viewer at the first try. A playlist that the ledger has already made late waits to the end, so no edge keeps a viewer for over 1 s without the first picture's parts in hand. Nobody waits for the newest part.

Stores that were lost a moment ago cannot be told from slow ones. Until the edge knows, after 1.5 s, it answers 200 after 250 ms, and the viewer leaves at the initialization. A 503 there instead would send
a viewer round the edges for as long as the stores are slow for all of them.

## The runs

At 56da74f `random-1113.yaml` passed with three seeds, and its first pictures' p99 was 1.2 to 1.5 s. A crowd of 4,000 on two edges, run twice, cost the edges
0.407 and 0.425 cores before, and 0.412 and 0.400 at 26abb2d. Its first pictures' p99 went from 102 and 106 ms to 132 and 137.
