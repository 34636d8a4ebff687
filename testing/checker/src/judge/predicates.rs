//! Checks the answers that tell something about keys without showing them: compares, counts and `more`.
//!
//! Unseen writes can leave a key in one of several states. An answer is wrong only if none of them fits it.

use std::cmp::Ordering::{Equal, Greater, Less};
use std::ops::{Range, RangeInclusive};

use super::suspects::Suspects;
use super::timeline::{Timelines, Window};
use super::view::{Dependency, View, Views};
use super::{Op, Verdict, deadline, found};
use crate::history::{Answer, Compare, Operand, Page, Read, Step, Time};
use crate::violation::Anomaly;

pub fn check(
    views: &Views,
    timelines: &Timelines,
    suspects: &Suspects,
    dependencies: &mut Vec<Dependency>,
) -> Verdict {
    let observer =
        |view: View| Observer { view, deadline: deadline(&views.history[view.op]), timelines, suspects };
    for (view, succeeded) in views.of_compares() {
        let compares = &views.history[view.op].request.compares;
        if succeeded {
            compares.iter().try_for_each(|compare| observer(view).held(compare, dependencies))?;
        } else {
            observer(view).one_failed(compares, dependencies)?;
        }
    }
    for (view, step, answer) in views.of_steps() {
        match (step, answer) {
            (Step::Read(read), Some(Answer::Read(page))) if read.count_only => {
                observer(view).counted(read, page, dependencies)?
            }
            (Step::Read(read), Some(Answer::Read(page))) if page.more => {
                observer(view).left_more(read, page, dependencies)?
            }
            _ => {}
        }
    }
    Ok(())
}

/// An entry of which some fields are known only within bounds. An absent key has no sketch.
struct Sketch<'h> {
    value: &'h str,
    version: RangeInclusive<i64>,
    create_revision: Window,
    mod_revision: Window,
}

/// Whether `compare` can come out as `outcome` for one key, or for a span without entries.
fn can_be(outcome: bool, compare: &Compare, entry: Option<&Sketch>) -> bool {
    let (field, operand) = match (&compare.operand, entry) {
        (Operand::Value(_), None) => return !outcome,
        (Operand::Value(value), Some(entry)) => {
            return compare.relation.holds(entry.value.cmp(value)) == outcome;
        }
        (Operand::Version(operand), _) => (entry.map(|entry| &entry.version), operand),
        (Operand::CreateRevision(operand), _) => (entry.map(|entry| &entry.create_revision), operand),
        (Operand::ModRevision(operand), _) => (entry.map(|entry| &entry.mod_revision), operand),
    };
    let field = field.unwrap_or(&(0..=0));
    [(Less, field.start() < operand), (Equal, field.contains(operand)), (Greater, field.end() > operand)]
        .into_iter()
        .any(|(ordering, is_possible)| is_possible && compare.relation.holds(ordering) == outcome)
}

struct Observer<'a, 'h> {
    view: View,
    deadline: Time,
    timelines: &'a Timelines<'h>,
    suspects: &'a Suspects<'h>,
}

impl Observer<'_, '_> {
    fn held(&self, compare: &Compare, dependencies: &mut Vec<Dependency>) -> Verdict {
        let keys = self.timelines.within(&compare.span);
        let may_be_empty = can_be(true, compare, None);
        let has_entry = |entry: Option<&Sketch>| entry.is_some() && can_be(true, compare, entry);
        let may_be_absent = may_be_empty || keys.len() > 1;
        let fitting =
            self.all_fit(keys.clone(), |entry| has_entry(entry) || (entry.is_none() && may_be_absent));
        match fitting.filter(|_| may_be_empty || keys.clone().any(|key| self.fit(key, has_entry).is_some())) {
            Some(fitting) => {
                dependencies.extend(fitting);
                Ok(())
            }
            None => self.wrong(Anomaly::WrongBranch, keys, format!("`{compare}` was false")),
        }
    }

    fn one_failed(&self, compares: &[Compare], dependencies: &mut Vec<Dependency>) -> Verdict {
        let mut reasons = compares.iter().flat_map(|compare| {
            let keys = self.timelines.within(&compare.span);
            let fails = |entry: Option<&Sketch>| entry.is_some() && can_be(false, compare, entry);
            let empty =
                can_be(false, compare, None).then(|| self.all_fit(keys.clone(), |entry| entry.is_none()));
            keys.filter_map(move |key| self.fit(key, fails))
                .map(|dependency| vec![dependency])
                .chain(empty.flatten())
        });
        match (reasons.next(), reasons.next()) {
            (Some(only), None) => dependencies.extend(only),
            // It may have stopped at the first false compare, but has looked at least that far.
            (Some(first), Some(_)) => {
                dependencies.extend(first.iter().map(|reason| self.examined(reason.timeline)))
            }
            (None, _) => {
                let keys = compares.iter().flat_map(|compare| self.timelines.within(&compare.span));
                return self.wrong(Anomaly::WrongBranch, keys, "every compare was true".to_owned());
            }
        }
        Ok(())
    }

