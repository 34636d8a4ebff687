# Sums up the second of two files, which each hold every node's metrics and end with "second N".
function note(name, value) {
    sum[name] += value
    if (value > most[name]) most[name] = value
}
function peak(name) { return sum[name] ? most[name] * nodes / sum[name] : 0 }

$1 == "torc_stored_bytes" { note("bytes", $2) }
$1 == "torc_work_per_second" { note("work", $2) }
$1 == "torc_segments" { note("seats", $2) }
$1 == "process_resident_memory_bytes" { note("memory", $2) }
$1 ~ /"bytes_copied"/ { note("copied", $2) }
$1 ~ /"seat_moved"/ { note("moves", $2) }
$1 == "process_cpu_seconds_total" { cpu = $2 }
$1 == "node" { note("cpu", cpu > spent[$2] ? cpu - spent[$2] : 0); spent[$2] = cpu; cpu = 0; nodes++ }
$1 == "second" && FILENAME == ARGV[1] { then = $2; nodes = 0; delete sum; delete most }
$1 == "second" && FILENAME == ARGV[2] {
    printf "%4d s: %5.0f MB held, %5.0f copied, %5d moves, %5d seats; peak bytes %.2f, work %.2f, CPU %.2f; ",
        $2, sum["bytes"] / 1e6, sum["copied"] / 1e6, sum["moves"], sum["seats"], peak("bytes"), peak("work"), peak("cpu")
    printf "%.1f cores, %.0f MB of memory at most\n", sum["cpu"] / ($2 - then), most["memory"] / 1e6
}
