# Under `# src dst bytes start_ns`, columns were read one place to the right

- **Found by:** files as scripts write them
- **How it showed:** numpy's `0 1 64 100000 0` was played as 100,000 bytes from h1 to h64. A comment that listed the columns above a real header got the file refused.
- **Cause:** The lone `#` was taken for the heading of row numbers, and the first line with the four names for the header.
- **Fix:** The rows' width tells what the `#` is. A comment is the header only if there is no other.
- **Test:** `tests/experiment/traffic_section_test.cpp`, `a_header_in_a_comment_shifts_no_column`
- **Cost:** A file that fits both readings, and whose first cells count up from 0 or 1, is refused. Under such a header the rows are read once more; not measured.

Row numbers with gaps under a `#`, in a file whose last column is empty in every row, cannot be told from numpy's file, and are read as that.
