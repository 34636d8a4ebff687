//! Schedules that once broke a promise. Each was found by reading the protocol, where random seeds
//! had missed it; `journal/holes-found-by-attack.md` tells their stories.

mod collection;
mod commit;
mod stage;
mod views;
