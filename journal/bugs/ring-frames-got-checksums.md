# A ring's frames got checksums that nobody had asked for

A frame from a transmit ring took the path of a raw socket's packet, on which a zero in the place of TCP's or UDP's checksum is filled in.
A DPDK program may put any header under TCP's protocol number, as dcPIM does. Two zero bytes at offset 16 of such a header arrived as other bytes.

No card does that without being asked, and the `af_packet` driver has no way to ask. Such frames are now marked as complete, as those of Linux's stack are.
A test sends 60 frames of three protocols, and compares every byte after the IP header.
