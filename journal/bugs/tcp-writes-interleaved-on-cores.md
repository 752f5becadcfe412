# Threads' TCP writes were mixed, segment by segment

A TCP write pays for each segment as it copies it. While threads took turns, only events ran during that. With several cores or a counted CPU other threads run too,
and their segments came between. Of 200 records of 10 kB that four threads wrote to one socket, with room for all, at most one arrived whole. Linux holds the socket's lock until a write ends or waits for room.

Other writers now wait while a write is paying for a part of its bytes. Paying for all at the end would have been simpler, but a long message would then have left before its cost.
