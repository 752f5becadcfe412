# One line of a report joined two versions of a switch, or two networks

- **Found by:** a model's test of the operator's tools
- **How it showed:** Two sweeps extended one curve. Between them an override's code or the rates of an htsim topology were edited, and the report drew one line.
- **Cause:** Versions were noted under a fixed list of keys, which lacked the overrides. A topology's version was its graph, which an htsim file leaves empty. Backgrounds were matched to their keys by place, which a lone map or an idle one shifts. All codes shared one hash, so the wrong one could be blamed.
- **Fix:** Each group of switches gives its own code's hash, a topology's version includes its fat tree, and a background is found by its name. Versions still follow what a file gave, and not its text, so that an edited comment splits no line.
- **Test:** `tests/e2e/reports/test_edited_files.py`
- **Cost:** None.
