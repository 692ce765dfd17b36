# A recovery dropped what only a cut-off relay held

**How it showed.** A test of the store. The stores are away from second 30, one relay is cut off at 35, the other follows the ledger until 50, and then the ledger is lost.
After the recovery, the first relay's upload of second 36 was answered, and nothing of it was saved, although the second relay had shown that the guest was on air.

**The cause.** A store judged each upload once, by the word of the relay that made it. It had two verdicts, and took "not shown to be on air" for "off air".

**The options.** Only the last was built.

| | why, or why not |
|---|---|
| Keep each relay's word, and judge later uploads by all of them. | It mends one order of the two. The cut-off relay may well hand in first. |
| As above, and answer "later" while another of the room's relays is up and has not handed in. | A recovery does not know the room's relays. And a relay that is thought dead may return, so saved data would rest on a failure detector. |
| Leave what is undecided on the relay. | The ledger's last second is undecided for ever, so no relay could be drained. That takes a timer. |
| A third verdict. The addendum keeps the relay's word and the undecided runs, as tracks of kinds that no reader takes. Each new word has them judged again. | No order matters, nobody waits, and there is no new key or timer. The compare on the head already orders two uploads that cross. |

**The cost.** After a recovery a store's disk may hold packets from after a kick that no surviving node heard of, as the relay's disk did before. They are in no track, and go with the recording.
Once any word has the exit, nothing more is kept from after it. With three relays, some packets are saved twice, and read once.
An upload for a recovered room reads that room's earlier tables. Other uploads read nothing more.

**The tests.** `TestSpeechThatAnotherRelayAttestsOutlastsARecovery` with three relays in four orders, `TestUploadsThatCrossDoNotMissEachOther`, and
`TestAnUploadIsNotAnsweredBeforeAllThatItProvesIsSaved`.

**Role.** Store.
