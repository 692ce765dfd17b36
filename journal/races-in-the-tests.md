# Races in the tests

**The rule.** A test waits for the condition that it relies on, or forces the order. It asserts only what is promised:
that two stores have a pack, and not the first; that a read is current, and not a mirror.

## The problem

Three runs of the suite each failed one of about 380 tests, and each a different one. [Repeating the suite](failures-by-chance.md) finds such
failures slowly. So about 250 end-to-end tests were read against the code, with one question: what if any process stalls here for 300 ms?

## What was tried

| method | what it found |
|---|---|
| Reading | Most of the list below. Few of those were ever seen to fail. |
| Running the tests that had changed | `TestRecoverRebuildsTheLedgerFromTheStores` wanted a recording's last pack on the first store. Of two later runs, one had it on only one of the two stores. |
| Up to 200 runs of each quick test, in 36 packages. About a fifth were so slow that they ran under five times. | A copy of a WHIP request got 201 once in 43 runs. The node's mirror was behind, and the test's relay takes any offer. |
| Control's tests with each mirror up to 200 ms late | That failure in 4 runs of 8, and a kicked guest's stream in 1 of 8. None in 10 once both waited for the mirror. |
| Sleeps of up to 20 ms at each goroutine's start and channel receive. A raw `nanosleep` reorders goroutines in virtual time too. | Nothing. Only the test that measures the scheduler failed, as it must. |
| The ledger's members with those sleeps, and their test paused for 250 ms now and then | A kill that was meant to come within a cold start came after it. The victim had every write, and rightly served. With the kill up to 160 ms late, 2 runs of 30 now set the fault up again. |
| Those pauses at idle priority, on a full machine | Only timeouts. Starving a test shows nothing. |

## Found by reading

- **Nodes that die together died one by one,** and a leader takes a dead member's vote at once. They are now paused first.
- **`kiteline up` gave up its demo room at the first refusal,** though the brake lets go within a heartbeat. It asks for 5 s.
  Tests that open a room in one try, or under a key, run without admission.
- **A synthetic host is silent from 20.7 to 22.5 s,** and a test wanted their sound within 2 s of a moment that came at 20.8 s.
- **A lab that lags exits with 2,** where a run of 6 s wanted 1.
- **Making a cut takes a dozen commands,** and their time counted against the 3 s for which a muted guest could be missing. A soak showed this one.
- **A page leaves its first control node after one slow answer,** and a test killed that node to provoke it.
- Pollers failed on a refused connection, though nodes restart themselves. A button could be redrawn between being found and being clicked.

Wrong guesses: a track's name stays good between its listing and its download, a speaker's capture times do not follow its stalls,
and a store's objection is written before it is logged.

## The thinnest margins

| what | measured | limit | cause |
|---|---|---|---|
| hls.js's hold at its edge's death | 1.5 to 2.2 s in 7 deaths of 10, and none in 3 | 3 s | below |
| the watch page's delay on a narrow link | 3.6 s, in one run | 4 s | It plays 2.6 s behind the live end, so all of the mixer's lateness adds to that. |
| a browser's return after a change of network | Chromium 1.7 s, Firefox 1.3 s | 3 s | The client waits 1 s. The test's polling added up to 0.3 s, and now 0.1. |

The first two have failed only when short of CPU, so they have more cores. The product is unchanged.

In the two deaths that were traced, hls.js had the other edge's playlist within 35 ms. It loaded the last whole segment again in 360p, went back to 720p, and then loaded nothing.
By its source, it takes that segment for the next one, and for loaded, until its parts leave the playlist 4 s later. That fits the holds, and is not proven.
Listing the parts of three segments and not four should then save a second. That was not tried, as it changes what every player starts from.
