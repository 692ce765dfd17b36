# Tests that fail by chance

**The rule.** No test is run again because it failed. A chance failure has a cause, in the product or in the test, and that is removed.

## The problem

Twice running, the suite passed on one machine and then failed one of 361 end-to-end tests on another. Each failure ended in the nodes'
logs, so its assertion was lost. `scripts/e2e` now ends with each failed test's own last messages.

## The standby that kept its room

`TestAStandbyThatCannotHearOfAKickLosesTheRoom` passed 170 times of 170 on overbooked cores. Three guesses were wrong:

| guess | trial | runs that bore it out |
|---|---|---|
| The standby came late, so control had no connection to cut. | Start it after the room has opened. | 0 of 8 |
| The relay lacked a connection to one member of the ledger. | List the connections just after the start. | 0 of 46 |
| The planner gave the room back to the standby that had lost it. | Watch for 700 ms after the kick. | 0 of 40 |

Load was hiding the race. A cut took a second there, and a copy with a quick cut failed 17 times of 36. Each kick that we read was acknowledged after 400 or 800 ms,
which is when the client asks another control node. `cutTCP` listed a node's connections and only then stopped new ones. A control node that connected
in between was never cut off, and rightly acknowledged what it had delivered. With new connections stopped first, the copy failed 0 times of 34.
The copy widens the gap by up to 200 ms, and the first failure's message is lost, so this is its likely cause and not a proven one.

## The hunt

Every end-to-end test ran at least once, and the short ones about eight times, mostly on cores that were booked 2 to 3.5 times over. Of 1,826 runs, 25 failed:

| runs | cause | what changed |
|---|---|---|
| 1 | `kiteline node remove` printed "no node". A removal outlasts the client's hedges, so a later try can find the node gone and answer first. | The command looks at the node before and after. |
| 1 | A room of two voices had a third. Their notes were 300, 700 and 1,100 Hz, and distortion of the first two gives 2 x 700 - 300. | The third is 1,600 Hz. |
| 1 | FFmpeg rounded a track's frames to a rate that it had guessed, and complained of its own output. | It keeps the frames' times. |
| 1 | An edge lost the ledger for a moment, and one 503 ended the test. | `download` asks again for the 3 s that a feed may hold. |
| 7 | Five tests that judge time were short of CPU. | Nothing. Their margins are below. |
| 3 | A regression, which failed every time. | The product. |
| 11 | Mistakes in the hunt's own set-up, and in first drafts of these changes. | |

The first four causes were read from one failure each, and were not provoked again. The packages' tests passed 395 runs of a package, 128 of them under the race detector.
Their seeds are fixed, but for eleven property tests, which passed 4,000 to 100,000 cases each. An ordinary run has 100.

## Margins

A passing run says more than its verdict, so the hunt also logged each wait that used over 40% of its limit, and read the figures that tests print.

- **A browser's join on 150 kbit/s took 16 to 26 s in four runs of six,** and 5 s in the others. It sent over 200 KB where 50 would do: offers ran out of their 3 s,
  and each retry queued behind what had been given up. An offer now gets 6 s while signaling is heard. Ten joins of ten then took 4.8 to 5.7 s.
- **A head reached the catalog after 55.5 s of a wait of 60.** The manual allows two minutes from the room's end, and now so does the test.

These are the thinnest that remain:

| what | usual | limit | worst when overbooked |
|---|---|---|---|
| the watch page's delay on a narrow link (one run on cores of its own) | 3.3 s | 4 s | 5.2 s |
| a browser's return after a change of network | 1.3 to 2.2 s | 3 s | 2.5 s |
| hls.js's hold at its edge's death | 1.7 s | 3 s | 3.03 s |
| the end of a speaker's problem being told | 2.6 to 3.0 s | 5 s | 15.9 s |
| the hold when a leader is paused as a member joins | 2.3 to 2.8 s | 5 s | 4.9 s |

## Found by reading

None of these was seen to fail. A new cell is handed to a test once each control node lists all its nodes. A set-up opening waits out `at_capacity`.
A page's condition that throws is not true yet. Chromium has two minutes to start, and Firefox's profile is removed until its dying processes stop writing to it.

## What is not known

The long tests ran one to four times each, which cannot show a failure in a hundred. No rate for the whole suite was measured.

## A later hunt among browsers and encoders

Over 150 tests with browsers, FFmpeg or real media ran once on full cores. Most of those that judge time, and the pages' tests, ran again while one process at a time was held for up to 200 or 400 ms.
Two causes were found: [a link that lost packets](bugs/a-tests-link-lost-and-queued-packets.md), and [a room's end that passed for a leak](bugs/a-test-took-a-rooms-end-for-a-leak.md).
About twenty other runs failed, all on cores that were overbooked, and most of them under holds too. Most were missed limits of time or waits that ran out. That starvation caused each of them is likely, and not proven.

| what | on cores of its own | limit | worst on full cores |
|---|---|---|---|
| the watch page's delay after a fall to 0.7 Mbit/s, [whose cause is known](adapting.md#why-a-fall-still-leaves-so-little) | 3.6 to 3.9 s | 4 s | 19.9 s |
| hls.js's delay, direct or through Varnish | 2.9 to 3.5 s in 12 runs | 4 s | 4.5 s |
| a browser's video across an ocean, at p99 | 371 to 572 ms | 900 ms | 691 ms |
| the same at 5% loss | 457 to 511 ms | 900 ms | over the bound in two runs, which were invalid |
| Chromium's return after a change of network | not run | 3 s | 2.1 s |
| a kicked guest's silence at a native speaker, from the request | 8 to 21 ms in six runs, and once 591 ms for a cause that is unknown | 1 s | 2.2 s |
