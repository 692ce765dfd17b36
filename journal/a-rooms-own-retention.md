# A room's own retention

**The rule:** the retention is in the feed's head, beside its privacy, and replaces the stores' setting. The catalog has a third tree, of only such recordings, dated by their
expiry. The store that moves heads to the catalog also deletes those that are due, by the same count of uptime as the stores' own retention.

The catalog finds old recordings by the earliest end under each page. With a retention for each room, the order of ends is no longer that of expiries.

| option | why not |
|---|---|
| A key in the ledger for each | The ledger would grow with history again. |
| Read every entry at each round | A million reads for a million recordings, also in a cell where no room has one. |
| Put the expiry in place of the end in the first tree | That date is also the recording's place in the list of recordings. |
| Let the stores' setting cap a room's | A recording that was to be kept for a year would go after 30 days, with no error at its opening: control does not know the stores' flags. |
| **A third tree** | It costs a read of the catalog's root twice a minute, and a recovery rebuilds it from the heads. |

The first version never deleted a recording that was due in the round that moved it to the catalog. It was found in both places, and the ledger refused
a transaction with one key twice. The stores' own retention could meet the same, so the list is now made unique for both.
