# Two reports of one nanosecond released a `calc` and a send in the order of their rows

- **Found by:** a model's test of a trace beside a pause.
- **How it showed:** the job took 2.10 ms if the `calc`'s row came first, and else 1.10, as its ideal does.
- **Cause:** a processor took the choice at a report's own time for certain, though another report of that time could follow.
- **Tried first:** to choose only after a write's last row. It failed, since the player writes each row singly. To wait for a later report would tell a player of most starts only when they are due.
- **Fix:** the choice is made as soon as before. But what takes no time, and is released by a further report of the same time, still passes the nodes that were taken then. That moves none of them.
- **Test:** `WaitGraph.what_takes_no_time_goes_first_in_any_order_of_reports_of_one_time`. A first version let any such node pass, and one of the 3,000 drawn graphs showed that to be wrong.
- **What is left:** [two `calc`s](tied-calcs-go-by-rows.md) that such reports release go in the order of the rows, and nothing passes a `calc` whose begin is awaited. In both cases starts have been told of by then.
