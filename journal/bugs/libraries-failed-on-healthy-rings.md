# The libraries failed on healthy rings

Models testing the clients at 3df282f5 found these. None gave a wrong answer.

| what happened | the cause | the fix | the test |
|---|---|---|---|
| After a burst of 100 threads and a restart, Python failed for 30 s. | Each dead connection in the pool cost an attempt and its pause. | An idle connection is used only if it is open and under a minute old, and a failure closes all idle ones. | `dead_connections_cost_no_attempts` |
| Three silent endpoints used up the timeout. | They were tried in turn, for 5, 10 and 15 s. | After one silence, up to eight others are asked for a read at once. | `a_function_gets_past_a_whole_site_of_silent_endpoints` |
| A range of large values could not be read. | Every page had 1,000 rows. | The first has 64, later ones are sized by bytes, and a slow one is asked for again with an eighth of its rows. | `pages_of_large_values_have_few_rows_even_if_small_values_come_first` |
| Python ran for 22 s with a timeout of 2. | A socket's timeout applies to each operation. | The timeout is set anew for each piece. | `an_answer_that_trickles_in_is_given_up_at_the_timeout` |
| An oversized commit ended as unknown. | The node closed the connection while Python was still sending. | The library refuses it, and writes compact JSON. | `a_request_that_no_node_would_read_is_refused` |
| 500 appends of 80 bytes were too large. | Each answer has the whole value. | Adds and appends of one key are merged. | `a_function_may_change_one_key_many_times_and_may_read_many_keys_beside_many_ranges` |
| A reader of many keys and ranges had too many operations. | Every key was checked by a count. | A single key is checked by one compare of its revision. | The same |
| A renewed certificate was never read. | The files were read once. | They are read for a new connection, and the last good ones are kept. | `the_library_in_rust_reads_a_renewed_certificate`, `a_renewed_certificate_is_read` |
| The first commit after a suspension ended as unknown. | The lease's age came from the monotonic clock. | Either clock can end its use. A request that was never sent no longer counts as one that may have run. | `a_lease_is_not_trusted_after_the_machine_has_slept`, `a_commit_that_reaches_no_node_is_refused_and_not_called_unknown` |

The report proposed to double the patience only after a whole round of the endpoints. With nine endpoints, a request that needs twelve seconds would then never succeed, so that was not built.

A range of 65 to 1,000 keys now takes two round trips in place of one. With several endpoints and a timeout under ten seconds, a first attempt gets only half of the timeout.

Atomic operations on many different keys can still make an answer that is too large for a receipt (`a_function_may_append_a_little_to_each_of_many_long_values`). The API has no way to decline the written values.
