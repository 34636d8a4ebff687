# Five smaller faults around certificates

Models testing 3df282f5 found these.

| what happened | the cause | the fix | the test |
|---|---|---|---|
| After a recovery, a gateway with a bad `--plain-cert` closed both ports. | The last good certificate lived in the run that had ended. | It lives as long as the process. A process that has replaced itself opens its ports without one, and refuses only plain clients. | `a_gateway_keeps_its_last_good_certificate_for_plain_clients_through_a_recovery` |
| An expired certificate kept its connections after a suspension. | Its expiry was awaited on the monotonic clock. | One task notices that the wall clock has gained, and wakes the connections. | `a_connection_ends_when_the_wall_clock_leaps_past_its_certificate` |
| A reader ended a node through `/stop-claim`. | Each call dialled a peer, without a limit. | At most 128 relayed questions are open, and the others wait within their timeout. | `a_node_opens_only_so_many_connections_for_the_questions_of_its_clients` |
| `renew` did not deliver a shared name. | A record that lasted long enough was reused, whatever its terms. | Its terms count too, and the later of two equally long certificates wins. | `a_renewal_brings_the_shared_name_to_an_invitation_that_lasts_long_enough` |
| An invitation in UTF-16 lost its renewal. | The renewal was appended as UTF-8. | It is appended in the file's encoding. | `a_renewal_is_appended_in_the_encoding_of_the_file` |
