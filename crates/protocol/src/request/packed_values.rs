//! Packs the values that one request writes, each once however often the request is planned.

use std::collections::BTreeMap;

use crate::types::packing::Packing;
use crate::types::{Key, Value};
use crate::wire::Write;

/// By key, a value and its packed form.
#[derive(Debug, Default)]
pub(super) struct PackedValues(BTreeMap<Key, (Value, Value)>);

impl PackedValues {
    pub fn pack(&mut self, packing: Packing, writes: &mut [Write]) {
        for write in writes {
            write.pack_with(|key, plain| match self.0.get(key) {
                Some((known, packed)) if known == plain => Some(packed.clone()),
                _ => packing
                    .pack(plain)
                    .inspect(|packed| _ = self.0.insert(key.clone(), (plain.clone(), packed.clone()))),
            });
        }
    }
}
