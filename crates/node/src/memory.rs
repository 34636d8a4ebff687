//! How much memory the node may use, and how much of that is left for its cache and its budgets.

use std::mem;
use std::time::Duration;

use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::{Instant, sleep};
use torc_protocol::config::SpareMemory;
use torc_storage::CacheLimit;

use crate::driver::Handle;

/// A donor is promised that a node needs no more, however much the machine has.
const USUAL_MOST: u64 = 2 << 30;
const GIVE_WAY_EVERY: Duration = Duration::from_secs(2);
/// This fraction of the memory is left for work that has been admitted when the budgets shrink.
const MARGIN_DIVISOR: usize = 16;
/// With less than this to spare, and less than half, the allocator keeps no freed memory, and the cache gives way sooner.
const SHORT_BYTES: usize = 340 << 20;
/// The memory is measured again before all that is spare can have been taken.
const FASTEST_GROWTH_PER_MS: usize = 2 << 20;
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);

/// The page cache counts towards this.
pub fn budget(granted: Option<u64>) -> usize {
    let granted = granted.unwrap_or(USUAL_MOST);
    let Ok(mut system) = System::new() else { return granted as usize };
    system.refresh_memory();
    let of_machine = Some(system.total_memory()).filter(|&bytes| bytes > 0);
    let of_cgroup = this_process(&mut system).and_then(Process::cgroup_limits).map(|it| it.total_memory);
    [of_machine, of_cgroup].into_iter().flatten().fold(granted, u64::min) as usize
}

/// Tells the node's budgets what the process has to spare. That also covers whatever they count wrongly or not at all.
///
/// Copies, bulk writes and the allocator's slack come and go. The cache gives way to them, so that a third of the budget stays for
/// their next rise, and meanwhile for the page cache.
pub async fn keep_within(budget: usize, node: Handle, cache: Option<CacheLimit>, release_memory: fn()) {
    let Ok(mut system) = System::new() else { return };
    let (mut told, mut gave_way_at) = (SpareMemory::PLENTY, Instant::now());
    loop {
        let used = this_process(&mut system).map_or(0, |process| process.memory() as usize);
        let spare = (budget - budget / MARGIN_DIVISOR).saturating_sub(used);
        let news = SpareMemory(spare.min(SpareMemory::PLENTY.0));
        if mem::replace(&mut told, news) != news {
            node.note_spare_memory(news).await;
        }
        let is_short = spare < SHORT_BYTES.min(budget / 2);
        if gave_way_at.elapsed() >= if is_short { GIVE_WAY_EVERY / 8 } else { GIVE_WAY_EVERY } {
            if let Some(cache) = cache.as_ref().filter(|cache| cache.matters()) {
                cache.note_spare_memory((budget / 3 * 2) as isize - used as isize);
            }
            if is_short {
                release_memory();
            }
            gave_way_at = Instant::now();
        }
        sleep(Duration::from_millis((spare / FASTEST_GROWTH_PER_MS) as u64).max(SHORTEST_PAUSE)).await;
    }
}

fn this_process(system: &mut System) -> Option<&Process> {
    let pid = Pid::from_u32(std::process::id());
    let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
    system.process(pid)
}
