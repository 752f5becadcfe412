# With several NICs, a link that was set down and up stayed dead

Every `connect` gave `ENETUNREACH`. The cause, the fix and the test are those of [the ignored `initcwnd`](advised-initcwnd-is-ignored-with-two-nics.md).
