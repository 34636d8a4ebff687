# Lists from two copies of the authority

**Where it was found.** In commit `fd46961`.

**How it showed.** Alice was revoked. Then Bob was revoked from an older copy of the authority's folder, and that list was posted. Every node admitted Alice again.

**The cause.** The list with the highest edition replaced all others, whatever it lacked.

**The fix.** A node keeps every signed list that no other includes, and refuses whoever is on any of them. Refusing the second list would have left Bob in,
and nodes that had taken different lists would never have agreed. Peers now compare a fingerprint of their lists in place of an edition. The test is
`lists_from_two_copies_of_the_authority_both_stay_in_force`, in `crates/torc/tests/security/lifecycle.rs`.

**The cost.** The notices between peers have changed. `GET /revocations` and a node's `revoked.crl` may hold several lists, and a certificate that is
not on the longest is refused just after its handshake, and not within it.
