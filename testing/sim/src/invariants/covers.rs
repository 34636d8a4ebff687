//! While a cover is open in the newest view of its root, the newest view of every key in its range lists it.

use torc_protocol::invariants::Fingerprint;
use torc_protocol::keys::KeyRange;

#[derive(Clone)]
pub struct ViewCovers {
    pub range: KeyRange,
    pub epoch: u64,
    pub listed: Vec<Fingerprint>,
    pub open: Vec<(KeyRange, Fingerprint)>,
}

/// The newest view that any node has adopted for each key, cut down to the keys for which it is the newest.
#[derive(Default)]
pub struct NewestViews(Vec<NewestView>);

struct NewestView {
    view: ViewCovers,
    /// A view that has lost some keys to a later one may have lost its roots too.
    is_whole: bool,
}

impl NewestViews {
    pub fn add(&mut self, view: ViewCovers) -> Result<(), String> {
        let mut news = vec![view.range.clone()];
        for known in self.0.iter().filter(|known| known.view.epoch >= view.epoch) {
            news = news.iter().flat_map(|range| cut(range, &known.view.range)).collect();
        }
        for range in news {
            for old in self.0.extract_if(.., |old| old.view.range.overlaps(&range)).collect::<Vec<_>>() {
                for rest in old.view.range.without(&range) {
                    let view = ViewCovers { range: rest, ..old.view.clone() };
                    self.0.push(NewestView { view, is_whole: false });
                }
            }
            let is_whole = range == view.range;
            self.0.push(NewestView { view: ViewCovers { range, ..view.clone() }, is_whole });
        }
        self.check()
    }

    fn check(&self) -> Result<(), String> {
        for root in self.0.iter().filter(|root| root.is_whole) {
            for (range, cover) in &root.view.open {
                let mut views = self.0.iter().map(|newest| &newest.view);
                if let Some(view) =
                    views.find(|view| view.range.overlaps(range) && !view.listed.contains(cover))
                {
                    return Err(format!(
                        "a cover of {range:?} is open, but epoch {} of {:?} does not list it",
                        view.epoch, view.range
                    ));
                }
            }
        }
        Ok(())
    }
}

fn cut(range: &KeyRange, out: &KeyRange) -> Vec<KeyRange> {
    if range.overlaps(out) { range.without(out).collect() } else { vec![range.clone()] }
}
