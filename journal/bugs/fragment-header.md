# A fragment's header ran ahead of its events

**Where it was found.** In commit `fd46961`.

**How it showed.** A watcher that took fragments lost its connection within a large revision, and resumed after the revision in the
last header, as the documents say. It got 3 of 7 keys.

**The cause.** A fragment's header had the revision that it divided, although more of that was to come.

**The fix.** It has the revision before. **The test** is `a_revision_is_divided_only_into_fragments`.

**The cost.** A client that resumes after such a header gets the divided revision again, which is [an open bug](resumed-fragments.md).
