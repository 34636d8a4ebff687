# Five small faults of the tools

A model testing the operator's tools at 6098d45e saw the first three once each, and found the others by reading.

| fault | fix | test |
|---|---|---|
| `revoke --keep-newest` revoked a machine's only invitation if a newer client certificate had its name. | It spares the newest of each kind. | `a_clients_certificate_does_not_renew_an_invitation_of_its_name` |
| `torc status` passed control characters in a node's site on to the terminal. | `--site` and `--host` refuse them, as invitations did. | `wrong_flags` |
| A node of disk format 10 was reported as "no torc node". | A report of another shape is named as another release. | `a_report_of_another_shape_is_taken_for_another_release` |
| `join --replace` gave the data folder to the node's account again. If that folder lay in one of the node's own, the node could make it a link to any other, against promise 66. | A later join gives away no folder that lies behind a link. A link made at that very moment would still be followed. | `a_later_join_gives_nothing_away_that_a_link_leads_to` |
| A purge left a gateway's copy of its key. | It deletes the gateway's folder. | The package's test checks that too. |

None of these costs time. A node whose site or host has a control character must be renamed.
