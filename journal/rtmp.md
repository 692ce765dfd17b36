# RTMP, out and in

**Rule in force:** edges do both. A restream is a reader of committed parts, whose sender is named in a record of its own. An encoder's edge is an ordinary speaker of the room.
