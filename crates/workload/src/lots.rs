//! The site's first state in key order, cut into lots that can be loaded apart. Nothing here holds a record for each key,
//! since there may be billions.

use std::ops::Range;

use super::{Layout, Listing, Record, Share, Site, Stamp};

const RUN_ENTRIES: u32 = 1024;
/// The mean, since to draw each one's size would take too long.
const REVISION_BYTES: usize = 500;
/// A typical key, without the prefix.
const KEY_BYTES: usize = 32;

/// Neighbouring records of one listing, by their places in it.
#[derive(Clone)]
struct Run {
    listing: Listing,
    places: Range<u32>,
}

/// All that the site begins with in a range of keys.
pub struct Lot {
    pub keys: Range<Vec<u8>>,
    /// Roughly the length of its keys and values.
    pub bytes: u64,
    runs: Vec<Run>,
}

impl Site {
    /// Roughly the length of all the keys and values that it begins with.
    pub fn first_bytes(&self) -> u64 {
        self.runs().map(|run| self.bytes_of(&run)).sum()
    }

    /// The lots of all the shares cover the site's keys without a gap, and each share has about as many bytes.
    pub fn lots(&self, share: Share, bytes_of_a_lot: u64) -> Vec<Lot> {
        let total = self.first_bytes();
        let [from, to] =
            [0, 1].map(|next| total * u64::from(share.index() + next) / u64::from(share.count()));
        self.cut(self.runs(), self.key_range(), from..to, bytes_of_a_lot)
    }

    /// Takes those of the runs in `whole` that begin within these bytes.
    fn cut(
        &self,
        runs: impl Iterator<Item = Run>,
        whole: Range<Vec<u8>>,
        Range { start: from, end: to }: Range<u64>,
        bytes_of_a_lot: u64,
    ) -> Vec<Lot> {
        let count = (to - from).div_ceil(bytes_of_a_lot);
        let (mut lots, mut offset) = (Vec::<Lot>::new(), 0);
        for run in runs {
            let bytes = self.bytes_of(&run);
            if offset >= from + (to - from) * lots.len() as u64 / count.max(1) {
                let start = if offset == 0 { whole.start.clone() } else { self.key(self.first_of(&run)) };
                lots.last_mut().into_iter().for_each(|last| last.keys.end.clone_from(&start));
                if offset >= to {
                    break;
                }
                lots.push(Lot { keys: start..whole.end.clone(), bytes: 0, runs: Vec::new() });
            }
            if let Some(lot) = lots.last_mut() {
                lot.bytes += bytes;
                lot.runs.push(run);
            }
            offset += bytes;
        }
        lots
    }

    /// Cuts a lot into equal parts of about so many bytes at most.
    pub fn parts_of(&self, lot: &Lot, bytes_of_a_part: u64) -> impl Iterator<Item = Lot> {
        self.cut(lot.runs.iter().cloned(), lot.keys.clone(), 0..lot.bytes, bytes_of_a_part).into_iter()
    }

    /// In key order.
    pub fn records_of(&self, lot: &Lot) -> impl Iterator<Item = Record> {
        lot.runs
            .iter()
            .flat_map(move |run| run.places.clone().map(move |place| self.record_at(run.listing, place)))
    }

    fn first_of(&self, run: &Run) -> Record {
        self.record_at(run.listing, run.places.start)
    }

    fn record_at(&self, listing: Listing, place: u32) -> Record {
        let latest = |article| Stamp::loaded(article, self.article(article).loaded_version);
        let stamp = match listing {
            Listing::Articles | Listing::Links(_) => latest(place),
            Listing::Category(category) => latest(self.members(category)[place as usize]),
            Listing::History(article) => Stamp::loaded(article, place + 1),
            Listing::Recent => Stamp::past(place),
        };
        Record { listing, stamp }
    }

    fn bytes_of(&self, run: &Run) -> u64 {
        let value_bytes = match run.listing {
            Listing::History(_) => REVISION_BYTES,
            _ => self.value_bytes(self.first_of(run)),
        };
        (run.places.len() * (self.prefix.len() + KEY_BYTES + value_bytes)) as u64
    }

    /// In key order.
    fn runs(&self) -> Box<dyn Iterator<Item = Run> + '_> {
        let whole = |listing, length: u32| {
            let starts = (0..length).step_by(RUN_ENTRIES as usize);
            starts.map(move |start| Run { listing, places: start..length.min(start + RUN_ENTRIES) })
        };
        let body = |article| Run { listing: Listing::Articles, places: article..article + 1 };
        let history = move |article| whole(Listing::History(article), self.article(article).loaded_version);
        let categories =
            self.categories().flat_map(move |it| whole(Listing::Category(it), self.members(it).len() as u32));
        let past = whole(Listing::Recent, self.articles_with_a_past().end);
        if self.shape.layout == Layout::ByKind {
            let (bodies, histories) = (self.articles().map(body), self.articles().flat_map(history));
            return Box::new(bodies.chain(categories).chain(histories).chain(past));
        }
        let articles =
            self.articles().flat_map(move |article| [body(article)].into_iter().chain(history(article)));
        let runs = articles.chain(categories).chain(past);
        if self.shape.layout == Layout::ByArticle {
            return Box::new(runs);
        }
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_cached_key(|run| self.place(run.listing, self.first_of(run).position()));
        Box::new(runs.into_iter())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shape;

    #[test]
    fn the_lots_of_all_shares_have_every_record_once_and_in_order() {
        for (layout, shares) in [(Layout::ByKind, 400), (Layout::ByArticle, 1), (Layout::Hashed, 7)] {
            let site =
                Site::new("t/".into(), 1, Shape { layout, bots: true, revisions: 3, ..Shape::plain(3000) });
            let share = |number| format!("{number}/{shares}").parse().unwrap();
            let lots = Vec::from_iter((1..=shares).flat_map(|number| site.lots(share(number), 1 << 20)));
            assert!(lots.windows(2).all(|pair| pair[0].keys.end == pair[1].keys.start));
            assert_eq!(lots[0].keys.start.clone()..lots[lots.len() - 1].keys.end.clone(), site.key_range());
            assert!(lots.iter().all(|lot| site.records_of(lot).all(|it| lot.keys.contains(&site.key(it)))));
            assert!(lots.iter().all(|lot| lot.bytes < 3 << 19));

            let past = site.articles().map(|article| site.record_at(Listing::Recent, article));
            let mut expected = Vec::from_iter(site.first_records().chain(past));
            expected.sort_by_cached_key(|&record| site.key(record));
            let bytes: usize = expected.iter().map(|&it| site.key(it).len() + site.value_bytes(it)).sum();
            assert!(site.first_bytes().abs_diff(bytes as u64) < bytes as u64 / 50);
            assert!(lots.iter().flat_map(|lot| site.records_of(lot)).eq(expected), "{layout:?}");
        }
    }
}
