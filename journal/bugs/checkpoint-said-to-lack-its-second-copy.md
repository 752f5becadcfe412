# A checkpoint with two copies was said to have no second

- **Found by:** the case of [full-disk-keeps-coming-back](full-disk-keeps-coming-back.md), which counted those lines as failures
- **How it showed:** "a checkpoint has no second copy", though another worker had made one. The first guess was that the case was wrong.
- **Cause:** The line went by the rank with which the failed copy had been ordered. It also hid the failure of the other copy, after which it would have been true.
- **Fix:** It goes by the copies that are left, and is told again if they become fewer.
- **Test:** `CheckpointCopierTest.a_checkpoint_is_said_to_lack_a_second_copy_only_once_both_have_failed`
- **Cost:** None.
