# After a drop, a lease of two keys ended in two transactions

**Who found it.** Two models at 363cd6d6, one testing clients and one checking a recorded load.

**How it showed.** `torc delete-range` took 10,000 of a lease's keys. A revoke then deleted the other two 0.4 s apart, against promise 47.

**The cause.** A drop leaves its keys' `attached` rows behind, and the ending counted rows against its limit.

**The fix.** If the rows do not fit into one transaction, the ending first deletes those whose keys no longer have the lease, and counts again. It stops looking once the live keys are too many anyway.
Receipts go in a transaction of their own, so they cannot make that of the keys too large either.

**The test** is `the_keys_that_a_drop_has_left_go_at_one_revision`.

**The cost.** A lease of over 10,000 keys has that many read once more. The rows of dropped keys still stay for as long as their lease does.
