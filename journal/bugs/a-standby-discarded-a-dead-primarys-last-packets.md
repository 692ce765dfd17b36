# A standby discarded a dead primary's last packets

**Found by** reading the path from forwarding to durability, for [another bug](a-watermark-went-backward.md). It has not been seen on real processes.

**How it would show.** The primary dies while the standby's trunk is over 300 ms behind in reading. If the mixer dies too and the primary never returns, the unread packets are saved nowhere, although they had reached the standby's machine.

**Cause.** There were two.

- The standby closes its backup subscription when its first listener comes, and any subscription when control replaces the primary. `trunk.Client` dropped all that it read for a closed subscription.
- Closing and subscribing are writes. The second write to a dead process fails, and the writer then closed the socket with the unread packets in it. That held for a mixer's trunk too.

**Fix.** A closed subscription of the scope `Peer` or `Backup` still gets what the relay had sent. A writer that finds its connection reset leaves the socket open until the reader has come to its end.

| weighed | why not |
|---|---|
| Keep the backup subscription open until the new one has delivered | A primary that was only paused would send every room twice, just as it catches up. It also leaves the change of primary and the failed write as they were. |
| Have the relay acknowledge an unsubscription | It changes the protocol, and a dead relay acknowledges nothing. |

**Cost.** A closed subscription stays in memory for a minute. The standby does not vouch for those last packets, so it may hand in some that the feed has too.

**Test.** `TestAReaderThatIsBehindGetsADeadRelaysLastPackets`.

**Role.** Relay.
