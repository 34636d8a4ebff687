//! The locks that all threads take for every operation.
//!
//! Those of `parking_lot` yield the processor while they wait. On a full machine that hands a whole time slice to a node, and the
//! generator's own delay then counts against the store. These sleep instead. See journal/decisions/peak-regained.md.

use std::sync::{self, MutexGuard, RwLockReadGuard, RwLockWriteGuard};

const UNPOISONED: &str = "a panic ends the run";

#[derive(Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    pub fn new(value: T) -> Self {
        Self(value.into())
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().expect(UNPOISONED)
    }
}

#[derive(Default)]
pub struct RwLock<T>(sync::RwLock<T>);

impl<T> RwLock<T> {
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().expect(UNPOISONED)
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().expect(UNPOISONED)
    }
}
