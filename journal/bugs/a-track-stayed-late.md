# Audio that was dated late kept its track late

**Found by** the audit: two guests with a round trip of 1.4 s had tracks that were 670 ms late throughout.

**Cause.** A relay dates a connection's first packets before it knows the path. The file's writer let no audio overlap, so all that followed without a gap was as late. It did have a rule for audio that is over 60 ms behind,
but compared after it had moved the frame up to the one before, so the rule never applied. A fast sound card thus made a whole track late too, by 0.7 s an hour at 200 ppm.

**Fix.** The reader looks 10 s ahead anyway. Where a packet would run into a later one of its flow, it is moved earlier, since the later date rests on more knowledge. That is not done across timestamps that went backward, where the later date is the wrong one.
What is still over 60 ms behind gets blocks that overlap.

| option | why not |
|---|---|
| Date them better in the mixer | It saves a packet within a second, and a relay hands some in itself. |
| Move packets by their RTP times, across gaps too | A jump of the timestamps would move 10 s of good audio. |
| Drop frames to catch up | A track loses nothing. |

**Cost.** A tool that only counts samples stays late after a correction that came over 10 s late, as before.

**Test.** `internal/recording/track/write_test.go`.

**Role.** Store.
