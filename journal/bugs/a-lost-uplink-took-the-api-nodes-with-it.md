# A lost uplink ended every room if the API nodes went with it

**Found by** an independent test of the core.

**How it showed.** A partition had the clients and the API nodes on one side, and the members and the relays on the other. Every seat was freed after its timeout, and then every show was ended, in two runs of two.

**Cause.** When all speakers fall silent, a member [suspects its own uplink](a-lost-uplink-ended-rooms.md), unless their signaling streams closed at the same time.
It forgot an API node's streams once that node was marked down, about a second after the media stopped. That looked like clients who had closed them.

**Fix.** Such streams count as open until a request or a stream shows that clients reach another node. Keeping them for good would have let one dead API node hold the cell's last room open ever after.

**Cost.** If an API node dies just as the cell's last speaker vanishes, that room stays open until the next request with a room's token.

**Tests.** `TestStreamsAtAPINodesThatAreCutOffDoNotCountAsClosed` and `TestALostAPINodesStreamsAreForgottenOnceClientsReachAnother`.

**Role.** Control.
