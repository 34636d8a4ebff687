//! The compares of a `Txn`.

use torc_protocol::api::{Condition, LeaseId, Operand, Relation};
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
    let operand = match (target, &compare.target_union) {
        (CompareTarget::Version, _) => Operand::Generation(number),
        (CompareTarget::Create, _) => Operand::Created(number),
        (CompareTarget::Mod, _) => Operand::Modified(number),
        (CompareTarget::Value, Some(TargetUnion::Value(value))) => Operand::Value(value.clone()),
        (CompareTarget::Value, _) => Operand::Value(Value::new()),
        (CompareTarget::Lease, _) => Operand::Lease(LeaseId(number)),
    };
    Ok(Condition { range, relation, operand })
}
