# An RTMP encoder whose sound comes in large pieces is only in its track

**Found by** an independent test of the clients.

**How it showed.** With AAC at 8 kHz, or buffers of 250 ms, the feed had none of the sound and none of the pictures. The track had both, and the problem was `late`.

**Cause.** The edge's pacer sees a burst only after 50 ms with no sample of either kind, and the pictures fill that silence. The relay takes the bursts for a link that keeps stalling.

**Fix.** The pacer also follows each kind's own bursts. While samples of one kind come midway between the other's bursts, each kind is played out by its own, and the steadier one is delayed by the difference. That covers pictures in groups beside steady sound too.
Where both kinds come together, as from FFmpeg or after a stall, it works as before.

**Not chosen.**

| option | why not |
|---|---|
| Pacing the sound and leaving the pictures alone | The speaker's timeline moves a track that is over 60 ms later than the other, so the sound would lie one burst late. |
| Pacing each kind by itself always | FFmpeg's lone pictures arrive when its sound does, up to 128 ms off their time. Only the shared origin evens those out. |
| Holding the pictures for the next piece of sound, as FFmpeg does | It needs the tracks' timestamps to agree within a burst, which an encoder's own latency undoes. |

**Cost.** Both kinds are one burst later. Pacing begins with the third burst, since an ordinary encoder may open with one.

**Test.** `TestBurstsOfOneKindAreEvenedOutWhateverTheOtherDoes` in internal/rtmp/ingest.

**Role.** Edge.
