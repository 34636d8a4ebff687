//! Tests of the store, on real files.

mod assumptions;
mod bad_sectors;
mod child;
mod cold;
mod crash;
mod damage;
mod deleted_rows;
mod devices;
mod export;
mod failed_calls;
mod garbled_write;
mod heads;
mod ingestion;
mod large_values;
mod model;
mod noise;
mod power_cut;
mod salvage;
mod slow_start;
mod value_refs;
