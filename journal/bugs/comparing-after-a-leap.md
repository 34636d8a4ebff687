# A recovered line excused every missing version

This is one of [several bugs](given-up-history.md#later-bugs) that came to light one after another, and it builds on the entries before it.

**Lost writes.** A [member that may have outlived its view](forgotten-promises.md) asks the later line for its newest versions. That line said of everything below the beginning of its history that it might have been collected,
and after a recovery that is a year beyond all that the member can have. So a majority that had been restored with its memory, and then rebooted, gave up its acknowledged writes unasked.
A recovery deletes no version, so the line now answers as it would without one. The test is `a_rebooted_member_keeps_a_write_although_the_real_group_has_been_recovered`.
The cost is that such a member also calls for a ruling if it has a write that the recovery really gave up.
