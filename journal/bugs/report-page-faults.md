# Faults of the report's page

- **Found by:** zooming and saving figures in a browser
- **How it showed:** Saved files lacked their scenario, or a timeline's bars. Zoomed axes had no numbers or repeated ones. A point with one seed looked exact, lines bridged aborted runs, and a variant with an unknown counter vanished. A variant changed its colour or lost its name beside unfinished runs. A rule that struck nothing had a band, an idle queue had "10m" bytes, ports' lines ended at a lasting failure, and paused hosts were one bar.
- **Cause:** Each had its own. Ticks were chosen once, a bar's ends were tested alone, and figures against a setting knew only the groups that had values.
- **Fix:** A download's name has the scenario. Axes choose ticks for each range. Figures against a setting know all groups: a line breaks at one without a value, the legend names one that has none, and a point with fewer seeds is hollow. The tiers' axes say that they count measured ports. Faults with one text show all their episodes. A run that left nothing is placed by its row of the sweep's table, and breaks its line too. A first try sorted partial runs last, for the colours, and broke the order of the groups that a test holds.
- **Test:** `tests/e2e/reports/test_page_in_view.py`, and `test_paper_figures.py`, `test_the_evaluation_draws_each_scenario_and_its_files_have_the_pages_numbers`. The axes' titles and the episodes of faults with one text have none.
- **Cost:** None.
