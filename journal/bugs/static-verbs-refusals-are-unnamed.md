# Refused verbs of a statically linked program are not named (open)

- **Found by:** a model's reading of the project's records.
- **How it shows:** `ibv_alloc_mw` and `ibv_open_xrcd` fail, and `unsupported_calls` is empty.
- **Cause:** The library's own stubs refuse them, with no call that the runtime could see. A shared library gets ours in their place.
- **Weighed, and not built:**
  - Posing as a card whose provider passes them on. Of Debian 12's sixteen archives, only `hfi1` and `ipath` send and poll by commands, and those have neither verb. `hns`, `mlx4` and `mlx5` have both, and drive their hardware's rings.
  - Replacing the stubs as the program loads. Their table is found only by a symbol, which a stripped program lacks, and no command gives the context's address.
  - Naming them for every static program. That would list calls that were never made.
- **Tried, and failed:** Finding the context without a symbol, by searching the heap for its descriptor and its mark of an extended context, and replacing the stub there. The trial ran inside a stripped guest, not in the runtime.
  It caught `ibv_alloc_mw` on a context of the main thread, and found none that another thread had opened, whose arena lies elsewhere. A search of all memory would write to whatever looks like a context, which is too much to risk for a name in the summary.
- **Test:** `tests/faults/known_bugs/devices/static-verbs-refusals-are-unnamed`.
