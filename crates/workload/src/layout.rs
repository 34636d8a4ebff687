//! Where the site's keys lie. In every layout, a listing that is read in pages is one run of keys.

use std::ops::Range;

use clap::ValueEnum;
use rand::prelude::*;

use super::hex::push_hex;
use super::{Listing, Record, Site};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Layout {
    /// All bodies together, then all categories, all histories and recent changes
    ByKind,
    /// Each body beside its history
    ByArticle,
    /// Each body and each listing at a random place
    Hashed,
}

/// The parts of a key. Numbers are written at fixed widths, so places sort as their keys do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    folder: Option<u32>,
    name: &'static str,
    owner: Option<u32>,
    position: u64,
}

impl Site {
    /// A range that holds all of the site's keys and no others.
    pub fn key_range(&self) -> Range<Vec<u8>> {
        self.prefix.clone().into_bytes()..[self.prefix.as_bytes(), &[u8::MAX]].concat()
    }

    pub fn key(&self, record: Record) -> Vec<u8> {
        self.key_at(record.listing, record.position())
    }

    pub fn key_at(&self, listing: Listing, position: u64) -> Vec<u8> {
        let Place { folder, name, owner, position } = self.place(listing, position);
        let push_folder = |key: &mut Vec<u8>, number: Option<u32>| {
            if let Some(number) = number {
                push_hex(key, number.into(), 8);
                key.push(b'/');
            }
        };
        let mut key = Vec::with_capacity(64);
        key.extend(self.prefix.as_bytes());
        push_folder(&mut key, folder);
        key.extend(name.as_bytes());
        push_folder(&mut key, owner);
        push_hex(&mut key, position, if listing == Listing::Recent { 16 } else { 12 });
        key
    }

    /// For two records that follow each other among those of one share: whether no other share has a key between them.
    pub fn are_adjacent(&self, one: Record, next: Record) -> bool {
        use Listing::{Articles, Category, History, Links};
        match (self.shape.layout, one.listing, next.listing) {
            (Layout::ByArticle, Articles | History(_) | Links(_), Articles | History(_) | Links(_))
            | (Layout::ByKind, History(_), History(_)) => true,
            (Layout::ByKind, Articles | Links(_), _) | (_, Category(_) | History(_), _) => {
                one.listing == next.listing
            }
            _ => false,
        }
    }

    pub fn place(&self, listing: Listing, position: u64) -> Place {
        let (name, owner, article) = match listing {
            Listing::Articles => ("article/", None, Some(position as u32)),
            Listing::Category(category) => ("category/", Some(category), None),
            Listing::History(article) => ("history/", Some(article), Some(article)),
            Listing::Links(slot) => ("link/", Some(slot), Some(position as u32)),
            Listing::Recent => ("recent/", None, None),
        };
        let folder = match self.shape.layout {
            Layout::ByKind => None,
            Layout::ByArticle => Some(article.unwrap_or(u32::MAX)),
            Layout::Hashed => {
                let [owner, article] = [owner, article].map(|number| u64::from(number.unwrap_or(u32::MAX)));
                Some(
                    SmallRng::seed_from_u64((owner << 32 | article) ^ u64::from(name.as_bytes()[0]) << 56)
                        .random(),
                )
            }
        };
        Place { folder, name, owner, position }
    }
}
