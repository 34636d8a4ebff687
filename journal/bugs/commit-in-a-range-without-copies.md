# A repeated recovery named a commit for a range without any copy

**How it showed.** At 4e07e7f1, seed 1663 said that a replica lacked a write below its resolved timestamp. Two recoveries had given up all of that range. A third plan named a commit for it, and three members applied that to their
incomplete replicas. All seven then caught up without a source, and were empty. The seed passed at 8a2b4aaa by luck, and it stood among the unexplained observations with two guesses: that the check should not count such a write, or that the members should keep it.

**The cause** was neither, and was found by a model reviewing the promises at 5a8072a8. `Past::lossy` names no commits for a range without sources, since its members begin empty. The branch of `Past::of` for a repeat that loses nothing more lacked that condition.
The range had been given up, so nothing that was promised was lost.

**The fix** adds the condition. That model saw the seed take the branch at 4e07e7f1, and pass with the fix. Later changes have reshuffled the seed, so `a_repeat_names_no_commit_for_a_range_without_any_copy` sets the scene by hand-written inventories.
