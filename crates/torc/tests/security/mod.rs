//! Who gets into a ring of real processes, what they may do there, and what a hostile caller cannot do.

mod backups;
mod caller;
mod floods;
mod followers;
mod leaks;
mod leases;
mod lifecycle;
mod long_lists;
mod monitors;
mod plain;
mod prefixes;
mod refusals;
mod renewals;
mod top;
mod wrong_clocks;
