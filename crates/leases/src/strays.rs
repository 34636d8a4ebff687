//! After a recovery that has given up some of a lease's own rows, sees to it that the others still go in the end.
//!
//! This follows the search for leased keys, so every lease that is to be granted again has its row back.

use std::time::Duration;

use torc_protocol::api::{Detail, Entry, LeaseId, Read, Refusal, Transaction};
use torc_protocol::keys::{Key, prefix_range, successor};
use torc_protocol::reserved::{ATTACHMENTS, LEASES, RECEIPTS, RENEWALS};
use torc_protocol::time::Timestamp;

use crate::call::Call;
use crate::ending::all_of;
use crate::host::Host;
use crate::rows::{Lease, Renewal, delete, is_unchanged};

const ROWS_PER_COMMIT: usize = 256;

/// `timeout` is for each step.
pub(crate) async fn mend_stray_rows(host: &impl Host, timeout: Duration) -> Result<(), Refusal> {
    for table in [LEASES, RENEWALS, ATTACHMENTS, RECEIPTS] {
        let mut unread = prefix_range(table);
        while !unread.is_empty() {
            let call = Call::new(host, timeout);
            let (mut page, _) = call
                .read(Read {
                    limit: Some(ROWS_PER_COMMIT),
                    detail: detail_of(table),
                    ..Read::of(unread.clone())
                })
                .await?;
            let Some(last) = page.entries.last() else { break };
            unread.start = successor(&last.key);
            if is_list(table) {
                page.entries.dedup_by_key(|row| owner_of(table, row));
            }
            call.execute(all_of(page.entries.iter().map(|row| mending(table, row)).collect())).await?;
        }
    }
    Ok(())
}

fn is_list(table: &[u8]) -> bool {
    matches!(table, ATTACHMENTS | RECEIPTS)
}

fn detail_of(table: &[u8]) -> Detail {
    if is_list(table) { Detail::Keys } else { Detail::Values }
}

fn owner_of(list: &[u8], row: &Entry) -> LeaseId {
    LeaseId(i64::from_be_bytes(*row.key[list.len()..].first_chunk().expect("a list begins with an id")))
}

fn mending(table: &[u8], row: &Entry) -> Transaction {
    let is_absent = |key: Key| is_unchanged(&key, Timestamp::ZERO);
    let (conditions, write) = match table {
        // Without a renewal it would never end.
        LEASES => {
            let lease = Lease::from_entry(row);
            (
                vec![lease.exists(), is_absent(lease.renewal_key())],
                Renewal::put(lease.renewal_key(), lease.ttl),
            )
        }
        // Without its lease it would end a later one with the same id.
        RENEWALS => match Renewal::from_entry(row) {
            closed if closed.ttl.is_zero() => return Transaction::default(),
            renewal => (vec![is_absent(renewal.id.key())], delete(&row.key)),
        },
        // The lists of a closed lease are deleted.
        _ => {
            let id = owner_of(table, row);
            let closed = Renewal::key_after_end(id);
            (vec![is_absent(id.key()), is_absent(closed.clone())], Renewal::put(closed, Duration::ZERO))
        }
    };
    Transaction { conditions, ..write.into() }
}
