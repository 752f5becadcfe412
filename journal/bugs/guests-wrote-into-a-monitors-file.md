# The bundled guests appended to a user's counters.csv

A host's programs share a working folder, and `counters.csv` is a natural name for a monitor's own output. The bundled guests added their rows to it, and its rows became counters or drew a warning.
The file is now `program_counters.csv`. Its cells are read as those of `completions.csv` are, so quotes and a byte-order mark no longer have it ignored.
