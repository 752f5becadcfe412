# A pack bent a link that went up from a linked folder

- **Found by:** packing projects with links
- **How it showed:** The pack read another file.
- **Cause:** The link's text was shortened without following its links.
- **Fix:** They are followed, and a text that stays in the experiment's folder is kept as it is.
- **Test:** `tests/e2e/sweeps/test_packed_files.py`, `test_a_link_leads_where_it_did`
- **Cost:** None.
