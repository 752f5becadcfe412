# One `ibv_post_send` of a long list cost many calls

64 requests cost 19 calls. The cause, the fix and the test are those of [the refused batch](failed-batch-is-partly-posted.md).
