# A manual that a newcomer can use

## The problem

Without the generated list of settings, `docs/` had 56,600 words, the changelog 17,400 and the README 1,900, by `wc -w`. Most fixes had added a sentence, and a review found that a newcomer could not apply
"Paths that go up", "The end of a program" or "Loads". Figures were of models 2 to 13, and some stood in three places. The installed manual had links to source files that are not installed.

## The options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried again. Earlier rounds did that, and it is what made the pages dense. They also lost 22 promises that way. |
| Delete every fine rule | Rejected. Some still decide a result, and no other text has them. |
| **Give the rule and an example, and move fine rules to their decisions' pages here** | Chosen. About 43,000 words with three new pages, or 40,000 without the tables' bars. The changelog has under 5,000. |

The largest saving was in tables of keys, which [the list of settings](../docs/settings.md) already had. Pages now show a commented example instead.
The moved rules stand at the ends of their pages, under headings such as "The rules in full". The changelog keeps each warning and upgrade step, and leaves each bug's figures to [its note](bugs/).

A list of about 380 promises, which models had drawn from an earlier manual, was read against the new one. A few stood only in old changelog entries, such as that a power cut cannot take back a complete summary. They are now in the manual.

## What keeps it true

Tests run the manual's commands, and check its examples against the schema. They now also follow its links in an installed copy, and look for each quoted message in the programs.
That last test at once refused two messages that had been copied from a terminal, since each is put together from parts.

## The figures of fidelity, measured again

These ran on c2e60ded, of model 13, with the manual's commands.

| Figure | Result |
|---|---|
| M/D/1, TCP incast at 47 servers, DCTCP's queue, `hpcc`'s port, perftest, the tree all-reduce | As the manual had them |
| PFC's victim beside seven others | 4.84 Gb/s, for 4.7 |
| `dctcp-128.yaml` at both loads | 15 of its 16 figures are [the earlier ones](fidelity-of-earlier-models.md#dctcp-at-100-gbs-and-against-ns-3), and one median is 141 µs for 142. So the comparison with ns-3 stands. |
| `ndp` on 128 hosts, with three new seeds | The permutation's median and last flows take 200 and 210 µs, and those of the large incast 5,280 and 5,290. htsim had 201, 209, 5,282 and 5,298. |
| The model against Linux | The medians differ by −2 to +3%, and the 99th percentiles with drops by +6 and +7%. |
| The step, 32 NICs wide | 1.42 times its ideal, for 1.45 |
| Fair shares | `hpcc` with small packets seemed to use 77% of its link. The script was wrong: it still took a UDP player's headers for goodput. Mended, it passes all 54. |
| 150 drawn cells of the grid, on the model's stack | Six miss, and the manual did not list two of them. `sctp`'s incast of 1,000 repeats 16% at an MTU of 1,500 too. `ndp`'s host drops 714 packets of an incast at 800 Gb/s, as it does with abcc1e7c, but now takes 1.18 times too long for 1.00. With calls of 2 ns it drops none. |

HomaModule, the counted CPU, the grid on Linux's stack, and the peers themselves were not run again.

## What a walk through it found

- The README's `ping` printed a notice about an unsupported IPv6 socket, which is harmless but was the first thing that a reader saw. It now has `-4`.
- The tutorial sets a load of 40%, and prints 31% offered and 17% carried, since it has only 98 flows. It now says why. A draft had called such a gap a sign of overload.
