# Data that every user could read

**Where it was found.** In commit `fd46961`.

**How it showed.** `torc node --data DIR` made its folders 0755 and its files 0644.

**The cause.** Only `torc join` asked for a private folder.

**The fix.** A node creates its data folder with mode 0700, and gives `store/` that mode at each start. The test is `keeps_other_users_from_the_rows`, in
`crates/storage/src/folder.rs`.

**The cost.** Another user who copies a node's folder now needs root.
