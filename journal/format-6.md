# One format change for all that follows

**The rule.** Disks and the wire have separate versions. New fields are additive, and raise neither. A node works with peers of the wire before its own.

## The problem

One number covered disks and wire, and a node refused any peer with another. Each of the four rises stopped every node of every cell. A head had
fixed fields and refused trailing bytes, and a part was one byte string, so neither a second rendition nor a speaker's own media had a place.

## Choices

These were settled by reasoning, not by building both.

| question | chosen | against | why |
|---|---|---|---|
| Where further tracks go | One Ref for each part, to a table in the same pack | A head for each track | The ledger's work would multiply, and tracks could diverge in a failover |
| A part with one track | The Ref points straight at it, and a bit in its size tells the two apart | Always a table | Older heads and index pages are read unchanged, and an edge makes no second read in the usual case |
| New fields of a head | Tagged, after the fixed ones, and passed on by a build that does not know them | All of it in protobuf | Refs are written as steps from the one before, which a schema would lose. A head is written twice a second |
| Who may talk to whom | Each certificate names its wire and the oldest that it accepts | Accept one higher, always | Only the newer build can know whether the older understands it |

The head says how many parts a segment has. This build writes 2, and refuses any other number with a clear error, where it would otherwise have
misread every part's time.

## A wrong guess

The tagged fields first ran to the end of the head. A head that was cut off between two fields then passed for a whole one, which an
existing test caught. They now lie in one field with a length.
