# Compares two lines of sample_disk. What was written is given as a multiple of the keys and values that the replicas
# have applied.
function grown(name) { return now[name] - then[name] }
function share(part, whole) { return whole ? part / whole : 0 }
function syncs_over(bound) {
    return grown("torc_disk_sync_seconds_count") - grown("torc_disk_sync_seconds_bucket{le:\"" bound "\"}")
}

{
    for (field = 1; field <= NF; field++) {
        split($field, pair, "=")
        if (NR == 1) then[pair[1]] = pair[2]
        else now[pair[1]] = pair[2]
    }
}
NR == 2 && grown("second") {
    committed = grown("torc_events_total{event:\"bytes_committed\"}")
    written = grown("process_disk_written_bytes_total")
    printf "%4d s: wrote %4.0f MB/s, %.2f times the commits (WAL %.2f, machine %.2f); ", now["second"], written / 1e6 / grown("second"),
        share(written, committed), share(grown("torc_wal_written_bytes_total"), committed),
        share(1024 * grown("machine"), committed)
    printf "%5.0f MB in folders for %5.0f held, %4.0f to compact, %5.0f of memory; ", now["torc_disk_used_bytes"] / 1e6,
        now["torc_stored_bytes"] / 1e6, now["torc_pending_compaction_bytes"] / 1e6, now["process_resident_memory_bytes"] / 1e6
    printf "%d syncs over 50 ms, %d over 200; host held back %.0f s\n", syncs_over("0.05"), syncs_over("0.2"), grown("stolen")
}
