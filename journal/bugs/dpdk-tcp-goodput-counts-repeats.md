# The goodput of TCP to a DPDK host counted headers and repeats

- **Found by:** a model's reading of the code.
- **How it showed:** A stream of 500,000 bytes whose segments came twice had 1,020,020.
- **Cause:** All that went to a driver counted whole. So did a DPDK player's datagrams, since it opens no socket.
- **Fix:** TCP and SCTP that no stack has put in order have empty cells. What a driver takes on a host with a player is that player's, and counts as it reports.
- **Test:** `test_what_only_a_raw_socket_gets_counts_whole_unless_it_is_a_stream`, which had asked for the whole count; `test_its_goodput_is_its_flows_bytes` for `transport-dpdk`.
- **Cost:** Such a run has no figure of goodput.
