# A folder that was run again with `host.cpu=counted` kept the free CPU's costs

- **Found by:** a model's reading of the code.
- **How it showed:** The median slowdown was 1.14 where 11.03 was due. `ecn.max`, DCQCN's thresholds, `rack_uplinks` and every other default that follows a key stayed too.
- **Cause:** A reader wrote each default into the document, and the stored `experiment.yaml` could not tell it from the user's word.
- **Fix:** The stored file lists its defaults under `defaults_taken`, and they are taken out before it is read again. So a rerun resolves the user's own document, whatever the key.
  Three other designs were dropped on paper. Storing `auto`, or a comment, leaves `verify`, the report and users' scripts without the values, and needs a list of the keys that follow others.
  Taking any value that equals its default for one loses a `rack_uplinks` that the user did give. A record that repeats the values is changed along with them by `sed`, and the edit would then be ignored, so the record has hashes.
  Folders of earlier releases have no record, and run again as they did.
- **Test:** `ChangedFile.a_resolved_file_takes_any_change_as_its_original_does`, over 400 drawn changes, and `a_default_that_is_edited_in_a_resolved_file_is_the_users`.
- **Cost:** One more line in `experiment.yaml`, whose defaults now come after the given keys. A later release that changes a constant default must keep the old one for these files in `src/earlier`.
