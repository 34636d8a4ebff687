//! The compares of a `Txn`.

use torc_protocol::api::{Condition, Operand, Relation};
use torc_protocol::keys::Value;

use super::key_range;
use crate::error::Invalid;
use crate::pb;
use crate::pb::compare::{CompareResult, CompareTarget, TargetUnion};

pub fn condition(compare: &pb::Compare) -> Result<Condition, Invalid> {
    let range = key_range(&compare.key, &compare.range_end)?;
    let relation = match CompareResult::try_from(compare.result).map_err(|_| Invalid::Compare)? {
        CompareResult::Equal => Relation::Equal,
        CompareResult::NotEqual => Relation::NotEqual,
        CompareResult::Less => Relation::Less,
        CompareResult::Greater => Relation::Greater,
    };
    let target = CompareTarget::try_from(compare.target).map_err(|_| Invalid::Compare)?;
    // An operand that is missing, or is meant for another target, counts as zero or empty.
    let number = match (target, &compare.target_union) {
        (CompareTarget::Version, &Some(TargetUnion::Version(number)))
        | (CompareTarget::Create, &Some(TargetUnion::CreateRevision(number)))
        | (CompareTarget::Mod, &Some(TargetUnion::ModRevision(number)))
        | (CompareTarget::Lease, &Some(TargetUnion::Lease(number))) => number,
        _ => 0,
    };
    let (relation, operand) = match (target, &compare.target_union) {
        (CompareTarget::Version, _) => (relation, Operand::Generation(number)),
        (CompareTarget::Create, _) => (relation, Operand::Created(number)),
        (CompareTarget::Mod, _) => (relation, Operand::Modified(number)),
        (CompareTarget::Value, Some(TargetUnion::Value(value))) => (relation, Operand::Value(value.clone())),
        (CompareTarget::Value, _) => (relation, Operand::Value(Value::new())),
        (CompareTarget::Lease, _) => on_lease(relation, number),
    };
    Ok(Condition { range, relation, operand })
}

/// Every key's lease is zero, so the answer is known already. It is put as a comparison that always
/// holds, or never does: no generation is negative.
fn on_lease(relation: Relation, lease: i64) -> (Relation, Operand) {
    let holds = match relation {
        Relation::Equal => lease == 0,
        Relation::NotEqual => lease != 0,
        Relation::Less => lease > 0,
        Relation::Greater => lease < 0,
    };
    (if holds { Relation::NotEqual } else { Relation::Equal }, Operand::Generation(-1))
}
