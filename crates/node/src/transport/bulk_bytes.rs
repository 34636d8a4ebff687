//! Notes which connections are bringing bulk data. On a slow line, a packet takes many seconds to be complete.

use std::mem;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use torc_protocol::Lane;

use super::Route;

#[derive(Default)]
pub struct BulkBytes(Mutex<FxHashSet<Route>>);

impl BulkBytes {
    /// Gives a function that is to see all that is read from one connection.
    pub(super) fn observer(&self, route: Route) -> impl FnMut(&[u8]) {
        let mut count = 0;
        move |bytes| {
            count += if route.lane.is_bulk() { bytes.len() } else { 0 };
            if count >= Lane::TELLING_BYTES {
                count = 0;
                self.0.lock().insert(route);
            }
        }
    }

    /// The routes that have brought some since the last call.
    pub fn take(&self) -> FxHashSet<Route> {
        mem::take(&mut self.0.lock())
    }
}
