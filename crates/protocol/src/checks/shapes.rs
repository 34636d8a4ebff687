//! Writes down the shape of a type and of all that it contains, by pretending to decode one.
//!
//! Each enum takes its variants in turn. `serde-reflection` would need every nested enum named to it,
//! and no two types with one name.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::Deserializer;
use serde::de::value::{BytesDeserializer, Error, U32Deserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, SeqAccess, VariantAccess, Visitor};

use crate::types::bulk_file::BulkWriter;
use crate::types::packing::Packing;

const ROUNDS: usize = 40_000;

#[derive(Default)]
pub struct Shapes {
    lines: BTreeSet<String>,
    /// The line being written.
    line: String,
    /// For each enum, how many of its variants have been chosen, and how many it has.
    choices: BTreeMap<&'static str, (usize, usize)>,
}

impl Shapes {
    pub fn with<T: DeserializeOwned>(mut self) -> Self {
        self.examples::<T>();
        self
    }

    /// A few values that between them have every shape that is new.
    pub fn examples<T: DeserializeOwned>(&mut self) -> Vec<T> {
        let mut examples = Vec::new();
        for _ in 0..ROUNDS {
            let known = self.lines.len();
            let value = T::deserialize(&mut *self).unwrap();
            self.line.clear();
            if self.lines.len() > known {
                examples.push(value);
            }
        }
        assert!(
            self.choices.values().all(|(chosen, all)| chosen >= all),
            "too few rounds: {:?}",
            self.choices
        );
        examples
    }

    pub fn into_lines(self) -> impl Iterator<Item = String> {
        self.lines.into_iter()
    }

    /// Mentions `name` in the present line, and gives what `describe` writes a line of its own.
    fn define<T>(&mut self, name: &str, heading: String, describe: impl FnOnce(&mut Self) -> T) -> T {
        self.line += name;
        let outer = mem::replace(&mut self.line, heading);
        let value = describe(self);
        self.lines.insert(mem::replace(&mut self.line, outer));
        value
    }

    fn parts<'de, V: Visitor<'de>>(&mut self, count: usize, names: &[&str], visitor: V) -> Made<'de, V> {
        self.line += "(";
        let value = visitor.visit_seq(Parts { shapes: self, names, count, next: 0 });
        self.line += ")";
        value
    }
}

type Made<'de, V> = Result<<V as Visitor<'de>>::Value, Error>;

macro_rules! leaves {
    ($($method:ident => $visit:ident($($value:expr)?)),* $(,)?) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
            self.line += stringify!($method).trim_start_matches("deserialize_");
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Shapes {
    type Error = Error;

    leaves! {
        deserialize_bool => visit_bool(true), deserialize_char => visit_char('a'), deserialize_unit => visit_unit(),
        deserialize_u8 => visit_u8(1), deserialize_u16 => visit_u16(1), deserialize_u32 => visit_u32(1),
        deserialize_u64 => visit_u64(1), deserialize_u128 => visit_u128(1),
        deserialize_i8 => visit_i8(1), deserialize_i16 => visit_i16(1), deserialize_i32 => visit_i32(1),
        deserialize_i64 => visit_i64(1), deserialize_f32 => visit_f32(1.0), deserialize_f64 => visit_f64(1.0),
        deserialize_str => visit_str(""), deserialize_string => visit_str(""),
        deserialize_bytes => visit_bytes(&[]), deserialize_byte_buf => visit_bytes(&[]),
    }

    serde::forward_to_deserialize_any! { unit_struct map identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Made<'de, V> {
        panic!("no packet or record has had a shape like that of {} before", type_name::<V::Value>())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.line += "maybe ";
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Made<'de, V> {
        self.line += "list";
        self.parts(1, &[], visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Made<'de, V> {
        self.parts(count, &[], visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Made<'de, V> {
        // Its checksum is tested as it is decoded.
        if name == "BulkFile" {
            self.line += name;
            let mut writer = BulkWriter::new(Packing::Never);
            writer.push(b"key", b"value").unwrap();
            return visitor.visit_newtype_struct(BytesDeserializer::new(writer.cut().unwrap().bytes()));
        }
        self.define(name, format!("{name} = "), |shapes| visitor.visit_newtype_struct(shapes))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, name: &str, count: usize, visitor: V) -> Made<'de, V> {
        self.define(name, name.into(), |shapes| shapes.parts(count, &[], visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, name: &str, fields: &[&str], visitor: V) -> Made<'de, V> {
        self.define(name, name.into(), |shapes| shapes.parts(fields.len(), fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(self, name: &str, variants: &[&str], visitor: V) -> Made<'de, V> {
        let (chosen, _) = self.choices.entry(type_name::<V::Value>()).or_insert((0, variants.len()));
        let index = mem::replace(chosen, *chosen + 1) % variants.len();
        let heading = format!("{name} {index:02} {}", variants[index]);
        self.define(name, heading, |shapes| visitor.visit_enum(Variant { shapes, index }))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a> {
    shapes: &'a mut Shapes,
    names: &'a [&'a str],
    count: usize,
    next: usize,
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.next == self.count {
            return Ok(None);
        }
        self.shapes.line += if self.next > 0 { ", " } else { "" };
        self.shapes.line.extend(self.names.get(self.next).map(|name| format!("{name}: ")));
        self.next += 1;
        seed.deserialize(&mut *self.shapes).map(Some)
    }
}

struct Variant<'a> {
    shapes: &'a mut Shapes,
    index: usize,
}

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        self.shapes.line += " = ";
        seed.deserialize(self.shapes)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Made<'de, V> {
        self.shapes.parts(count, &[], visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Made<'de, V> {
        self.shapes.parts(fields.len(), fields, visitor)
    }
}
