# CONGA moved flows among equal paths

- **Found by:** a model's reading of the code against the paper
- **How it showed:** A lone flow on an idle network used all four uplinks.
- **Cause:** Each flowlet drew anew among the equals.
- **Fix:** The port of the flowlet before wins a tie. The file now also says which defaults are not the paper's.
- **Test:** `tests/e2e/switches/test_switch_examples.py`, `test_conga_keeps_a_flow_on_its_path...`
- **Cost:** CONGA's results move.
