# The reserve lay beyond the bound on memory

**How it showed.** Requests and unread answers could take 576 MiB, where promise 64 allows 512. It was found by comparing the documents with their earlier state.

**The cause.** [The reserve for connections that hold little](unread-answers.md) had been put on top of the budget.

**The fix.** The two now share the 512 MiB: the budget has 455 and the reserve 57. The largest answer still fits, also as JSON.

**The test** is `the_budget_and_its_reserve_keep_to_the_documented_bound`, in `crates/etcd-api/src/memory.rs`.

**The cost.** Large answers are refused a little sooner while many are unread.
