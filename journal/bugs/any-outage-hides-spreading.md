# Any outage hid that a transport spreads its flows

- **Found by:** a tester's run with a fault that never happens
- **How it showed:** Of 13 equal flows only the lone one got the ideal of all paths. The others had slowdowns 3.8 times too low.
- **Cause:** A flow may be on two paths when routes change, so no flow counted as proof in a run with any fault that reroutes.
- **Fix:** Only a change of routes within the flow's own life counts. Folders of models up to 9 keep their rule.
- **Test:** `tests/e2e/traffic/test_stragglers.py`, `test_only_a_change_of_routes_during_a_flow_explains_its_speed`
- **Cost:** A flow during which routes change anywhere still proves nothing for the others.
