# A flow's story said that repeats count in its goodput

- **Found by:** independent tests of the release, by a model.
- **How it showed:** The caption told readers to discount a true figure.
- **Cause:** It was from before players reported their new bytes.
- **Fix:** The sentence is gone.
- **Test:** None: it is a caption.
- **Cost:** None.
