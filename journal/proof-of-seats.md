At first the read had to follow only the packet's upper bound. But the sender's timestamps lower that bound. A jump of 8 s after a short stall dated speech from after an unheard unmute into the mute, and 2 s of it were dropped. The read must now follow the arrival. A relay that is cut off therefore quarantines a muted backlog that it used to drop, and the mixer or the store drops it by the air log.

## A slow write

The ledger dates an unmute when control decides it, and cannot date the write. The relay believed that date. With a write of 6 s, in virtual time, it released the last 2 s or more of speech from while its own reads had shown the mute. A change now counts from no earlier than the last read that lacked it.

What is left is the time since that read: up to 1.25 s, or the whole cut for a relay that is cut off. That speech is from after the unmute was asked for, and after every mute that had been acknowledged.

## Not built: a mark of progress on the share's stream

It would prove all of a relay's rooms at once, with no read for each. But an etcd that is not ours serves no shares, and neither would a control node of 0.8.0 send the mark, so the reads would have had to stay beside it. They already spare every room in which no packet waits.

## Whether the room may be lost

A relay that may have lost a room keeps copies of late packets, since no cutoff may name it. It took a reading of any control node's clock for contact, which a node in a minority also gives. It now asks whether a leader of the ledger is in reach. That doubt only ever makes it keep more.
