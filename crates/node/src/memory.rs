//! How much memory the node may use, and how much of that is left for its cache.

use std::time::Duration;

use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::sleep;
use torc_storage::CacheLimit;

/// A donor is promised that a node needs no more, however much the machine has.
const USUAL_MOST: u64 = 2 << 30;
const MEASURE_EVERY: Duration = Duration::from_secs(2);

/// The page cache counts towards this.
pub fn budget(granted: Option<u64>) -> usize {
    let granted = granted.unwrap_or(USUAL_MOST);
    let Ok(mut system) = System::new() else { return granted as usize };
    system.refresh_memory();
    let of_machine = Some(system.total_memory()).filter(|&bytes| bytes > 0);
    let of_cgroup = this_process(&mut system).and_then(Process::cgroup_limits).map(|it| it.total_memory);
    [of_machine, of_cgroup].into_iter().flatten().fold(granted, u64::min) as usize
}

/// Copies, bulk writes and the allocator's slack come and go. The cache gives way to them, so that a third of the budget stays for
/// their next rise, and meanwhile for the page cache.
pub async fn keep_within(budget: usize, cache: CacheLimit) {
    let Ok(mut system) = System::new() else { return };
    loop {
        sleep(MEASURE_EVERY).await;
        if cache.matters()
            && let Some(process) = this_process(&mut system)
        {
            cache.note_spare_memory((budget / 3 * 2) as isize - process.memory() as isize);
        }
    }
}

fn this_process(system: &mut System) -> Option<&Process> {
    let pid = Pid::from_u32(std::process::id());
    let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
    system.process(pid)
}
