//! The part of one table that is in memory: every row changed since the last checkpoint, and rows read lately.
//!
//! It also knows where there are no rows, so it can answer scans and misses. Wherever it knows
//! nothing, nothing has changed since the last checkpoint, and the engine has the truth.

mod index;
mod sieve;

use std::cell::Cell;
use std::iter::successors;
use std::ops::ControlFlow;

use bytes::Bytes;
use smallvec::SmallVec;
use torc_protocol::keys::Direction;
use torc_protocol::store::Visitor;
use torc_wal::Lsn;

use index::Index;

const LEAF_SLOTS: usize = 32;
/// Shrinking holds the node up, so a large cache goes in several steps.
const LEAVES_SHRUNK_AT_ONCE: usize = 4096;
const FAR_LARGER: usize = 8;
/// What a row costs besides its key and its value.
pub const SLOT_BYTES: usize = size_of::<Slot>() * 3 / 2;

/// Most keys lie in their slot, so that a search follows no pointers.
pub type Key = SmallVec<[u8; 56]>;

/// The keys from `start` up to but not including `end`.
#[derive(Clone, Debug)]
pub struct Span {
    pub start: Key,
    pub end: Option<Key>,
}

#[derive(Clone, Debug)]
pub enum Row {
    /// The slot only marks a border: of a known gap, or of a leaf.
    Unknown,
    Absent,
    Present(Bytes),
}

#[derive(Debug)]
struct Slot {
    key: Key,
    row: Row,
    /// Whether it is known that no row lies between this slot and the next.
    is_gap_known: bool,
    /// The engine may be wrong about the row and the gap until the WAL is checkpointed up to here.
    changed_at: Lsn,
    was_read: Cell<bool>,
    /// The size of a far larger value that this one replaced. The allocator can seldom use that memory for
    /// small things, so it is still counted: otherwise a great delete would fill the cache a second time.
    ballast: u32,
}

pub struct Cache {
    leaves: Index<Vec<Slot>>,
    bytes: usize,
    allowance: usize,
    /// In the leaf at which eviction goes on.
    hand: Key,
    /// How often the hand has gone round since the last checkpoint, or since it had learned a fair number of bytes.
    rounds: u8,
    checkpointed: Lsn,
    learned: usize,
}

impl Span {
    pub fn new(start: &[u8], end: Option<&[u8]>) -> Self {
        Self { start: Key::from_slice(start), end: end.map(Key::from_slice) }
    }

    pub fn is_empty(&self) -> bool {
        !self.reaches(&self.start)
    }

    pub fn reaches(&self, key: &[u8]) -> bool {
        self.end.as_ref().is_none_or(|end| key < &end[..])
    }
}

pub fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}

impl Slot {
    fn bytes(&self) -> usize {
        let value = if let Row::Present(value) = &self.row { value.len() } else { 0 };
        SLOT_BYTES + self.key.len() + value + self.ballast as usize
    }

    /// A slot for a key in this one's gap, which says what the gap says.
    fn followed_by(&self, key: &[u8]) -> Slot {
        let (row, changed_at) =
            if self.is_gap_known { (Row::Absent, self.changed_at) } else { (Row::Unknown, 0) };
        Slot { key: Key::from_slice(key), row, changed_at, was_read: false.into(), ballast: 0, ..*self }
    }

    fn is_known_empty(&self) -> bool {
        self.is_gap_known && matches!(self.row, Row::Absent)
    }

    /// Breaks with whether the row is known.
    fn offer(&self, visit: Visitor) -> ControlFlow<bool> {
        match &self.row {
            Row::Unknown => ControlFlow::Break(false),
            Row::Absent => ControlFlow::Continue(()),
            Row::Present(value) => {
                self.was_read.set(true);
                visit(&self.key, value).map_break(|()| true)
            }
        }
    }
}

