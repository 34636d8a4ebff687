//! A recovery begins a new era, whose state derives only from its signers' disks as they were at the seal.
//!
//! The argument has several parts, and each has a model:
//!
//! - [`seals`]: racing, dying and repeated commands leave one line of eras, or lines that say what they may have lost;
//! - [`plan`]: a plan that calls a range lossless has every acknowledged write, whatever change of view was under way;
//! - [`repeat`]: so has a plan that follows a half-installed one, and no two such plans serve;
//! - [`leftovers`]: a lossy plan keeps what it says it keeps, and its members end with equal copies;
//! - [`history`]: a revision outside its gap reads as it always did;
//! - [`arbiter`]: a seal that its nodes call off has no plan;
//! - [`resumption`]: a recovery that they finish by themselves stays within the operator's consent;
//! - [`retried`]: a retried commit is found in its aborted attempts, or else logged;
//! - [`orphan`]: a transaction that was under way has one outcome in a segment, in every later era.

pub mod arbiter;
pub mod history;
pub mod known_commits;
pub mod leftovers;
pub mod orphan;
pub mod plan;
pub mod repeat;
pub mod resumption;
pub mod retried;
pub mod seals;
