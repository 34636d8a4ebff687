//! The write locks are exactly the writes of the intents, and a replica grants each to one transaction at a time.

use super::require::require;
use crate::replica::Intents;
use crate::types::KeyRange;

pub(super) fn check_locks(intents: &Intents) -> Result<(), String> {
    let mut writes = 0;
    for intent in intents.iter() {
        writes += intent.part.ranges.len();
        for key in intent.part.keys_of_writes() {
            writes += 1;
            let id = intent.id;
            let holders = Vec::from_iter(intents.writers_of(key));
            require!(intent.part.scope.contains(key), "{id:?} writes {key:?} outside its scope");
            require!(holders.iter().any(|lock| lock.id == id), "{id:?} writes {key:?} without a lock");
            // An intent that was inherited, or granted by an earlier run, has no coordinator and may conflict.
            if intent.coordinator.is_none() {
                continue;
            }
            for rival in holders.iter().filter(|lock| lock.id != id).flat_map(|lock| intents.of(lock.id)) {
                let is_granted = rival.coordinator.is_some() && rival.part.scope.contains(key);
                require!(!is_granted, "{key:?} was granted to both {id:?} and {:?}", rival.id);
            }
        }
    }
    let locks = intents.write_locks_in(&KeyRange::ALL).count();
    require!(locks == writes, "there are {locks} write locks for {writes} writes");
    let roots: usize = intents.iter().map(|intent| intent.part.roots.len()).sum();
    let intention_locks = intents.writers_in(&KeyRange::ALL).count() - locks;
    require!(intention_locks == roots, "there are {intention_locks} intention locks for {roots} roots");
    Ok(())
}
