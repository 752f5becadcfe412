# Reading experiments and making flows

## One description of each key

A key has a parser, a default, an entry in the resolved `experiment.yaml` and one in the JSON Schema. A writer for each
section would repeat the first two. Instead the file becomes a tree of text with each value's origin, and a default
that is taken is written into that tree, which afterwards *is* the resolved file. The schema is written out, for the
sake of its descriptions, and a test compares it with the keys that the parser declares.

The price showed at once: a map that exists only through its defaults counts as absent, so the switch latency that an
htsim file implied for a tier was silently ignored. A test of the import caught it.

## Flows as one stream

The obvious generator gives each host a random stream. But a receiver needs the flows of all senders, and ids in order
of start need a sort, so each of 1,000 workers would hold and sort everything. Independent Poisson processes add up to
one, so we draw one stream for the network, already in order, and each worker keeps only its hosts' flows. The
reference's 3.1 million flows took 0.22 s to draw and store, on a busy machine. A shorter run gets a prefix of the same
flows, which makes cuts comparable.

Every worker must draw the same list, and the C library's `log` may differ in its last bit between processors and
versions. We did not see that happen; we use a series of plain IEEE operations so that it cannot.

Requests with replies, and the steps of a ring, are one mechanism: a flow may wait for another, and shares its start.
The completion time of the last flow is then the whole chain's, with no second kind of record.

## Files as people save them

We saved small samples of every format again in about 200 ways: other delimiters, encodings, titles, spreadsheet
numbers. Two were misread silently, both because of a lenient rule:

- A flow row that began with a spreadsheet error, such as `#N/A`, was skipped as a comment, and a flow vanished.
- A CDF whose first point had a stray word was skipped as a heading, and the mean moved by 0.1%.

Both now fail at their line. CDF tables with reordered or further columns had been refused, and are now read by name.

A second round, of 192 variants of eight samples, found no misreading. Reading the code did, in cases that no change of form
produces. A CDF under the heading `size_kB` was taken as bytes; it now needs its `unit`, like Homa's below. An htsim file's queue
size was laid down for its tier, where it beat the experiment's own `switch.port_buffer`, so a sweep over that key varied nothing.
And `--set switch.trim.size=null` made the map around the key, which turned trimming on.

Transports written in Python, Rust and C++ with a newcomer's slips showed the same pattern in `completions.csv`. Rows
that were malformed failed at once, by name. The harmful slips were those in which no row arrived at all: no flush, no
newline, or a draft renamed into place. Each gave a complete run with every slowdown infinite and no hint. The
last now fails the run and the others give a warning. We do not accept a last row without its newline, since a buffer
that was flushed in the middle of a time would give a wrong one.

Homa's W5 counts packets and its W1 bytes, and nothing in the files differs. Any rule by magnitude would be wrong by a
factor of a thousand some day, so every file of that dialect must be given its `unit`.

## Nothing is accepted and then ignored

A ring's order was sorted and an `after` column dropped, both without a word. Listing such cases one by one would miss the
next, so the tree notes which values an accessor has looked at, and whatever is left at the end is refused. That covers
every key that a narrower one replaces everywhere, with no rule for each.

Columns were harder, since the manual promised that further ones are fine. Refusing all would reject a run's own `flows.csv`
and every sheet with a note in it. Accepting all lets `delay_ns` or `priority` vanish. So a short list of names that ask for
nothing is accepted, and any other column with a value needs `traffic.ignore_columns`. HPCC's priority is the same in every
row of its own sample, where dropping it loses nothing; it is refused only when rows differ.

DCQCN's rows have six numbers, as HPCC's do. No single row tells them apart: a flow of one byte at 2 s reads as a start and a
stop. So the file is called ambiguous when most rows read that way, and one setting decides it in either direction.

A flow may wait only for flows that its sender sends or receives. Anything else would need the emulator to tell a program
what no real host could know. Waits are resolved to the run's ids once, when the file is read, and kept beside the flows, so
a flow stays 32 bytes and a list without waits is unchanged.

## Cool-down

Flows that outlive the load finish in an emptying network. On 32 hosts at load 0.7, flows over 10 MB had a 95th percentile
of 7.6, and 11.5 with the load kept up. The load cannot stop when the last measured flow ends, since programs get their
lists beforehand and no host knows that moment. Instead the lists run on for the whole cool-down, and the run ends by its
usual rule, counting only measured flows. That rule already gives one end on any placement. The table is the same as with a
longer `duration`, and the run ended after 54 ms instead of 79.

## What a list of flows may look like

| Accepted | Refused, naming the line |
|---|---|
| Commas, semicolons, tabs, bars or blanks; quotes | A missing or repeated column, such as `start_us` for `start_ns` |
| Any order of columns, names like `Start (ns)` | A row wider than the header; an empty cell; `#N/A` |
| Row numbers, a run's results, and remarks under `id`, `name`, `label`, `note`, `comment` or `description` | Any other column with a value, `ideal_ns` or `slowdown` without `fct_ns`, or a `dst_address` that is not `dst`'s, unless `traffic.ignore_columns` lists it |
| Titles above the header, empty rows, `#` comments, a repeated header | An unknown host; a flow from a NIC to itself; zero bytes; a whole flow inside quotes, or after a `#` in a first column of remarks |
| `h7`, `2E+06`, `64000.0`, `"2,000,000"`, `2 000 000`, `5,0` | `64.000`, which could be thousands or decimals; `64,000` without quotes, which could be two cells |

If no other header stands above the rows, a comment may be one, as in numpy's `# src dst bytes start_ns`. That `#` heads row numbers if some row is wide
enough for it. If none is, but every row would fit either way, as under `# src dst bytes start_ns delay_ns` with five numbers, the file is refused.
So is one whose commented headers order the columns differently, and one whose rows all have a cell more than the header, which could be their numbers.

Under a header with single blanks, two blanks hold an empty cell if every row has all its cells. Otherwise they are padding, and a row that
would fit the header either way is refused.
