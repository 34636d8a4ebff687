# An idle ring shed writes

**Who found it.** Tests on crowded cores, which were then made to repeat a shed write ([the failures](rare-failures.md)). They no longer do.

| how it showed | cause | fix | test |
|---|---|---|---|
| One of eight concurrent writes was refused. | A moment's lag nearly shuts a window, which takes three seconds to open. Requests waited for 200 ms. | With at most 16 requests at its node, one waits for half its time, up to 4 s. Once that has been in vain, the short waits apply for as long as refusals go on. | `a_few_writers_wait_for_a_window_to_open_again` |
| A lone client's next large write was refused. | The one before it had paused the permits for longer than it could wait. | A member that has no other bulk write lets it go ahead when its time is nearly up. | `the_next_large_write_of_a_lone_client_is_not_shed` |

Both stories fail without their fixes. The tests on real processes did not fail in six runs without them, so their own failures may have had further causes.

**The cost.** At the start of an overload, up to 16 requests of each node are refused after seconds and not at once.
