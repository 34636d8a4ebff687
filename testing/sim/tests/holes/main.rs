//! Schedules that once broke a promise. Most were found by reading the protocol, where random seeds
//! had missed them; `journal/holes-found-by-attack.md` tells their stories.

mod collection;
mod commit;
mod founding;
mod recovery;
mod views;
