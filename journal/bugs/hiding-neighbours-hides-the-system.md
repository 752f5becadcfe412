# In a project at `/app`, `hide: [..]` hid the system's libraries

- **Found by:** a model, by a table of extreme values.
- **How it showed:** No program started.
- **Cause:** `..` is `/` there, and the system's software was not among the wanted places.
- **Fix:** A folder at the top that holds the experiment's hides no software. A deeper one, such as `/opt/lab`, still hides its neighbours, as the user would expect.
- **Test:** `test_hiding_all_above_leaves_the_system_and_stops_no_listing`.
- **Cost:** None.
