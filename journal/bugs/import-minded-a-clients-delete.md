# `import --missing-only` failed on a client's delete, and advised `--overwrite`

**Who found it.** A model testing [the final comparison](../decisions/import-ends-by-comparing.md), which had caused it.

**How it showed.** A client of the ring deleted one of etcd's keys during the import. The command failed, and advised a flag that would have destroyed the ring's own data.

**The cause.** The comparison allowed for the puts of the ring's clients, but not for their deletes. All modes shared one piece of advice.

**The fix.** With `--missing-only`, a key that the ring lacks in the end is only counted. Adding it again would bring back a job that was finished. But a key can also vanish with the copy of a lease that an earlier run has left, or that this run revokes. So the command notes the keys of those leases, and still fails if one of them is missing. Its advice is then to run it again, and it warns against `--overwrite` on a ring in use.

**The cost.** One more question for each lease that ends during the import. The command also fails if a client deletes one of the noted keys.

**The tests** are `a_client_of_the_ring_may_delete_a_key_while_missing_ones_are_added` and `a_resumed_import_fails_if_a_key_goes_with_a_lease_that_the_first_run_has_left`.