impl Cache {
    pub fn new(allowance: usize) -> Self {
        let first = Slot {
            key: Key::new(),
            row: Row::Unknown,
            is_gap_known: false,
            changed_at: 0,
            was_read: false.into(),
            ballast: 0,
        };
        let (bytes, leaves) = (first.bytes(), Index::new(vec![first]));
        Self { leaves, bytes, allowance, hand: Key::new(), rounds: 0, checkpointed: 0, learned: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&self, key: &[u8]) -> Row {
        let leaf = &self.leaves[self.leaves.find(key)];
        let slot = &leaf[floor(leaf, key)];
        if slot.key[..] == *key {
            slot.was_read.set(true);
            slot.row.clone()
        } else if slot.is_gap_known {
            Row::Absent
        } else {
            Row::Unknown
        }
    }

    /// Visits rows for as long as they are known. Gives the rest of `span` if that was not far enough.
    pub fn scan(&self, span: &Span, direction: Direction, visit: Visitor) -> Option<Span> {
        match direction {
            Direction::Ascending => {
                self.ascend(span, visit).map(|start| Span { start, end: span.end.clone() })
            }
            Direction::Descending => {
                self.descend(span, visit).map(|end| Span { start: span.start.clone(), end })
            }
        }
    }

    fn ascend(&self, span: &Span, visit: Visitor) -> Option<Key> {
        let first = self.leaves.find(&span.start);
        let slots = successors(Some(first), |&place| self.leaves.after(place))
            .flat_map(|place| &self.leaves[place])
            .skip(floor(&self.leaves[first], &span.start));
        for (index, slot) in slots.take_while(|slot| span.reaches(&slot.key)).enumerate() {
            if (index > 0 || slot.key == span.start)
                && let ControlFlow::Break(is_known) = slot.offer(visit)
            {
                return (!is_known).then(|| slot.key.clone());
            }
            if !slot.is_gap_known {
                return Some(successor(&slot.key).max(span.start.clone()));
            }
        }
        None
    }

    fn descend(&self, span: &Span, visit: Visitor) -> Option<Option<Key>> {
        let last = span.end.as_ref().map_or(self.leaves.last(), |end| self.leaves.find(end));
        let slots = successors(Some(last), |&place| self.leaves.before(place))
            .flat_map(|place| self.leaves[place].iter().rev());
        let mut above = span.end.as_ref();
        for slot in slots.skip_while(|slot| !span.reaches(&slot.key)) {
            if !slot.is_gap_known && above != Some(&successor(&slot.key)) {
                return Some(above.cloned());
            }
            if slot.key < span.start {
                break;
            }
            if let ControlFlow::Break(is_known) = slot.offer(visit) {
                return (!is_known).then(|| Some(successor(&slot.key)));
            }
            above = Some(&slot.key);
        }
        None
    }

    /// Takes the engine's word for one key, unless it knows better.
    pub fn learn(&mut self, key: &[u8], value: Option<Bytes>) {
        self.learned += SLOT_BYTES + value.as_ref().map_or(0, Bytes::len);
        self.edit(key, |slot| {
            if matches!(slot.row, Row::Unknown) {
                slot.row = value.map_or(Row::Absent, Row::Present);
            }
        });
    }

    /// Notes that it has learned of every row that the engine has in `span`.
    pub fn learn_gaps(&mut self, span: &Span) {
        self.cover(span, |slot| {
            if matches!(slot.row, Row::Unknown) {
                slot.row = Row::Absent;
            }
        });
    }

    /// Shows the value to `log`, with whether the key was known to be absent.
    pub fn put(&mut self, key: &[u8], value: Bytes, at: Lsn, log: impl FnOnce(&[u8], bool)) {
        self.edit(key, |slot| {
            log(&value, matches!(slot.row, Row::Absent));
            slot.changed_at = at;
            slot.ballast = match &slot.row {
                Row::Present(old) if old.len() > FAR_LARGER * value.len() => old.len() as u32,
                _ => 0,
            };
            slot.row = Row::Present(value);
        });
    }

    pub fn delete(&mut self, key: &[u8], at: Lsn) {
        let place = self.leaves.find(key);
        let leaf = &mut self.leaves[place];
        let index = floor(leaf, key);
        if let [.., before, slot] = &mut leaf[..=index]
            && slot.key[..] == *key
            && before.is_gap_known
            && slot.is_gap_known
        {
            before.changed_at = at;
            self.bytes -= leaf.remove(index).bytes();
            // Only slots are counted, so the room of those that have gone must go too.
            if leaf.capacity() > 4 * leaf.len() {
                leaf.shrink_to(leaf.len());
            }
        } else {
            self.edit(key, |slot| (slot.row, slot.changed_at) = (Row::Absent, at));
        }
    }

    pub fn delete_span(&mut self, span: &Span, at: Lsn) {
        self.cover(span, |slot| (slot.row, slot.changed_at) = (Row::Absent, at));
    }

    /// If it is too large, gives up what is checkpointed and was not read lately, in one leaf.
    pub fn trim(&mut self, checkpointed: Lsn) {
        if checkpointed > self.checkpointed || self.learned > self.allowance / 8 {
            (self.checkpointed, self.learned, self.rounds) = (checkpointed, 0, 0);
        }
        // The first round may only have found every row to be in use.
        if self.bytes > self.allowance && self.rounds <= 2 {
            self.rounds += u8::from(self.thin_out_a_leaf(checkpointed));
        }
    }

    /// Does the same in many leaves, however small it is.
    pub fn shrink(&mut self, checkpointed: Lsn) {
        (0..LEAVES_SHRUNK_AT_ONCE).find(|_| self.thin_out_a_leaf(checkpointed));
    }

    /// Returns whether that was the last, so that the hand begins again.
    fn thin_out_a_leaf(&mut self, checkpointed: Lsn) -> bool {
        let place = self.leaves.find(&self.hand);
        self.hand = self.leaves.after(place).map(|next| self.leaves[next][0].key.clone()).unwrap_or_default();
        let leaf = &mut self.leaves[place];
        // The first slot has to stay. Its value need not, and would keep a whole page of freed ones from the allocator.
        let first = &mut leaf[0];
        if let Row::Present(value) = &first.row
            && !first.was_read.take()
            && first.changed_at <= checkpointed
        {
            self.bytes -= value.len();
            first.row = Row::Unknown;
        }
        leaf.dedup_by(|slot, before| {
            let is_needless = before.is_gap_known && slot.is_known_empty();
            if is_needless {
                before.changed_at = before.changed_at.max(slot.changed_at);
            } else if slot.was_read.take()
                || slot.changed_at > checkpointed
                || before.is_gap_known && before.changed_at > checkpointed
            {
                return false;
            }
            before.is_gap_known = is_needless;
            self.bytes -= slot.bytes();
            true
        });
        leaf.shrink_to(leaf.len() + LEAF_SLOTS / 4);
        // Only by joining the one before can a leaf give up its first slot.
        if let Some(before) = self.leaves.before(place)
            && self.leaves[before].len() + self.leaves[place].len() <= LEAF_SLOTS / 2
        {
            let mut leaf = self.leaves.remove(place);
            self.leaves[before].append(&mut leaf);
        }
        self.hand.is_empty()
    }

    /// Makes every gap in `span` known, and has `change` settle every slot.
    fn cover(&mut self, span: &Span, change: impl Fn(&mut Slot)) {
        [&span.start].into_iter().chain(&span.end).for_each(|border| self.edit(border, |_| ()));
        let mut next = Some(self.leaves.find(&span.start));
        while let Some(place) = next.filter(|&place| span.reaches(&self.leaves[place][0].key)) {
            let slots = self.leaves[place].iter_mut().skip_while(|slot| slot.key < span.start);
            for slot in slots.take_while(|slot| span.reaches(&slot.key)) {
                self.bytes -= slot.bytes();
                change(slot);
                slot.is_gap_known = true;
                self.bytes += slot.bytes();
            }
            next = self.leaves.after(place);
        }
    }

    /// Changes the slot of `key`, which is made if need be.
    fn edit<T>(&mut self, key: &[u8], change: impl FnOnce(&mut Slot) -> T) -> T {
        let place = self.leaves.find(key);
        let leaf = &mut self.leaves[place];
        let mut index = floor(leaf, key);
        if leaf[index].key[..] == *key {
            self.bytes -= leaf[index].bytes();
        } else {
            index += 1;
            // Doubling could give it twice the room that a leaf ever needs.
            if leaf.len() == leaf.capacity() {
                leaf.reserve_exact(leaf.len().min(LEAF_SLOTS - leaf.len()));
            }
            leaf.insert(index, leaf[index - 1].followed_by(key));
        }
        let outcome = change(&mut leaf[index]);
        self.bytes += leaf[index].bytes();
        if leaf.len() >= LEAF_SLOTS {
            // Keys that come in order leave full leaves behind.
            let upper = leaf.split_off(index.max(LEAF_SLOTS / 2));
            self.leaves.insert_after(place, upper[0].key.clone(), upper);
        }
        outcome
    }
}

/// The last slot at or below `key`.
fn floor(leaf: &[Slot], key: &[u8]) -> usize {
    // Slots are seldom in the processor's cache. In strides their loads overlap; in a binary search they cannot.
    const STRIDE: usize = 5;
    let is_reached = |slot: &&Slot| slot.key[..] <= *key;
    let near = STRIDE * leaf.iter().step_by(STRIDE).skip(1).take_while(is_reached).count();
    near + leaf[near + 1..].iter().take_while(is_reached).count()
}
