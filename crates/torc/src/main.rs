//! The `torc` command.

fn main() {}
