# Leads about the network stacks that are no bugs

- **TCP segments that Linux prunes count as delivered.** They do, as the manual says of all that a socket has taken. The sender repeats them, and a byte counts once:
  with 10% loss, a tiny buffer and `TcpExtOfoPruned` at 3, goodput and the bytes read were both 800,000. Goodput leads the reader only until the repeat arrives, as it does
  for any segment behind a hole.