    fn counted(&self, read: &Read, page: &Page, dependencies: &mut Vec<Dependency>) -> Verdict {
        let keys = self.timelines.within(&read.span);
        let at_most = keys.clone().filter(|key| self.may_be_present(*key)).count();
        let mut at_least = 0;
        if read.limit.is_none() {
            at_least = keys.clone().filter(|key| self.fit(*key, |entry| entry.is_none()).is_none()).count();
            // A count at either bound tells how it found every key that could have been in either state.
            let is_at_a_bound = page.count == at_least || page.count == at_most;
            let as_found =
                |entry: Option<&Sketch>| is_at_a_bound && entry.is_some() == (page.count == at_most);
            dependencies.extend(
                keys.clone().map(|key| self.fit(key, as_found).unwrap_or_else(|| self.examined(key))),
            );
        }
        if (at_least..=at_most).contains(&page.count) {
            return Ok(());
        }
        self.wrong(Anomaly::WrongPage, keys, format!("{} did not hold {} keys", read.span, page.count))
    }

    fn left_more(&self, read: &Read, page: &Page, dependencies: &mut Vec<Dependency>) -> Verdict {
        let Some(last) = page.entries.last() else { return Ok(()) };
        let rest = read.span.beyond(&last.key, read.descending);
        let claimed = (page.count - page.entries.len()).max(1);
        let mut keys = self.timelines.within(&rest);
        let outwards = std::iter::from_fn(|| if read.descending { keys.next_back() } else { keys.next() });
        let present: Vec<_> = outwards.filter(|key| self.may_be_present(*key)).take(claimed).collect();
        if present.len() < claimed {
            let flaw = format!("{rest} did not hold {claimed} more");
            return self.wrong(Anomaly::WrongPage, self.timelines.within(&rest), flaw);
        }
        dependencies.push(self.examined(present[0]));
        Ok(())
    }

    fn may_be_present(&self, key: usize) -> bool {
        self.fit(key, |entry| entry.is_some()).is_some()
    }

    fn examined(&self, key: usize) -> Dependency {
        self.view.dependency(key, self.view.candidates(&self.timelines[key]), None)
    }

    fn all_fit(&self, keys: Range<usize>, fits: impl Fn(Option<&Sketch>) -> bool) -> Option<Vec<Dependency>> {
        keys.map(|key| self.fit(key, &fits)).collect()
    }

    /// Where among the writes of `key` it can have found a state that fits.
    fn fit(&self, key: usize, fits: impl Fn(Option<&Sketch>) -> bool) -> Option<Dependency> {
        let mut fitting =
            self.view.candidates(&self.timelines[key]).filter(|index| self.fits_after(key, *index, &fits));
        let first = fitting.next()?;
        Some(self.view.dependency(key, first..=fitting.next().unwrap_or(first), None))
    }

    /// Whether version `index` fits, or what an unseen write may since have made of it.
    fn fits_after(&self, key: usize, index: usize, fits: impl Fn(Option<&Sketch>) -> bool) -> bool {
        let timeline = &self.timelines[key];
        let version = &timeline.versions[index];
        let known = version.value.map(|value| Sketch {
            value,
            version: version.counters.map_or(1..=i64::MAX, |known| known.version..=known.version),
            create_revision: version
                .counters
                .map_or(1..=version.revision, |known| known.create_revision..=known.create_revision),
            mod_revision: version.revision..=version.revision,
        });
        let is_gone =
            version.vanished.is_some_and(|vanishing| vanishing.by_revision <= self.view.lower_bound());
        if !is_gone && fits(known.as_ref()) {
            return true;
        }
        let gap = timeline.gap_after(index);
        let window = *gap.start()..=self.view.revision.min(*gap.end());
        let unseen = |value| Sketch {
            value,
            version: 1..=i64::MAX,
            create_revision: 1..=*window.end(),
            mod_revision: window.clone(),
        };
        !window.is_empty()
            && timeline.possible_writes.iter().any(|write| {
                fits(write.value.map(unseen).as_ref())
                    && self.suspects.op(write.suspect) != self.view.op
                    && self.suspects.could_commit(write.suspect, &window, self.deadline)
            })
    }

    fn wrong(&self, anomaly: Anomaly, keys: impl Iterator<Item = usize>, truth: String) -> Verdict {
        let View { op, revision, .. } = self.view;
        let last_writer = |key: usize| -> Option<Op> {
            let timeline = &self.timelines[key];
            timeline.versions[*self.view.candidates(timeline).start()].writer()
        };
        found(
            anomaly,
            keys.filter_map(last_writer).chain([op]),
            format!("#{op} is wrong: at revision {revision}, {truth}"),
        )
    }
}
