//! A backup that goes on: a folder of full backups, and of the changes between and after them.
//!
//! `follow` writes such a folder, `folder` says what it has, and `past` puts together the keys of one moment from it.

mod background;
mod clocks;
mod eras;
mod folder;
pub mod follow;
mod given_up;
mod leased;
mod merge;
mod notes;
mod overlay;
mod past;
mod readings;
mod recorder;
mod retention;
mod spans;
#[cfg(test)]
mod tests;
mod time_of_day;

pub use overlay::Overlay;
pub use past::{Moment, Past};
pub use spans::check_folder;
