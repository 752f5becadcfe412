# A file in a folder under `hide` was read if an argument mentioned it

- **Found by:** a model, by a table of uses of `hide`.
- **How it showed:** With `hide: [cache]`, a server read the `cache/index` that a native run had left.
- **Cause:** Any wanted place below a hidden folder won, which was meant for `hide: [..]`.
- **Fix:** An argument counts only under a folder that holds the experiment's own. `show` still counts everywhere.
- **Test:** `test_an_argument_does_not_show_what_lies_in_a_hidden_folder`.
- **Cost:** None.
